import pytest

from polaris_relay.protocol.custody_messages import Urgency
from tests.transport.harness import create_chunk
from tests.transport.virtual_node import VirtualNode


@pytest.mark.parametrize(
    ("node_name", "link", "expected_urgencies"),
    [
        ("main-relay-0", "main-archive", [Urgency.FRESH, Urgency.BACKLOG]),
        ("base-relay-0", "base-archive", [Urgency.FRESH]),
    ],
)
def test_fresh_chunks_pause_bulk_only_on_the_way_to_a_processing_site(node_name, link, expected_urgencies):
    node = VirtualNode(node_name)
    node.handler.add_chunks("archive-relay-0", [create_chunk(0, Urgency.BACKLOG), create_chunk(1)])
    frames = node.take_frames(node.get_channel("archive-relay-0", link))
    assert [frame.header.chunk.urgency for frame in frames] == expected_urgencies
