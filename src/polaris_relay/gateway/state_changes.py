"""The difference between two GatewayStates. To send all epochs in each update would saturate the workers."""

import msgspec

from polaris_relay.gateway.state import GatewayState, StateChanges
from polaris_relay.model.sequence import SequenceSet

_SETS = "held", "known"


def compute_changes(previous: GatewayState, state: GatewayState) -> StateChanges:
    fields = {}
    for name in state.__struct_fields__:
        old, new = getattr(previous, name), getattr(state, name)
        if old is not new and old != new:
            fields[name] = new.list_changes(old) if name in _SETS else new
    return StateChanges(fields)


def apply_changes(previous: GatewayState, changes: StateChanges) -> GatewayState:
    sets = {
        name: SequenceSet.apply_changes(getattr(previous, name), changes.fields[name])
        for name in _SETS
        if name in changes.fields
    }
    return msgspec.structs.replace(previous, **changes.fields | sets)
