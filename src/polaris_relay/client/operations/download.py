"""Downloads the files of an image or reference from any site's relays, and verifies them."""

import asyncio
import contextlib
import http.client
import logging
import os
import secrets
import time
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from blake3 import blake3

from polaris_relay.client.connections import Request
from polaris_relay.client.operator import (
    AsyncOperatorClient,
    list_unreachable_sites,
    select_replies,
)
from polaris_relay.client.progress import ProgressCallback, run_with_progress
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import CopyState, ObjectStatus
from polaris_relay.model.errors import (
    NODE_ERRORS,
    ConflictError,
    CorruptDataError,
    NotFoundError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.model.manifest import LateFilesManifest
from polaris_relay.runtime.durable import TEMPORARY_SUFFIX, write_at_offset
from polaris_relay.runtime.local_files import READ_BYTES, compute_file_key

logger = logging.getLogger(__name__)

_CONCURRENT_DOWNLOADS = 8
_SITE_PREFERENCE = [SiteRole.PRIMARY, SiteRole.ARCHIVE, SiteRole.STANDBY, SiteRole.SOURCE]
"""The summit is last, because its disks and network are on the path of every alert."""


class _Source(NamedTuple):
    relay_name: str
    uses_object_store: bool
    """Whether the relay may read a file that it lacks from its site's bucket."""


async def download_object(
    client: AsyncOperatorClient,
    object_key: ObjectKey,
    output_directory: Path,
    *,
    site: str | None = None,
    file_names: Collection[str] | None = None,
    allow_partial: bool = False,
    on_progress: ProgressCallback | None = None,
) -> dict[FileKey, Path]:
    """Write the object's files to `output_directory`, from `site` or any site, and return their paths.

    A file appears under its name only after it has matched its digest. An identical existing file is
    kept, and a different one raises ConflictError. `file_names` selects some of the files. The files of a
    supplementary image are those of its parent that it has processed. If a declared file is missing and
    not abandoned, or a saved file may be missing, the others are written and RetryableError is raised,
    unless `allow_partial` is true.
    """
    start_monotonic = time.monotonic()
    # Every site is asked, because `site` may not have heard of the object, or of its latest files.
    results = await client.query_sites(
        lambda name: client.get_object_status(name, object_key), site and [site, *client.config.sites]
    )
    statuses = select_replies(results)
    if site and isinstance(error := results[site], PolarisError):
        is_unknown = isinstance(error, NotFoundError)
        raise RetryableError(f"{object_key} has not reached site {site} yet") if is_unknown else error
    incompleteness = await client.explain_incomplete_replies(list_unreachable_sites(results), start_monotonic)
    chosen = max(statuses.values(), key=_rank_status)
    paths = choose_paths(_list_files(chosen), output_directory)
    files = sorted(file for file in paths if file_names is None or file.name in file_names)
    is_all_abandoned = bool(chosen.manifests and chosen.abandoned_files) and file_names is None
    if not files and not is_all_abandoned:
        raise RetryableError(
            ": ".join(filter(None, (f"{object_key} is not sealed yet", chosen.waiting_reason)))
        )
    holders = [name for name, status in statuses.items() if status.summary.copies.get(name) is CopyState.HELD]
    sources = list_sources(client.config, [site] if site else results, holders)
    output_directory.mkdir(parents=True, exist_ok=True)
    semaphore = asyncio.Semaphore(_CONCURRENT_DOWNLOADS)

    async def fetch_file(file: FileKey) -> None:
        async with semaphore:
            await ensure_file(client, sources, file, paths[file])

    await run_with_progress(map(fetch_file, files), len(files), on_progress)
    problems = list(_describe_omitted_files(chosen, statuses, file_names))
    if missing_names := [name for name in chosen.missing_files if file_names is None or name in file_names]:
        problems.append(f"{len(missing_names)} declared files have not arrived, such as {missing_names[0]!r}")
    has_selected_files = file_names is not None and {file.name for file in files}.issuperset(file_names)
    if incompleteness and not has_selected_files:
        problems.append(f"it may have more: {incompleteness}")
    if problems:
        message = f"{object_key} is partial: wrote {len(files)} files, but {'; '.join(problems)}"
        if not allow_partial:
            raise RetryableError(message)
        logger.warning("%s", message)
    if chosen.abandoned_files and file_names is None:
        logger.warning(
            "%s is partial: the camera abandoned %s", object_key, ", ".join(chosen.abandoned_files)
        )
    return {file: paths[file] for file in files}


def list_sources(config: ClusterConfig, sites: Iterable[str], holders: Collection[str]) -> list[_Source]:
    """Return the relays of `sites` in the order in which to ask them. The sites in `holders` are first."""
    sites = sorted(
        sites, key=lambda name: (name not in holders, _SITE_PREFERENCE.index(config.sites[name].role))
    )
    relay_names = [relay for name in sites for relay in config.list_nodes(name, NodeRole.RELAY)]
    sources = [_Source(name, False) for name in relay_names]
    # A site may have a bucket that `config` lacks.
    relay_names.sort(key=lambda name: config.sites[config.nodes[name].site].object_store is None)
    return sources + [_Source(name, True) for name in relay_names]


async def ensure_file(client: AsyncOperatorClient, sources: list[_Source], file: FileKey, path: Path) -> None:
    """Download `file` unless `path` has its bytes. Raises ConflictError if `path` has others."""
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.exists():
        await asyncio.to_thread(_check_existing_file, file, path)
    else:
        await _download_file(client, sources, file, path)


def _list_files(status: ObjectStatus) -> list[FileKey]:
    sealed_files = [entry.file for manifest in status.manifests for entry in manifest.batch_entries]
    return sealed_files + status.unsealed_files


def _describe_omitted_files(
    chosen: ObjectStatus, statuses: dict[str, ObjectStatus], file_names: Collection[str] | None
) -> Iterator[str]:
    """Describe each site's sealed files that `chosen` neither lists nor knows to be abandoned."""
    known_files = {(file.name, file.digest) for file in _list_files(chosen)}
    for site, status in statuses.items():
        if names := [
            file.name
            for file in _list_files(status)
            if (file.name, file.digest) not in known_files
            and file.name not in chosen.abandoned_files
            and file not in status.unsealed_files
            and (file_names is None or file.name in file_names)
        ]:
            yield f"site {site} lists {len(names)} other files, such as {names[0]!r}"


def choose_paths(
    files: list[FileKey], output_directory: Path, taken_names: Collection[str] = ()
) -> dict[FileKey, Path]:
    """The first file of each name has it, unless it is taken. Other versions go to versions/DIGEST/NAME."""
    first_files: dict[str, FileKey | None] = dict.fromkeys(taken_names)
    directory_name = "versions"
    while any(file.name == directory_name for file in files):
        directory_name += "_"
    return {
        file: output_directory / file.name
        if first_files.setdefault(file.name, file) == file
        else output_directory / directory_name / file.digest.hex()[:16] / file.name
        for file in files
    }


def _rank_status(status: ObjectStatus) -> tuple[int, int, int, bool, int]:
    """Prefer the site that knows most. Two sites' lists are never merged: they may name different bytes."""
    entries = [entry for manifest in status.manifests for entry in manifest.entries]
    # A lost file can be abandoned and an abandoned one can arrive, so the amendments are compared first.
    amendments = [item for item in status.manifests if isinstance(item, LateFilesManifest)]
    return (
        len({entry.file.name for entry in entries}.union(status.abandoned_files)),
        sum(bool(item.entries or item.abandoned_files) for item in amendments),
        len(status.abandoned_files),
        status.summary.batch is not None,
        len(entries) + len(status.unsealed_files),  # A keyed image can have several files of one name.
    )


async def _download_file(
    client: AsyncOperatorClient, sources: list[_Source], file: FileKey, path: Path
) -> None:
    """Try each of `sources`. In that shared list a working bucket moves first, and a failing source last.

    A site may move the file to a relay that has already been asked, so those that lacked it are asked twice.
    """
    attempts, source_count, causes = list(sources), len(sources), dict[str, str]()
    for index, source in enumerate(attempts):
        relay_name, options = source.relay_name, {} if source.uses_object_store else {"local": "1"}
        query = {"size": file.size, "digest": file.digest.hex(), **options}
        request = Request("GET", f"/v1/files/{file.object_key}/{quote(file.name, safe='')}", query)
        try:
            await client.connections.stream_reply(
                relay_name, request, lambda reply: _save_reply(reply, file, path)
            )
            if source.uses_object_store:
                sources.remove(source)
                sources.insert(0, source)
            return
        except NotFoundError:
            if index < source_count:
                attempts.append(source)
        except CorruptDataError as error:
            logger.warning("%s: %s; run `polaris verify`", relay_name, error)
        except NODE_ERRORS as error:
            causes[relay_name] = str(error)
            sources.remove(source)
            sources.append(source)
    raise RetryableError("; ".join([f"no reachable relay has an intact copy of {file}", *causes.values()]))


def _check_existing_file(file: FileKey, path: Path) -> None:
    actual = None if path.is_dir() else compute_file_key(file.object_key, path)
    if actual is None or (actual.size, actual.digest) != (file.size, file.digest):
        raise ConflictError(f"{path} exists and differs from {file}; choose another output directory")


def _save_reply(reply: http.client.HTTPResponse, file: FileKey, path: Path) -> None:
    try:
        _write_reply(reply, file, path)
    except FileExistsError:  # A concurrent download has created `path`, possibly from another image.
        _check_existing_file(file, path)


def _write_reply(reply: http.client.HTTPResponse, file: FileKey, path: Path) -> None:
    hasher = blake3()
    with _create_file(path) as descriptor:
        size = 0
        while block := reply.read(min(READ_BYTES, file.size + 1 - size)):
            hasher.update(block)
            with _convert_write_errors(path):
                write_at_offset(descriptor, block, size)
            size += len(block)
        if hasher.digest() != file.digest:
            raise CorruptDataError(
                f"checksum mismatch: file={file} "
                f"expected={file.digest.hex()[:16]} actual={hasher.hexdigest(8)}"
            )


@contextlib.contextmanager
def _create_file(path: Path) -> Iterator[int]:
    """Yield the descriptor of a file that appears at `path` if the block succeeds.

    Until then the file has no name, so a killed process leaves nothing. Where the file system has no
    O_TMPFILE, it has a temporary name. Raises FileExistsError instead of replacing a file.
    """
    temporary_path = None
    with _convert_write_errors(path):
        try:
            descriptor = os.open(path.parent, os.O_WRONLY | os.O_TMPFILE, 0o666)
        except (AttributeError, OSError):
            temporary_path = path.with_name(f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
            descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
    try:
        yield descriptor
        with _convert_write_errors(path):
            os.fsync(descriptor)
            if temporary_path is None:
                # `src_dir_fd` is ignored for an absolute path. It selects linkat(), which follows the link.
                os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor)
            else:
                _rename_without_replacing(temporary_path, path)
    finally:
        os.close(descriptor)
        if temporary_path is not None:
            temporary_path.unlink(missing_ok=True)


def _rename_without_replacing(source: Path, path: Path) -> None:
    try:
        os.link(source, path)
    except FileExistsError:
        raise
    except OSError:  # The file system has no hard links, so an empty file reserves the name.
        path.touch(exist_ok=False)
        source.replace(path)


@contextlib.contextmanager
def _convert_write_errors(path: Path) -> Iterator[None]:
    """Keep a local disk error from being taken for a failure of the relay's connection."""
    try:
        yield
    except FileExistsError:
        raise
    except OSError as error:
        raise PolarisError(f"cannot write {path}: {error.strerror}") from error
