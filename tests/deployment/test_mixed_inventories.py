"""A ledger exchanges inventories with a ledger of release 0.5.0."""

import subprocess
import sys

from msgspec.structs import replace

from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import Inventory, InventoryUpdate, ScrubProgress
from polaris_relay.protocol.wire import decode_message, encode_message
from tests.deployment.releases import RELEASE_0_5_COMMIT, extract_release

ECHO_PROGRAM = """
import sys
from polaris_relay.protocol.wire import decode_message, encode_message
sys.stdout.buffer.write(encode_message(decode_message(sys.stdin.buffer.read())))
"""


def test_release_0_5_ignores_only_the_new_fields_of_an_inventory(tmp_path):
    environment = extract_release(RELEASE_0_5_COMMIT, tmp_path, compiles_pipeline=False)
    sequence = SequenceNumber(1, 2)
    sequences = SequenceSet.from_numbers([sequence])
    old_inventory = Inventory(
        manifests=sequences, receipts=sequences, has_all_relays=True, offloaded=sequences
    )
    new_inventory = replace(
        old_inventory,
        pipeline_activation=(1.0, "builtin-1"),
        bucket_id="bucket",
        delivery_outages=((1.0, 2.0),),
        delivery_outage_start_time=3.0,
    )
    expected = InventoryUpdate(b"incarnation", 7, old_inventory, (b"peer", 3))
    update = replace(expected, inventory=new_inventory, scrub_progress=ScrubProgress(1, sequence))
    command = [sys.executable, "-c", ECHO_PROGRAM]
    reply = subprocess.check_output(command, input=encode_message(update), env=environment)
    assert decode_message(reply) == expected
