"""K788: the work of an idle node, and the size of a worker's update, do not follow the number of epochs."""

import pickle
import sys

from msgspec.structs import replace

from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway.state_changes import apply_changes, compute_changes
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from tests.expected_failures import parametrize_trigger


def create_set(epoch_count, stop=5):
    return SequenceSet({epoch: RangeSet((0, stop)) for epoch in range(epoch_count)})


def test_update_has_only_the_changed_epochs_and_fields():
    programs = {Exposure(0.0, program=f"p{epoch}"): frozenset([epoch]) for epoch in range(1000)}
    first = GatewayState(create_set(5000), create_set(5000), program_epochs=programs)
    held = first.held.with_number(SequenceNumber(7, 5)).omit_epochs([9]).with_number(SequenceNumber(9000, 0))
    second = replace(first, held=held, known=first.known | held, evidence_expiry_time=1.0)
    assert apply_changes(GatewayState(), compute_changes(GatewayState(), first)) == first
    data = pickle.dumps(compute_changes(first, second))
    assert apply_changes(first, pickle.loads(data)) == second
    assert len(data) < 600


def test_repeated_operation_on_many_epochs_compares_none_of_them():
    class CountingDict(dict):
        def items(self):
            calls.append(1)
            return super().items()

    calls, (first, second) = [], (SequenceSet(CountingDict(create_set(500, stop).epochs)) for stop in (5, 3))
    for _ in range(10):
        assert (len(first - second), len(first & second), len(first | second)) == (1000, 1500, 2500)
    assert len(calls) <= 6  # Other tests may have filled the cache, which is then cleared once.
    for stop in range(1, 400):  # A new set may get the address of a discarded one.
        assert len(create_set(200, stop) - second) == 200 * max(stop - 3, 0)


@parametrize_trigger("epoch_count", 10, 5000, "K942: an operation on a changed set visits every epoch")
def test_work_for_one_new_batch_does_not_follow_the_epochs(epoch_count):
    known, line_counts = create_set(epoch_count), []
    held = known.with_number(SequenceNumber(7, 5))

    def count_line(*_):
        line_counts.append(1)
        return count_line

    previous_function = sys.gettrace()
    sys.settrace(count_line)
    try:
        difference = held - known
    finally:
        sys.settrace(previous_function)
    assert list(difference) == [SequenceNumber(7, 5)]
    assert len(line_counts) < 500
