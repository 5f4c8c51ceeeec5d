"""An exhaustive model of the rule by which a single summit ledger uses its relays as witnesses.

It models the rule in `publication.release`, not the code: one image, any number of restarts, and messages
that arrive late or never. An extension lists incarnations when its attempt starts, so it is wrong exactly if
some manifest of the image had left before that.
"""

import itertools
from typing import NamedTuple

import pytest


class Rule(NamedTuple):
    needs_witness_mark: bool = True
    needs_all_relays: bool = True
    needs_named_relays: bool = True
    marks_without_token: bool = True


class Attempt(NamedTuple):
    has_token: bool
    follows_release: bool
    replies: frozenset = frozenset()
    """(relay, whether the token names it and it had no mark) for each reply that has been sent."""


class State(NamedTuple):
    names_all_relays: bool
    is_ledger_named: bool
    named_relays: frozenset
    earlier_marks: frozenset = frozenset()
    """The relays that an earlier ledger process has marked."""
    current_marks: frozenset = frozenset()
    attempt: Attempt | None = None
    is_released: bool = False
    has_wrong_extension: bool = False


def list_subsets(items):
    return [frozenset(part) for size in range(len(items) + 1) for part in itertools.combinations(items, size)]


def list_releases(state, relays, rule):
    attempt = state.attempt
    for received in list_subsets(attempt.replies):
        is_exempt = not state.names_all_relays if attempt.has_token else not rule.marks_without_token
        if received or is_exempt or not rule.needs_witness_mark:
            unmarked = {relay for relay, is_first in received if is_first}
            has_proof = state.names_all_relays and (unmarked == relays if rule.needs_all_relays else unmarked)
            is_extended = attempt.has_token and (state.is_ledger_named or has_proof)
            is_wrong = bool(is_extended and attempt.follows_release)
            yield state._replace(is_released=True, has_wrong_extension=is_wrong)


def list_successors(state, relays, rule):
    marks = state.earlier_marks | state.current_marks
    yield state._replace(is_ledger_named=False, earlier_marks=marks, current_marks=frozenset(), attempt=None)
    for relay in relays:
        yield state._replace(
            named_relays=state.named_relays - {relay},
            earlier_marks=state.earlier_marks - {relay},
            current_marks=state.current_marks - {relay},
        )
        if relay not in marks:  # A late request of an earlier ledger process arrives.
            yield state._replace(earlier_marks=state.earlier_marks | {relay})
        if state.attempt:
            is_named = relay in state.named_relays or not rule.needs_named_relays
            replies = state.attempt.replies | {(relay, is_named and relay not in state.earlier_marks)}
            attempt = state.attempt._replace(replies=replies)
            yield state._replace(current_marks=state.current_marks | {relay}, attempt=attempt)
    if state.attempt:
        yield from list_releases(state, relays, rule)
    else:
        yield from (
            state._replace(attempt=Attempt(has_token, state.is_released)) for has_token in (True, False)
        )


def explore_states(relay_count, rule):
    relays = frozenset(range(relay_count))
    pending = [
        State(*values) for values in itertools.product((True, False), (True, False), list_subsets(relays))
    ]
    states = set(pending)
    while pending:
        successors = set(list_successors(pending.pop(), relays, rule)) - states
        states |= successors
        pending += successors
    return states


def has_violation(states):
    return any(state.has_wrong_extension for state in states)


@pytest.mark.parametrize("relay_count", [1, 2, pytest.param(3, marks=pytest.mark.slow)])
def test_no_extension_follows_a_release(relay_count):
    assert not has_violation(explore_states(relay_count, Rule()))


@pytest.mark.parametrize("omitted_condition", Rule._fields)
def test_each_condition_of_the_rule_is_necessary(omitted_condition):
    assert has_violation(explore_states(2, Rule(**{omitted_condition: False})))
