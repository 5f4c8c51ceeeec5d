import pytest

from polaris_relay.ledger.ingest.pairing import assign_files
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, Manifest
from polaris_relay.model.sequence import SequenceNumber


def declare_files(kind, detectors_by_name):
    files = [DeclaredFile(name, name != "sidecar", detector) for name, detector in detectors_by_name.items()]
    return Declaration(ObjectKey(kind, str(kind)), Exposure(0), files)


@pytest.mark.parametrize(
    ("science", "reference", "expected"),
    [
        ({"a": "2", "b": "1"}, {"a": "1", "b": "2"}, {"a": "b", "b": "a"}),
        ({"a": None, "c": None}, {"a": None, "b": None}, {"a": "a", "c": None}),
        ({"a": "CCD", "b": "CCD"}, {"a": "CCD", "b": "CCD"}, {"a": "a", "b": "b"}),
        ({"x": None, "sidecar": None}, {"y": None, "sidecar": None}, {"x": "y", "sidecar": None}),
    ],
    ids=["by header", "by name", "by name when headers repeat", "lone image beside a sidecar"],
)
def test_science_files_pair_with_reference_files_on_the_same_relay(science, reference, expected):
    declaration = declare_files(ObjectKind.REFERENCE, reference)
    key = declaration.object_key
    entries = {
        name: assignment.create_entry(FileKey(key, name, 1, bytes(32)))
        for name, assignment in assign_files(declaration, None).items()
    }
    manifest = Manifest(
        sequence=SequenceNumber(1, 0), object_key=key, exposure=Exposure(0), entries=tuple(entries.values())
    )
    assignments = assign_files(declare_files(ObjectKind.IMAGE, science), manifest)
    assert {name: item.reference and item.reference.name for name, item in assignments.items()} == expected
    for name, reference_name in expected.items():
        assert (
            not reference_name or assignments[name].placement_index == entries[reference_name].placement_index
        )
