import base64
import contextlib
import itertools
import random
import zlib
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway_api.cursor import Cursor, decode_cursor, encode_cursor
from polaris_relay.gateway_api.cursor_sketch import MAX_DIFFERENCE, compute_sums, recover_vector
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet, create_epoch

PRIME = 2**107 - 1
vectors = st.dictionaries(st.integers(1, 2**103) | st.integers(1, 9), st.integers(1, 2**40))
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
@given(cursors, cursors, cursors)
def test_short_cursor_is_exact_whatever_the_gateways_know(cursor, issuer, reader):
    assert decode_cursor(encode_cursor(cursor, issuer.received), reader.received) == cursor


@pytest.mark.parametrize("seed", range(5))
def test_ten_year_cursor_with_gaps_is_under_4_kb(seed):
    history = create_history(seed)
    gaps = (SequenceNumber(epoch, len(history.epochs[epoch]) // 2) for epoch in list(history.epochs)[::20])
    cursor = Cursor(history - SequenceSet.from_numbers(gaps))
    text = encode_cursor(cursor, history)
    assert len(text) < 4000
    assert decode_cursor(text, history) == cursor


@pytest.mark.parametrize("epoch_count", [200, 1001, 10_000])
@pytest.mark.parametrize("replayed_share", [0.7, 1])
def test_cursor_does_not_grow_with_restarts(epoch_count, replayed_share):
    """Every tenth epoch has a manifest that got no batch. A replay also has the fresh batches."""
    history = create_history(0, epoch_count)
    all_epochs = sorted(history.epochs)
    history -= SequenceSet.from_numbers(SequenceNumber(epoch, 1) for epoch in all_epochs[::10])
    cursor = Cursor(history.select_epochs([*all_epochs[: int(replayed_share * epoch_count)], all_epochs[-1]]))
    text = encode_cursor(cursor, history)
    assert len(text) < 1700
    assert decode_cursor(text, history) == cursor


@settings(deadline=None, max_examples=30)
@given(st.integers(), st.integers(0, 8), st.integers(0, 4), st.integers(0, 64), st.integers(0, 300))
def test_long_cursor_is_exact_at_a_gateway_with_other_batches(
    seed, late_count, lost_count, lag_count, unread_count
):
    rng, history = random.Random(seed), create_history(seed, epoch_count=400)
    all_epochs = sorted(history.epochs)
    issuer = history.select_epochs(set(all_epochs).difference(rng.sample(all_epochs, late_count)))
    reader = history.select_epochs(
        set(all_epochs[: 400 - lag_count]).difference(rng.sample(all_epochs, lost_count))
    )
    grown_epochs = rng.sample(all_epochs[: 400 - lag_count], lost_count)
    reader |= SequenceSet.from_numbers(
        SequenceNumber(epoch, len(history.epochs[epoch])) for epoch in grown_epochs
    )
    cursor = Cursor(issuer - history.select_epochs(rng.sample(all_epochs, unread_count)))
    assert decode_cursor(encode_cursor(cursor, issuer), reader) == cursor


def test_gateway_that_lacks_many_old_epochs_asks_for_a_retry():
    history = create_history(0)
    text = encode_cursor(Cursor(history), history)
    with pytest.raises(RetryableError, match="catching up"):
        decode_cursor(text, history.select_epochs(sorted(history.epochs)[MAX_DIFFERENCE + 1 :]))


def test_sketched_cursor_of_release_0_6_is_exact():
    history = SequenceSet({2**62 + index * 2**33: RangeSet.from_range(0, index + 1) for index in range(130)})
    text = Path(__file__).with_name("cursor_0_6_0.txt").read_text().strip()
    known = history.select_epochs(list(history.epochs)[8:]).with_number(SequenceNumber(7, 0))
    assert decode_cursor(text, known) == Cursor(history, 5)
    with pytest.raises(RetryableError, match="catching up"):
        decode_cursor(text, EMPTY_SEQUENCES)


@settings(deadline=None, max_examples=40)
@given(vectors, vectors.filter(lambda vector: len(vector) <= MAX_DIFFERENCE))
def test_sketch_recovers_a_vector_from_any_similar_one(values, changes):
    vector, similar = frozenset(values.items()), frozenset((values | changes).items())
    assert recover_vector(compute_sums(vector, PRIME), similar, PRIME) == vector
    assert recover_vector(compute_sums(similar, PRIME), vector, PRIME) == similar


@settings(deadline=None, max_examples=20)
@given(st.binary(min_size=464, max_size=464), cursors)
def test_arbitrary_sketch_recovers_nothing(sketch, reader):
    with pytest.raises(RetryableError):
        decode_cursor(add_checksum([0, 100, 0, *sketch], version=2), reader.received)


@settings(deadline=None)
@given(cursors, st.integers(1, 8))
def test_truncated_cursor_is_invalid(cursor, character_count):
    with pytest.raises(InvalidInputError, match="invalid cursor"):
        decode_cursor(encode_cursor(cursor, EMPTY_SEQUENCES)[:-character_count], EMPTY_SEQUENCES)


def add_checksum(values, version=1):
    payload = bytes([version, *values])
    return base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4)).decode()


@settings(deadline=None, max_examples=300)
@given(st.text() | st.lists(st.integers(0, 3) | st.integers(0, 255)).map(add_checksum))
def test_malformed_cursor_raises_only_invalid_input(text):
    with contextlib.suppress(InvalidInputError):
        cursor = decode_cursor(text, EMPTY_SEQUENCES)
        assert decode_cursor(encode_cursor(cursor, EMPTY_SEQUENCES), EMPTY_SEQUENCES) == cursor
