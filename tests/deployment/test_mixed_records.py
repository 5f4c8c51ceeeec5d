"""Manifests, advertisements and batch indexes between release 0.5.0 and this release."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from polaris_relay.model.manifest import LateFilesManifest, decode_manifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.publication_messages import BatchAdvertisement
from polaris_relay.protocol.wire import decode_message, encode_message
from polaris_relay.storage.batch_store import FileBatchStore
from tests.deployment.releases import RELEASE_0_5_COMMIT, extract_release
from tests.deployment.test_mixed_inventories import ECHO_PROGRAM
from tests.publication.samples import create_batch, create_manifest

MANIFEST_ECHO_PROGRAM = """
import sys
from polaris_relay.model.manifest import decode_manifest
from polaris_relay.model.records import encode_record
sys.stdout.buffer.write(encode_record(decode_manifest(sys.stdin.buffer.read())))
"""
STORE_PROGRAM = """
import pathlib, sys
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.records import decode_record
from polaris_relay.storage.batch_store import FileBatchStore
store = FileBatchStore(pathlib.Path(sys.argv[1]))
store.put_batch(decode_record(sys.stdin.buffer.read(), CommittedBatch))
store.commit()
"""


@pytest.fixture(scope="module")
def run_release_0_5(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    environment = extract_release(RELEASE_0_5_COMMIT, directory, compiles_pipeline=False)
    return lambda program, data, *arguments: subprocess.check_output(
        [sys.executable, "-c", program, *arguments], input=data, env=environment
    )


def test_release_0_5_ignores_only_the_new_fields_of_a_manifest(run_release_0_5):
    image, readouts = create_manifest(), (("camera", 101.0),)
    late = LateFilesManifest(
        sequence=SequenceNumber(1, 1),
        object_key=image.object_key,
        exposure=image.exposure,
        entries=image.entries[1:],
        abandoned_files=("D0",),
    )
    for expected, manifest in (
        (image, replace(image, equal_readouts=readouts)),
        (late, replace(late, equal_readouts=readouts, replaced_sequences=(image.sequence,))),
    ):
        assert decode_manifest(run_release_0_5(MANIFEST_ECHO_PROGRAM, encode_record(manifest))) == expected


def test_release_0_5_ignores_only_the_losses_of_an_advertisement(run_release_0_5):
    sequences = SequenceSet.from_numbers([SequenceNumber(1, 2)])
    expected = BatchAdvertisement(b"own", sequences, b"peer", is_current=True, is_following=False)
    for lost in (None, sequences):
        data = encode_message(
            replace(expected, lost=lost, unreported={"base": sequences}, partial_evidence_age_s=1.0)
        )
        assert decode_message(run_release_0_5(ECHO_PROGRAM, data)) == expected


def test_batch_index_of_release_0_5_opens_and_gets_arrival_times(run_release_0_5, tmp_path):
    old_batch, new_batch = create_batch(0), create_batch(1)
    run_release_0_5(STORE_PROGRAM, encode_record(old_batch), tmp_path)
    store = FileBatchStore(tmp_path)
    store.put_batch(new_batch)
    store.commit()
    expected_time = store.get_latest_arrival_time(new_batch.manifest.sequence)
    store.close()
    store = FileBatchStore(tmp_path)
    assert list(map(store.get_batch, store.sequences)) == [old_batch, new_batch]
    assert list(map(store.get_latest_arrival_time, store.sequences)) == [expected_time] * 2
    store.close()
