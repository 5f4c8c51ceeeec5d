"""Chooses the version and the sections of a cursor, and decodes it for a principal.

Invariants:
- The main section's sketch has the epochs that were recorded as public, so it is the same for all principals.
- A section is decoded only for a principal who sees all of its programs. One who sees none passes it on
  unchanged. The result therefore never depends on a hidden batch, and a cursor outlives its token.
- No cursor is issued that exceeds the limit of a request.
"""

import time
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api import cursor_sections
from polaris_relay.gateway_api.cursor import (
    MAX_LISTED_EPOCHS,
    MAX_UNSKETCHED_EPOCHS,
    Cursor,
    convert_cursor_errors,
    decode_cursor,
    encode_cursor,
    list_explicit_epochs,
    split_cursor,
)
from polaris_relay.gateway_api.cursor_sections import (
    Epochs,
    Knowledge,
    Section,
    SectionedCursor,
    create_section,
    decode_section,
    decode_sections,
    encode_section,
    encode_sections,
    hash_program,
    recover_section,
)
from polaris_relay.gateway_api.cursor_sketch import MAX_DIFFERENCE
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.programs import MAX_PROGRAMS_PER_PRINCIPAL
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.security.access import EMPTY_CONFIG, PUBLIC, Principal, Resource, is_visible

_MAX_ISSUED_LENGTH = 31_300
_MAX_SUFFIX_LENGTH = 1500
"""Of a group. A gateway that may not sketch sends no suffixes."""
_MAX_PLAIN_LENGTH = 2300
_MAX_UNIMPLIED_EPOCHS = 32
_MAX_UNSETTLED_EPOCHS = 1500
_MAX_UNSECTIONED_EPOCHS = 8
"""Of one program. A section of its own would be longer than their list."""
_PRIVATE_DIFFERENCE = 128
"""The sum of the maximum differences of a cursor's sections for programs."""
_MAX_TAILS = 256

TimeHint = int | tuple[SequenceNumber, ...]
"""A publication time, or the batches of which the newest has that time."""


class SketchMismatchError(RetryableError):
    """The batches as of one of `hints` may match the sketch."""

    def __init__(self, hints: list[TimeHint]) -> None:
        super().__init__(
            f"the cursor and this gateway differ by more than {MAX_DIFFERENCE} ranges of old batches. Unless "
            "the gateway is catching up, use a token with the cursor's programs, or start from a time"
        )
        self.hints = hints


class ImpliedBatchesError(RetryableError):
    """Decoding needs the batches that were read out before `start_time_ms`."""

    def __init__(self, start_time_ms: int) -> None:
        super().__init__(f"the cursor omits the batches before {start_time_ms=}")
        self.start_time_ms = start_time_ms


class Lookups(NamedTuple):
    """The results of the queries of the batch store that a cursor has needed so far."""

    snapshots: Sequence[SequenceSet] = ()
    earlier: SequenceSet | None = None


NO_LOOKUPS = Lookups()


class EpochVisibility:
    """Everything that follows from `GatewayState.program_epochs`, which seldom changes."""

    def __init__(self, config: ClusterConfig, state: GatewayState) -> None:
        self.program_epochs = state.program_epochs
        self._config = config
        self._hidden_epochs: dict[Principal, frozenset[int]] = {}
        self.private_by_hash: dict[int, frozenset[int]] = {}
        """By `hash_program`, the epochs that were recorded as private."""
        for terms, epochs in state.program_epochs.items():
            if terms.program and not is_visible(EMPTY_CONFIG, PUBLIC, terms, Resource.ALERTS):
                key = hash_program(terms.program)
                self.private_by_hash[key] = self.private_by_hash.get(key, frozenset()) | epochs
        self.private_epochs = frozenset[int]().union(*self.private_by_hash.values())

    def get_hidden_epochs(self, principal: Principal) -> frozenset[int]:
        if principal not in self._hidden_epochs:
            self._hidden_epochs[principal] = frozenset(
                epoch
                for terms, epochs in self.program_epochs.items()
                if not is_visible(self._config, principal, terms, Resource.ALERTS)
                for epoch in epochs
            )
        return self._hidden_epochs[principal]

    def select_epochs(self, scope: Sequence[int]) -> frozenset[int]:
        return frozenset[int]().union(*(self.private_by_hash.get(key, ()) for key in scope))

    def may_see_any(self, principal: Principal, scope: Sequence[int]) -> bool:
        """Depends on no image. A private record becomes public only through a table with a revision."""
        tables = self._config.programs.items()
        names = *principal.programs, *(name for name, t in tables if t.revision and not t.private_alerts)
        return principal.is_unrestricted or not set(map(hash_program, names)).isdisjoint(scope)


class CursorCodec:
    """For one state of the gateway."""

    def __init__(self, state: GatewayState, visibility: EpochVisibility) -> None:
        self._state = state
        self._visibility = visibility

    @property
    def may_sketch(self) -> bool:
        """Whether every gateway can decode a cursor with a sketch or a suffix."""
        return self._state.knows_old_epochs and not self._state.has_old_peer

    @cached_property
    def _public(self) -> Knowledge:
        state = self._state
        known, unfetched = state.known.omit_epochs(self._visibility.private_epochs), state.known - state.held
        if len(state.recent.epochs) + len(unfetched.epochs) > _MAX_UNSETTLED_EPOCHS:  # Too many to list.
            return Knowledge(known, int(time.time()) + 1)
        return Knowledge(known, state.quiet_time_s, state.recent, unfetched)

    def encode_cursor(self, cursor: Cursor, principal: Principal) -> str:
        """Raises RetryableError instead of issuing a cursor that no other gateway may be able to decode."""
        state, text = self._state, None
        if not cursor.hidden_sections:
            if state.has_old_peer or state.has_peer_without_sections:
                text = self._encode_for_old_peers(cursor, principal)
            elif len(cursor.received.epochs) <= MAX_UNSKETCHED_EPOCHS and not self._find_implied(cursor):
                text = encode_cursor(cursor, EMPTY_SEQUENCES)
                text = text if len(text) <= _MAX_PLAIN_LENGTH else None
        text = text or self._encode_sections(cursor, principal)
        if len(text) <= _MAX_ISSUED_LENGTH - _MAX_SUFFIX_LENGTH * self.may_sketch:
            return text
        if not state.knows_old_epochs:
            raise RetryableError("this gateway has not been current since it got a new disk")
        raise RetryableError(f"the stream's cursor would be too long to resume from: length={len(text)}")

    def _encode_for_old_peers(self, cursor: Cursor, principal: Principal) -> str:
        if not self._state.knows_old_epochs:
            return encode_cursor(cursor, EMPTY_SEQUENCES, len(cursor.received.epochs))
        max_listed_epochs = MAX_UNSKETCHED_EPOCHS if self.may_sketch else MAX_LISTED_EPOCHS
        text = encode_cursor(cursor, self._public.known, max_listed_epochs)
        if len(text) > _MAX_ISSUED_LENGTH // 2:  # A member's private epochs are too many to list.
            visible = self._state.known.omit_epochs(self._visibility.get_hidden_epochs(principal))
            text = encode_cursor(cursor, visible, max_listed_epochs)
        return text

    def _find_implied(self, cursor: Cursor) -> set[int]:
        """Return the epochs that the start time implies, unless listing those that span it is short."""
        received, known = cursor.received.epochs, self._state.known.epochs
        epochs = {epoch for epoch, item in cursor.earlier.epochs.items() if received.get(epoch) == item}
        spanning_count = sum(known.get(epoch) != received[epoch] for epoch in epochs)
        return (
            epochs
            if spanning_count > _MAX_UNIMPLIED_EPOCHS and len(received) > MAX_UNSKETCHED_EPOCHS
            else set()
        )

    def _list_scopes(self, received: Epochs, principal: Principal) -> list[tuple[int, ...]]:
        """Each of a token's own programs has a section, so that a new token may have any of them."""
        visibility = self._visibility
        if len(received.keys() & visibility.private_epochs) <= MAX_UNSKETCHED_EPOCHS:
            return []
        hidden, own = visibility.get_hidden_epochs(principal), set(map(hash_program, principal.programs))
        sizes = {
            key: len(item) for key, item in visibility.private_by_hash.items() if hidden.isdisjoint(item)
        }
        scopes: list[tuple[int, ...]] = [
            (key,) for key in sorted(own) if sizes.get(key, 0) > _MAX_UNSECTIONED_EPOCHS
        ]
        others = tuple(sorted(sizes.keys() - own))
        return [*scopes, others] if sum(sizes[key] for key in others) > MAX_UNSKETCHED_EPOCHS else scopes

    def _encode_sections(self, cursor: Cursor, principal: Principal) -> str:
        remaining, implied, sections = dict(cursor.received.epochs), self._find_implied(cursor), []
        scopes = self._list_scopes(remaining, principal) if self.may_sketch else []
        for scope in scopes:
            epochs = self._visibility.select_epochs(scope)
            received = {epoch: remaining.pop(epoch) for epoch in epochs if epoch in remaining}
            knowledge = self._public._replace(known=self._state.known.select_epochs(epochs))
            difference = max(2, _PRIVATE_DIFFERENCE // len(scopes)) if len(scope) == 1 else MAX_DIFFERENCE
            difference = min(difference, MAX_DIFFERENCE)
            sections.append(create_section(scope, received, implied, knowledge, difference))
        main = create_section((), remaining, implied, self._public, MAX_DIFFERENCE * self.may_sketch)
        encoded = [*map(encode_section, [main, *sections]), *cursor.hidden_sections]
        return encode_sections(SectionedCursor(cursor.start_time_ms, bool(implied), encoded))

    def decode_cursor(self, text: str, principal: Principal, lookups: Lookups = NO_LOOKUPS) -> Cursor:
        """Raises InvalidInputError for a damaged cursor, and otherwise a RetryableError."""
        visibility, candidates = self._visibility, [self._state.known, *lookups.snapshots]
        hidden = visibility.get_hidden_epochs(principal)
        with convert_cursor_errors(text):
            payload, received = split_cursor(text)
            if payload[0] != cursor_sections.VERSION:
                return self._decode_old_version(text, candidates, hidden)
            cursor = decode_sections(payload)
            if len(cursor.sections) > 4 * MAX_PROGRAMS_PER_PRINCIPAL:
                raise ValueError(f"section_count={len(cursor.sections)}")
            sections = list(map(decode_section, cursor.sections))
            if len(set(scopes := [key for item in sections for key in item.scope or [-1]])) < len(scopes):
                raise ValueError("two sections have the same scope")
        hidden_sections = []
        for data, section in zip(cursor.sections, sections, strict=True):
            if section.scope and not visibility.may_see_any(principal, section.scope):
                hidden_sections.append(data)
            elif (batches := self._recover_section(section, candidates, principal)) is not None:
                received |= batches
            else:
                listed = {epoch: item for part in sections for epoch, item in part.listed.items()}
                raise SketchMismatchError([section.quiet_time_s, _list_tails(listed, hidden)])
        earlier = EMPTY_SEQUENCES
        if cursor.implies_earlier:
            if lookups.earlier is None:
                raise ImpliedBatchesError(cursor.start_time_ms)
            earlier = lookups.earlier.omit_epochs(hidden)
        return Cursor(received | earlier, cursor.start_time_ms, earlier, tuple(hidden_sections))

    def _recover_section(
        self, section: Section, candidates: list[SequenceSet], principal: Principal
    ) -> SequenceSet | None:
        visibility = self._visibility
        select: Callable[[SequenceSet], SequenceSet]
        if section.scope:
            epochs = visibility.select_epochs(section.scope)
            if not (
                all(visibility.may_see_any(principal, [key]) for key in section.scope)
                and epochs.isdisjoint(visibility.get_hidden_epochs(principal))
            ):
                raise RetryableError("the cursor has private programs that this token may not see here")
            select = lambda known: known.select_epochs(epochs)  # noqa: E731
        else:
            select = lambda known: known.omit_epochs(visibility.private_epochs)  # noqa: E731
        results = (recover_section(section, select(known)) for known in reversed(candidates))
        return next((result for result in results if result is not None), None)

    def _decode_old_version(self, text: str, candidates: list[SequenceSet], hidden: frozenset[int]) -> Cursor:
        for known in reversed(candidates):
            for omitted in dict.fromkeys([self._visibility.private_epochs, hidden]):
                try:
                    return decode_cursor(text, known.omit_epochs(omitted))
                except RetryableError:
                    continue
        raise SketchMismatchError([_list_tails(list_explicit_epochs(text), hidden)])


def _list_tails(listed: Epochs, hidden: frozenset[int]) -> tuple[SequenceNumber, ...]:
    """Return the last batch of the newest visible epochs. They tell when the cursor was issued."""
    epochs = sorted(epoch for epoch, counters in listed.items() if counters and epoch not in hidden)
    return tuple(SequenceNumber(epoch, listed[epoch].boundaries[-1] - 1) for epoch in epochs[-_MAX_TAILS:])
