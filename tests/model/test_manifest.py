import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from polaris_relay.model.errors import CorruptDataError, InvalidInputError
from polaris_relay.model.identifiers import MAX_FILE_BYTES, FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    Exposure,
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    ReferenceManifest,
    RetirementManifest,
    SupplementaryManifest,
    decode_manifest,
)
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.wire import decode_message, encode_message

IMAGE = ObjectKey(ObjectKind.IMAGE, "image-1")
names = st.text("abcé .-_", min_size=3, max_size=20)
files = st.builds(
    FileKey, st.just(IMAGE), names, st.integers(0, MAX_FILE_BYTES), st.binary(min_size=32, max_size=32)
)
manifests = st.builds(
    ImageManifest,
    sequence=st.builds(SequenceNumber, st.integers(0, 2**63 - 1), st.integers(0, 2**39)),
    object_key=st.just(IMAGE),
    exposure=st.builds(Exposure, st.floats(0, 2e9), st.none() | names),
    entries=st.lists(
        st.builds(FileEntry, files, st.integers(0, 200), names, st.none() | files), max_size=3
    ).map(tuple),
)


@given(manifests, st.data())
def test_manifest_round_trips_and_any_damage_is_detected(manifest, data):
    record = encode_record(manifest)
    assert decode_manifest(record) == manifest
    index = data.draw(st.integers(0, len(record) - 1))
    flipped = bytearray(record)
    flipped[index] ^= 1 << data.draw(st.integers(0, 7))
    for damaged in (bytes(flipped), record[:index], record + b"\0"):
        with pytest.raises(CorruptDataError):
            decode_manifest(damaged)


@pytest.mark.parametrize("name", ["", ".", "..", "../x", "/etc/passwd", "a\\b", "a\0b", "a\n", "x" * 201])
def test_names_that_are_not_one_path_component_are_refused(name):
    with pytest.raises(InvalidInputError):
        FileKey(IMAGE, name, 0, bytes(32))
    with pytest.raises(InvalidInputError):
        ObjectKey(ObjectKind.IMAGE, name)


@pytest.mark.parametrize(
    ("kind", "fields"),
    [
        (ImageManifest, {"missing_files": ("a",), "reference_id": "reference"}),
        (LateFilesManifest, {"abandoned_files": ("a",)}),
        (SupplementaryManifest, {"parent_image_id": "parent", "parent_entries": ()}),
        (ReferenceManifest, {"object_key": ObjectKey(ObjectKind.REFERENCE, "reference")}),
        (RetirementManifest, {"object_key": ObjectKey(ObjectKind.REFERENCE, "reference")}),
    ],
)
def test_manifest_keeps_its_kind_through_a_node_that_drops_the_tag(kind, fields):
    manifest = kind(
        **{"sequence": SequenceNumber(1, 0), "object_key": IMAGE, "exposure": Exposure(0)} | fields
    )
    message = msgspec.msgpack.decode(encode_message(ManifestDelivery(manifest, None)))
    del message["manifest"]["kind"]
    assert decode_message(msgspec.msgpack.encode(message)).manifest == manifest
    assert decode_manifest(encode_record(message["manifest"])) == manifest
