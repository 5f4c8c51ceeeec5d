import operator

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet

number_sets = st.sets(st.builds(SequenceNumber, st.integers(0, 4), st.integers(0, 12)))


@given(number_sets, number_sets, st.sampled_from([operator.or_, operator.and_, operator.sub]))
def test_operations_agree_with_builtin_sets(left, right, operation):
    actual = operation(SequenceSet.from_numbers(left), SequenceSet.from_numbers(right))
    expected = operation(left, right)
    assert actual == SequenceSet.from_numbers(expected)
    assert list(actual) == sorted(expected) == list(reversed(actual))[::-1]
    assert (len(actual), bool(actual)) == (len(expected), bool(expected))
    assert {number for number in left | right if number in actual} == expected


@pytest.mark.parametrize("boundaries", [[1], [2, 2], [3, 1], [-1, 4], [0, 2, 2, 4]])
def test_decoding_rejects_malformed_ranges(boundaries):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(msgspec.msgpack.encode([boundaries]), type=RangeSet)
