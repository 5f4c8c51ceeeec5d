"""Interned cursors. Subscribers that have received the same batches share every computation on that set."""

from functools import lru_cache
from weakref import WeakValueDictionary

import msgspec

from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway_api.cursor import (
    MAX_LISTED_EPOCHS,
    MAX_UNSKETCHED_EPOCHS,
    Cursor,
    decode_cursor,
    encode_cursor,
)
from polaris_relay.gateway_api.stream import SUFFIX_SEPARATOR
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet


class Backlog(msgspec.Struct, frozen=True):
    """The batches that a cursor lacks."""

    next_sequence: SequenceNumber | None = None
    """The oldest fresh batch, else the oldest held batch."""
    batch_count: int = 0
    """Includes batches that the gateway has yet to fetch, because a client may stop at 0."""
    is_replay: bool = False
    """Whether a held one is past its deadline."""
    fresh: SequenceSet = EMPTY_SEQUENCES
    oldest_unfetched: SequenceNumber | None = None


class InternedCursor(msgspec.Struct, eq=False, weakref=True):
    value: Cursor
    text: str
    backlog: Backlog = Backlog()
    backlog_version: int = -1
    """The version of the table's state for which `backlog` was computed."""


class CursorTable:
    def __init__(self) -> None:
        self._cursors: WeakValueDictionary[str, InternedCursor] = WeakValueDictionary()
        self._state = GatewayState()
        self._version = 0
        self._latest: InternedCursor | None = None
        self._unfetched = EMPTY_SEQUENCES
        self.advance_cursor = lru_cache(maxsize=256)(self._advance_cursor)

    def set_state(self, state: GatewayState) -> None:
        self._state, self._unfetched = state, state.known - state.held
        self._version += 1
        self._latest = None

    @property
    def may_sketch(self) -> bool:
        """Whether every gateway can decode a cursor with a sketch or a suffix."""
        return self._state.knows_old_epochs and not self._state.has_old_peer

    def intern_cursor(self, cursor: Cursor) -> InternedCursor:
        """Raises RetryableError instead of issuing a cursor that no other gateway may be able to decode."""
        state = self._state
        if not state.knows_old_epochs and len(cursor.received.epochs) > MAX_LISTED_EPOCHS:
            raise RetryableError("this gateway has not been current since it got a new disk")
        max_listed_epochs = MAX_UNSKETCHED_EPOCHS if self.may_sketch else MAX_LISTED_EPOCHS
        text = encode_cursor(cursor, state.known, max_listed_epochs)
        return self._cursors.setdefault(text, InternedCursor(cursor, text))

    def find_cursor(self, text: str) -> InternedCursor | None:
        return self._cursors.get(text)

    def parse_cursor(self, text: str) -> InternedCursor:
        if SUFFIX_SEPARATOR in text:  # Suffixes would accumulate over reconnections.
            return self.intern_cursor(decode_cursor(text, self._state.known))
        cursor = self._cursors.get(text) or InternedCursor(decode_cursor(text, self._state.known), text)
        return self._cursors.setdefault(text, cursor)

    def get_latest_cursor(self) -> InternedCursor:
        self._latest = self._latest or self.intern_cursor(Cursor(self._state.known))
        return self._latest

    def get_backlog(self, cursor: InternedCursor) -> Backlog:
        if cursor.backlog_version != self._version:
            pending = self._state.held - cursor.value.received
            fresh = pending & self._state.fresh
            unfetched, pending_count = self._unfetched - cursor.value.received, len(pending)
            cursor.backlog = Backlog(
                next(iter(fresh or pending), None),
                pending_count + len(unfetched),
                pending_count > len(fresh),
                fresh,
                next(iter(unfetched), None),
            )
            cursor.backlog_version = self._version
        return cursor.backlog

    def extend_cursor(self, cursor: InternedCursor, sequences: SequenceSet) -> InternedCursor:
        return self.intern_cursor(Cursor(cursor.value.received | sequences, cursor.value.start_time_ms))

    def _advance_cursor(self, cursor: InternedCursor, sequence: SequenceNumber) -> InternedCursor:
        value = cursor.value
        return self.intern_cursor(Cursor(value.received.with_number(sequence), value.start_time_ms))
