"""The operator's part of `ledger.migration`, for a repair that needs the headers of stored files."""

import asyncio
import tempfile
from pathlib import Path

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import ObjectStatus
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import ImageManifest, LateFilesManifest
from polaris_relay.model.supplements import may_lack_detector_name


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
    if not names:
        return {}
    with tempfile.TemporaryDirectory() as directory:
        await download_object(client, key, Path(directory), file_names=names)
        paths = [Path(directory, name) for name in sorted(names)]
        declaration = await asyncio.to_thread(create_declaration, key, paths, keywords=client.config.keywords)
    return {file.name: file.detector or file.name for file in declaration.files if file.is_image}
