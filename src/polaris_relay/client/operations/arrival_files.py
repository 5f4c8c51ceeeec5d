"""Stores the files of an arrival in a local archive: DIRECTORY/IMAGE_ID/NAME."""

import asyncio
import hashlib
import logging
import zlib
from collections.abc import Collection
from pathlib import Path

from polaris_relay.client.operations.download import choose_paths, ensure_file, list_sources
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.arrivals import Arrival, ArrivedFile
from polaris_relay.model.errors import ConflictError, InvalidInputError, PolarisError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind, parse_digest
from polaris_relay.runtime.durable import create_directory, sync_directory
from polaris_relay.runtime.local_files import READ_BYTES

logger = logging.getLogger(__name__)

CHECKSUM_NAMES = ("md5", "adler32")
_CONCURRENT_DOWNLOADS = 8


class ArrivalFetcher:
    def __init__(
        self, client: AsyncOperatorClient, site: str, directory: Path, checksums: Collection[str]
    ) -> None:
        if isinstance(checksums, str) or not set(checksums) <= set(CHECKSUM_NAMES):
            raise InvalidInputError(f"invalid checksums {checksums!r}: expected a list of md5 and adler32")
        self._client, self._directory, self._checksums = client, directory.expanduser().absolute(), checksums
        create_directory(self._directory)
        # Other sites serve what `site` has evicted or lost.
        self._sources = list_sources(client.config, client.config.sites, [site])
        self._semaphore = asyncio.Semaphore(_CONCURRENT_DOWNLOADS)

    async def fetch_files(self, arrival: Arrival) -> None:
        """Return once each file is durable. Every failure, also a local one, raises RetryableError."""
        try:
            await self._store_files(arrival)
        except (OSError, PolarisError) as error:
            raise RetryableError(str(error)) from error

    async def _store_files(self, arrival: Arrival) -> None:
        key, directory = ObjectKey(ObjectKind.IMAGE, arrival.image_id), self._directory / arrival.image_id
        files = {
            FileKey(key, item.name, item.size, parse_digest(item.blake3)): item for item in arrival.files
        }
        paths = choose_paths(list(files), directory)
        version_paths = choose_paths(list(files), directory, [file.name for file in files])
        results = await asyncio.gather(
            *(self._fetch_file(file, item, paths[file], version_paths[file]) for file, item in files.items()),
            return_exceptions=True,
        )
        directories = {self._directory}
        for result in results:
            if isinstance(result, BaseException):
                raise result
            directories.update(parent for parent in result.parents if parent.is_relative_to(directory))
        await asyncio.to_thread(lambda: list(map(sync_directory, directories)))

    async def _fetch_file(self, file: FileKey, item: ArrivedFile, path: Path, version_path: Path) -> Path:
        holders = {location.relay for location in item.locations}
        async with self._semaphore:
            sources = sorted(
                self._sources, key=lambda source: source.uses_object_store or source.relay_name not in holders
            )
            try:
                await ensure_file(self._client, sources, file, path)
            except ConflictError:
                logger.warning("%s has other bytes than %s, which goes to %s", path, file, version_path)
                await ensure_file(self._client, sources, file, path := version_path)
            if self._checksums:
                await asyncio.to_thread(self._add_checksums, item, path)
        item.local_path = str(path)
        return path

    def _add_checksums(self, item: ArrivedFile, path: Path) -> None:
        md5, adler32 = hashlib.md5(usedforsecurity=False), zlib.adler32(b"")
        with path.open("rb") as stream:
            while block := stream.read(READ_BYTES):
                if "md5" in self._checksums:
                    md5.update(block)
                if "adler32" in self._checksums:
                    adler32 = zlib.adler32(block, adler32)
        item.md5 = md5.hexdigest() if "md5" in self._checksums else None
        item.adler32 = f"{adler32:08x}" if "adler32" in self._checksums else None
