"""The program terms of the supplementary image of a file that reuses a key.

Invariant: all batches of one ID have one program, because each names the others in listings and withdrawals.
"""

from collections.abc import Collection

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import ImageManifest, Manifest
from polaris_relay.security.file_terms import delay_embargo, get_start_time, map_file_exposures


def select_releasable_files(
    config: ClusterConfig, manifests: list[Manifest], image: Manifest, files: set[FileKey]
) -> set[FileKey]:
    """Return those of `files` that have the program of `image`. Raises ConflictError if all have another."""
    programs = {
        file: exposure.program
        for file, exposures in map_file_exposures(config, manifests).items()
        for exposure in exposures
        if file in files and exposure.program not in (None, image.exposure.program)
    }
    if files and files == programs.keys():
        file = min(files)
        raise ConflictError(
            f"{len(files)} withheld files of image {image.object_id}, such as {file.name!r}, have "
            f"program={programs[file]!r}, and its alerts have program={image.exposure.program!r}: fetch the "
            "files, ingest them under another image ID, and dismiss them here"
        )
    return files - programs.keys()


def apply_file_terms(
    config: ClusterConfig, manifests: list[Manifest], parent: ImageManifest, files: Collection[FileKey]
) -> ImageManifest:
    """Return `parent` with the latest embargo start of `files`, whose pixels its cutouts show."""
    exposures = map_file_exposures(config, manifests)
    start_times = (get_start_time(item) for file in files for item in exposures.get(file, ()))
    return replace(parent, exposure=delay_embargo(parent.exposure, max(start_times, default=0.0)))
