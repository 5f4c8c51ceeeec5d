"""Reads the headers of stored files for `reprocess`, such as those that `ledger.migration` cannot name."""

import asyncio
import logging
import tempfile
from pathlib import Path

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.fits.keywords import get_detector_keyword
from polaris_relay.model.api import ObjectStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.manifest import ImageManifest, LateFilesManifest
from polaris_relay.model.supplements import may_lack_detector_name

logger = logging.getLogger(__name__)


async def read_late_detectors(client: AsyncOperatorClient, status: ObjectStatus) -> dict[str, str]:
    """Return the detector, by file name, of each late file that release 0.3.0 stored without one."""
    first = next((item for item in status.manifests if isinstance(item, ImageManifest)), None)
    names = {
        entry.file.name
        for manifest in status.manifests
        if isinstance(manifest, LateFilesManifest) and not any(entry.detector for entry in manifest.entries)
        for entry in manifest.entries
        if first is None or may_lack_detector_name(first, entry.file.name)
    }
    return await _read_detectors(client, status, set() if status.summary.exposure.key else names)


async def read_unpaired_detectors(client: AsyncOperatorClient, status: ObjectStatus) -> dict[str, str]:
    """Return the detector by `keywords.detector` of each unpaired file that was stored without that card."""
    exposure = status.summary.exposure
    if not exposure.is_science or not (
        keyword := get_detector_keyword(client.config.get_keywords(exposure.instrument))
    ):
        return {}
    entries = (entry for manifest in status.manifests for entry in manifest.batch_entries if entry.detector)
    names = {e.file.name for e in entries if e.reference is None and keyword not in e.header_keywords}
    try:
        return await _read_detectors(client, status, names)
    except (PolarisError, OSError) as error:  # The image's other files can still be reprocessed.
        logger.warning(
            "cannot read keywords.detector from the unpaired files of %s: %s",
            status.summary.object_key,
            error,
        )
        return {}


async def _read_detectors(
    client: AsyncOperatorClient, status: ObjectStatus, names: set[str]
) -> dict[str, str]:
    if not names:
        return {}
    key, keywords = status.summary.object_key, client.config.get_keywords(status.summary.exposure.instrument)
    with tempfile.TemporaryDirectory() as directory:
        await download_object(client, key, Path(directory), file_names=names)
        paths = [Path(directory, name) for name in sorted(names)]
        declaration = await asyncio.to_thread(create_declaration, key, paths, keywords=keywords)
    return {file.name: file.detector or file.name for file in declaration.files if file.is_image}
