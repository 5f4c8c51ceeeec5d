"""A relay's part of `ledger.migration`: the files that release 0.3.0 stored but left out of an image."""

from polaris_relay.fits.description import describe_files
from polaris_relay.fits.files import read_fits_headers
from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.protocol.ingest_messages import UnloggedFile
from polaris_relay.runtime.local_files import compute_file_key
from polaris_relay.storage.files.layout import StoreLayout, list_directory


def find_unlogged_files(
    layout: StoreLayout, keywords: KeywordMap, key: ObjectKey, names: set[str], log_creation_time: float
) -> list[UnloggedFile]:
    """Describe the files among `names` that are older than the upload log, as their camera did. Blocks."""
    directory = layout.get_object_directory(key)
    paths = [directory / name for name in sorted(list_directory(directory))]
    older_paths = {path for path in paths if path.name in names and path.stat().st_mtime < log_creation_time}
    if not older_paths:
        return []
    # A detector's label depends on the other files' headers, so all stored files are described.
    descriptions, _ = describe_files(key, paths, read_fits_headers(paths), keywords)
    return [
        UnloggedFile(compute_file_key(key, path), description)
        for path, description in zip(paths, descriptions, strict=True)
        if path in older_paths
    ]
