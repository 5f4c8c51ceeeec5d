"""Keeps private bytes private when they are seen again after a change of `--program` or `--instrument`.

A moved, edited or compressed file can get another image. Equal bytes can also be of another exposure, as
those of a dead detector or of a constant sidecar.

Invariant: an exposure never gets its program from the bytes of another exposure.
"""

from collections.abc import Collection

from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.client.watch.inspection import Inspection, WatchOptions
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import UNASSIGNED_PROGRAM


def _compute_identity(*parts: object) -> bytes:
    return blake3(ascii(parts).encode()).digest()


def _list_content_identities(file: WatchedFile, inspection: Inspection) -> list[bytes]:
    """A keyed image's file can decide the program of its whole image, so its identity includes that."""
    digests = list(filter(None, (inspection.declared.digest, inspection.origin.data_digest)))
    if inspection.key and inspection.declared.is_image:
        return [_compute_identity(inspection.key.image_id, inspection.origin.data_digest)]
    return digests if file.size else []


def _compute_version_identity(file: WatchedFile, inspection: Inspection) -> bytes:
    """It survives a move, and differs between two writes of equal bytes."""
    return _compute_identity(inspection.declared.digest, file.modification_time_ns)


class FirstPrograms:
    def __init__(self, options: WatchOptions, config: ClusterConfig, journal: WatchJournal) -> None:
        self._options, self._config, self._journal = options, config, journal

    def _get_current_program(self, exposure: Exposure) -> str | None:
        """Return the program that the options and the configuration give a new file."""
        instrument = exposure.instrument or self._options.instrument
        if instrument is None and any(table.program for table in self._config.instruments.values()):
            return self._options.program or UNASSIGNED_PROGRAM
        return self._options.program or self._config.get_program(instrument and instrument.strip())

    def _find_image_program(self, image_id: str, exposure: Exposure) -> str | None:
        """The journal of release 0.7.0 has only the image's instrument."""
        identity = _compute_identity(image_id)
        first = self._journal.record_programs({identity: None}).get(identity)
        return first or self._config.get_program(exposure.instrument)

    def restore_programs(self, files: dict[WatchedFile, Inspection]) -> dict[WatchedFile, Inspection]:
        """Record the programs of new files, and state the first program of each file that had another."""
        programs = dict[bytes, str | None]()
        for file, item in files.items():
            identities = _list_content_identities(file, item)
            if not item.declared.is_image:
                identities.append(_compute_version_identity(file, item))
            elif item.key:
                identities.append(_compute_identity(item.key.image_id))
            programs |= dict.fromkeys(identities, self._get_current_program(item.exposure))
        first_programs, restored = self._journal.record_programs(programs), dict(files)
        for file, item in files.items():
            first = next(filter(None, map(first_programs.get, _list_content_identities(file, item))), None)
            if first not in (None, self._get_current_program(item.exposure)):
                restored[file] = replace(item, exposure=replace(item.exposure, program=first))
        return restored

    def find_foreign_files(
        self, repetitions: Collection[tuple[WatchedFile, Inspection, str]]
    ) -> set[WatchedFile]:
        """Return the files that have the pixels of an image of another program, whose ID is the third item.

        Nearly constant pixels have no sample, and disclose nothing unless the key is equal too.
        """
        keys = {item.key.key for _, item, _ in repetitions if item.key}
        sampled_ids = {first_id for _, item, first_id in repetitions if item.pixel_sample}
        exposures = dict(self._journal.find_images(keys)) | self._journal.find_exposures(sampled_ids)
        return {
            file
            for file, item, first_id in repetitions
            if (first := exposures.get(first_id))
            and (item.pixel_sample or (item.key and item.key.key == first.key))
            and self._find_image_program(first_id, first)
            not in (None, self._get_current_program(item.exposure))
        }

    def admit_sidecar(
        self, file: WatchedFile, inspection: Inspection, image_id: str, exposure: Exposure
    ) -> bool:
        """Return whether the sidecar may join the image, because it was not submitted for another program."""
        program = self._find_image_program(image_id, exposure)
        version = _compute_version_identity(file, inspection)
        membership = _compute_identity(exposure.key, inspection.declared.digest)
        first_programs = self._journal.record_programs({version: None, membership: program})
        current_program = self._get_current_program(inspection.exposure)
        return not file.size or (
            first_programs.get(membership) in (None, program)
            and first_programs.get(version) in (None, program, current_program)
        )
