"""What one host of a camera knows of an image, so that it accepts no milestone of another exposure."""

from dataclasses import dataclass, field

from polaris_relay.model.api import Declaration, ObjectStatus
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Exposure, SubmittedManifest, has_equal_readout


def list_sealed_files(status: ObjectStatus) -> set[FileKey]:
    return {entry.file for manifest in status.manifests for entry in manifest.entries}


def check_digests(own_files: set[FileKey], stored_files: set[FileKey]) -> None:
    """Raise ConflictError if one of `stored_files` has the name of one of `own_files`, and other bytes."""
    names = {file.name for file in stored_files}
    if file := min((file for file in own_files - stored_files if file.name in names), default=None):
        raise ConflictError(f"{file.object_key} already has a file {file.name!r} with other bytes")


@dataclass
class OwnFiles:
    declaration: Declaration
    exposure: Exposure
    """As the caller gave it. `declaration` has that of the journal if the caller declared a subset."""
    earlier_files: set[FileKey] = field(default_factory=set)
    """The files that the summit already had when this host declared the object."""
    uploaded_files: set[FileKey] = field(default_factory=set)

    def check_exposure(self, status: ObjectStatus) -> None:
        """Raise ConflictError if all files precede the declaration, and nothing shows that they are its."""
        if self.uploaded_files or not self.earlier_files or list_sealed_files(status) - self.earlier_files:
            return
        if has_equal_readout(status.manifests, self.declaration.camera_id, self.exposure):
            return
        first = status.manifests[0]
        provenance = first.provenance if isinstance(first, SubmittedManifest) else None
        fingerprints = provenance.fingerprints if provenance else {}
        files = self.declaration.files
        equal = [file for file in files if fingerprints.get(file.name, b"") == file.fingerprint]
        if first.exposure != self.exposure and equal != files and not any(file.is_image for file in equal):
            raise ConflictError(
                f"{first.object_key} had its files before this declaration, and has "
                f"readout_time={first.exposure.readout_time}: to wait for it, declare the same exposure or "
                "the files' fingerprints, and for another exposure use another ID"
            )
