"""Why a gateway that has never been current refuses streams beyond MAX_LISTED_EPOCHS (K78)."""

import random

import pytest

from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api.cursor import MAX_LISTED_EPOCHS, Cursor, decode_cursor, encode_cursor
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceSet, create_epoch


def issue_cursor(known, *, knows_old_epochs):
    table = CursorTable()
    table.set_state(GatewayState(known, known, knows_old_epochs=knows_old_epochs))
    return table.get_latest_cursor().text


def test_gateway_with_a_new_disk_refuses_instead_of_issuing_an_undecodable_cursor():
    rng = random.Random(0)
    epochs = [create_epoch(1.8e9 + 86_400 * day, rng) for day in range(MAX_LISTED_EPOCHS + 100)]
    history = SequenceSet(dict.fromkeys(epochs, RangeSet.from_range(0, 2_000_000)))
    listable, unlistable = (history.select_epochs(epochs[start:]) for start in (100, 99))
    assert decode_cursor(issue_cursor(listable, knows_old_epochs=False), history).received == listable
    with pytest.raises(RetryableError, match="has not been current"):
        issue_cursor(unlistable, knows_old_epochs=False)
    sketch = encode_cursor(Cursor(unlistable), unlistable)
    with pytest.raises(RetryableError):
        decode_cursor(sketch, history)
    assert decode_cursor(issue_cursor(history, knows_old_epochs=True), history).received == history
