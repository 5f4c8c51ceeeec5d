"""Manifests of release 0.6.0 name no submission, and keep the groups that it gave them."""

import pytest

from polaris_relay.ledger.ingest.contents import _merge_manifests
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest, Provenance
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.submissions import create_provenance

KEY, NAMES = ObjectKey(ObjectKind.IMAGE, "image"), ("a.fits", "b.fits")


def create_manifest(index, readout_time, provenance):
    """Return a manifest that has one of two files, and lacks the other."""
    entry = FileEntry(FileKey(KEY, NAMES[index], 1, bytes([index]) * 32), 0, NAMES[index])
    return ImageManifest(
        sequence=SequenceNumber(1, index),
        object_key=KEY,
        exposure=Exposure(readout_time),
        entries=(entry,),
        missing_files=(NAMES[1 - index],),
        provenance=provenance,
    )


@pytest.mark.parametrize(
    ("readout_time", "provenance", "is_joined"),
    [
        pytest.param(5.0, Provenance("camera", declared_count=2), True, id="another clock"),
        pytest.param(35.0, Provenance("camera", declared_count=2), False, id="retake"),
        pytest.param(0.0, Provenance("other", declared_count=2), False, id="another camera"),
        pytest.param(35.0, Provenance("other", is_resubmission=True), True, id="resubmission"),
        pytest.param(35.0, None, True, id="release 0.4"),
    ],
)
def test_stored_manifests_keep_their_group(readout_time, provenance, is_joined):
    first = create_manifest(0, 0.0, Provenance("camera", declared_count=2))
    contents = _merge_manifests([first, create_manifest(1, readout_time, provenance)], first.sequence)
    assert contents.is_complete == is_joined


@pytest.mark.parametrize(("readout_time", "is_joined"), [(0.0, True), (5.0, False)])
def test_declaration_that_is_repeated_after_the_upgrade_continues_its_stored_manifest(
    readout_time, is_joined
):
    first = create_manifest(0, 0.0, Provenance("camera", declared_count=2))
    declaration = Declaration(KEY, Exposure(readout_time), list(map(DeclaredFile, NAMES)), camera_id="camera")
    second = create_manifest(1, readout_time, create_provenance(declaration))
    assert _merge_manifests([first, second], first.sequence).is_complete == is_joined
