from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.model.sequence import SequenceNumber, SequenceSet


def test_batches_that_a_refilling_gateway_lacks_count_as_pending():
    sequences = [SequenceNumber(1, counter) for counter in range(3)]
    table = CursorTable()
    table.set_state(
        GatewayState(held=SequenceSet.from_numbers(sequences[2:]), known=SequenceSet.from_numbers(sequences))
    )
    cursor = table.intern_cursor(Cursor())
    backlog = table.get_backlog(cursor)
    assert (backlog.next_sequence, backlog.batch_count) == (sequences[2], 3)
    backlog = table.get_backlog(table.advance_cursor(cursor, sequences[2]))
    assert (backlog.next_sequence, backlog.batch_count) == (None, 2)
