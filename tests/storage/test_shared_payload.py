import subprocess
import sys

COLLECT_PAYLOAD_IN_CYCLE = """
import gc
from polaris_relay.storage.process.channel import encode_message
from polaris_relay.storage.process.server import share_payload

for _ in range(100):
    cycle = [share_payload(memoryview(bytearray(1000))[:500])]
    encode_message(cycle[0], memoryview(bytearray(4096)))
    cycle.append(cycle)
    del cycle
    gc.collect()
"""


def test_payload_in_a_reference_cycle_is_collected_without_a_crash():
    """The traceback of an interrupted upload forms such a cycle."""
    result = subprocess.run([sys.executable, "-c", COLLECT_PAYLOAD_IN_CYCLE], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
