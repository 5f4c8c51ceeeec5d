"""Reads the headers of stored files for `reprocess`, such as those that `ledger.migration` cannot name."""

import asyncio
import logging
import tempfile
from pathlib import Path

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import ObjectStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import ImageManifest, LateFilesManifest
from polaris_relay.model.supplements import may_lack_detector_name, needs_detector_name

logger = logging.getLogger(__name__)


async def read_late_detectors(
    client: AsyncOperatorClient, key: ObjectKey, status: ObjectStatus
) -> dict[str, str]:
    """Return the detector, by file name, of each late file that release 0.3.0 stored without one."""
    first = next((item for item in status.manifests if isinstance(item, ImageManifest)), None)
    names = {
        entry.file.name
        for manifest in status.manifests
        if isinstance(manifest, LateFilesManifest) and not any(entry.detector for entry in manifest.entries)
        for entry in manifest.entries
        if first is None or may_lack_detector_name(first, entry.file.name)
    }
    return await _read_detectors(client, key, names)


async def read_unpaired_detectors(
    client: AsyncOperatorClient, key: ObjectKey, status: ObjectStatus
) -> dict[str, str]:
    """Return the detector by `keywords.detector` of each unpaired file that was stored without a name."""
    if not client.config.keywords.detector:
        return {}
    manifests = (item for item in status.manifests if not item.exposure.is_calibration)
    entries = (entry for manifest in manifests for entry in manifest.batch_entries)
    names = {entry.file.name for entry in entries if needs_detector_name(entry)}
    try:
        return await _read_detectors(client, key, names)
    except (PolarisError, OSError) as error:  # The image's other files can still be reprocessed.
        logger.warning("cannot read keywords.detector from the unpaired files of %s: %s", key, error)
        return {}


async def _read_detectors(client: AsyncOperatorClient, key: ObjectKey, names: set[str]) -> dict[str, str]:
    if not names:
        return {}
    with tempfile.TemporaryDirectory() as directory:
        await download_object(client, key, Path(directory), file_names=names)
        paths = [Path(directory, name) for name in sorted(names)]
        declaration = await asyncio.to_thread(create_declaration, key, paths, config=client.config)
    return {file.name: file.detector or file.name for file in declaration.files if file.is_image}
