import subprocess
import sys

from polaris_relay.model.deliveries import UNDELIVERED, Delivery
from polaris_relay.model.records import encode_record
from polaris_relay.storage.batch_store import FileBatchStore
from tests.deployment.releases import RELEASE_0_5_COMMIT, extract_release
from tests.publication.samples import create_batch

STORE_PROGRAM = """
import pathlib, sys
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.records import decode_record
from polaris_relay.storage.batch_store import FileBatchStore
store = FileBatchStore(pathlib.Path(sys.argv[1]))
store.put_batch(decode_record(sys.stdin.buffer.read(), CommittedBatch))
store.commit()
"""


def test_batch_index_of_release_0_5_opens_and_gets_delivery_records(tmp_path, tmp_path_factory):
    environment = extract_release(
        RELEASE_0_5_COMMIT, tmp_path_factory.mktemp("release"), compiles_pipeline=False
    )
    old_batch, new_batch = create_batch(0), create_batch(1)
    command = [sys.executable, "-c", STORE_PROGRAM, tmp_path]
    subprocess.run(command, input=encode_record(old_batch), env=environment, check=True)
    store = FileBatchStore(tmp_path)
    store.put_batch(new_batch, None, UNDELIVERED, 7.0)
    store.put_delivery(old_batch.manifest.sequence, Delivery(3.0))
    store.commit()
    store.close()
    store = FileBatchStore(tmp_path)
    assert list(map(store.get_batch, store.sequences)) == [old_batch, new_batch]
    assert list(map(store.get_readout_monotonic, store.sequences)) == [None, 7.0]
    headers = map(store.get_listed_header, store.sequences)
    assert [header.summary.delivery for header in headers] == [Delivery(3.0), UNDELIVERED]
    store.close()
