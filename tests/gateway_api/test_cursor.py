import base64
import contextlib
import itertools
import random
import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway_api.cursor import Cursor, decode_cursor, encode_cursor
from polaris_relay.gateway_api.cursor_sketch import (
    MAX_DIFFERENCE,
    SKETCH_BYTES,
    create_sketch,
    recover_members,
)
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet, create_epoch

epochs = st.integers(0, 2**63 - 1)
sequence_numbers = st.builds(
    SequenceNumber, epochs | st.integers(0, 2), st.integers(0, 9) | st.integers(0, 2**40 - 1)
)
cursors = st.builds(Cursor, st.lists(sequence_numbers).map(SequenceSet.from_numbers), st.integers(0, 10**14))


def create_history(seed, epoch_count=1001, image_count=3_650_000):
    rng = random.Random(seed)
    restarts = [0, *sorted(rng.sample(range(1, image_count), epoch_count - 1)), image_count]
    return SequenceSet(
        {
            create_epoch(1.8e9 + 86.4 * start, rng): RangeSet.from_range(0, stop - start)
            for start, stop in itertools.pairwise(restarts)
        }
    )


@settings(deadline=None)
@given(cursors, st.frozensets(epochs), st.frozensets(epochs))
def test_short_cursor_is_exact_whatever_the_gateways_know(cursor, issuer_epochs, reader_epochs):
    assert decode_cursor(encode_cursor(cursor, issuer_epochs), reader_epochs) == cursor


@pytest.mark.parametrize("seed", range(5))
def test_ten_year_cursor_with_gaps_is_under_4_kb(seed):
    history = create_history(seed)
    gaps = (SequenceNumber(epoch, len(history.epochs[epoch]) // 2) for epoch in list(history.epochs)[::20])
    cursor, known_epochs = Cursor(history - SequenceSet.from_numbers(gaps)), frozenset(history.epochs)
    text = encode_cursor(cursor, known_epochs)
    assert len(text) < 4000
    assert decode_cursor(text, known_epochs) == cursor


@settings(deadline=None, max_examples=30)
@given(st.integers(), st.integers(0, 8), st.integers(0, 8), st.integers(0, 16), st.integers(0, 300))
def test_long_cursor_is_exact_at_a_gateway_with_other_epochs(
    seed, late_count, lost_count, lag_count, unread_count
):
    rng, history = random.Random(seed), create_history(seed, epoch_count=400)
    all_epochs = sorted(history.epochs)
    issuer_epochs = frozenset(all_epochs).difference(rng.sample(all_epochs, late_count))
    reader_epochs = frozenset(all_epochs[: 400 - lag_count]).difference(rng.sample(all_epochs, lost_count))
    received_epochs = issuer_epochs.difference(rng.sample(all_epochs, unread_count))
    cursor = Cursor(SequenceSet({epoch: history.epochs[epoch] for epoch in received_epochs}))
    assert decode_cursor(encode_cursor(cursor, issuer_epochs), reader_epochs) == cursor


def test_gateway_that_lacks_many_old_epochs_asks_for_a_retry():
    history = create_history(0)
    text = encode_cursor(Cursor(history), frozenset())
    with pytest.raises(RetryableError, match="catching up"):
        decode_cursor(text, frozenset(sorted(history.epochs)[MAX_DIFFERENCE + 1 :]))


@settings(deadline=None, max_examples=40)
@given(st.frozensets(epochs), st.frozensets(epochs, max_size=MAX_DIFFERENCE))
def test_sketch_recovers_a_set_from_any_similar_set(members, difference):
    assert recover_members(create_sketch(members), members ^ difference) == members


@settings(deadline=None, max_examples=20)
@given(st.binary(min_size=SKETCH_BYTES, max_size=SKETCH_BYTES), st.frozensets(epochs))
def test_arbitrary_sketch_recovers_nothing(sketch, members):
    assert recover_members(sketch, members) is None


@settings(deadline=None)
@given(cursors, st.integers(1, 8))
def test_truncated_cursor_is_invalid(cursor, character_count):
    with pytest.raises(InvalidInputError, match="invalid cursor"):
        decode_cursor(encode_cursor(cursor, frozenset())[:-character_count], frozenset())


def add_checksum(values):
    payload = bytes([1, *values])
    return base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4)).decode()


@settings(deadline=None, max_examples=300)
@given(st.text() | st.lists(st.integers(0, 3) | st.integers(0, 255)).map(add_checksum))
def test_malformed_cursor_raises_only_invalid_input(text):
    with contextlib.suppress(InvalidInputError):
        cursor = decode_cursor(text, frozenset())
        assert decode_cursor(encode_cursor(cursor, frozenset()), frozenset()) == cursor
