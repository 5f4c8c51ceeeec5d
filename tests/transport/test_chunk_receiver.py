import pytest

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.custody_messages import ChunkData, Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.transport.chunk_receiver import FRESH_LIMIT_BYTES, OVERSHOOT_BYTES, ChunkReceiver
from tests.polling import wait_until
from tests.transport.harness import MemoryChunkHandler, create_chunk


async def test_unfinished_bytes_stop_bulk_before_fresh_and_are_bounded() -> None:
    levels: list[Priority] = []
    tasks = TaskSet()
    receiver = ChunkReceiver(MemoryChunkHandler(), tasks, lambda: levels.append(receiver.lowest_accepted))
    accepted_bytes = []
    for urgency in (Urgency.BACKLOG, Urgency.FRESH):
        chunk = create_chunk(0, urgency, block_count=64)
        data = ChunkData(b"", bytes(chunk.size))
        accepted_bytes.append(
            chunk.size * sum(receiver.accept_chunks("peer", [(chunk, data)], 0.0) for _ in range(500))
        )
    assert all(accepted_bytes) and sum(accepted_bytes) == FRESH_LIMIT_BYTES + OVERSHOOT_BYTES
    await wait_until(lambda: not tasks)
    assert levels == [Priority.FRESH, Priority.ALERT, Priority.FRESH, Priority.BULK]


def test_payload_of_the_wrong_size_is_a_protocol_error() -> None:
    receiver = ChunkReceiver(MemoryChunkHandler(), TaskSet(), lambda: None)
    with pytest.raises(ProtocolError, match="expected=65536 actual=3"):
        receiver.accept_chunks("peer", [(create_chunk(0), ChunkData(b"", b"abc"))], 0.0)
