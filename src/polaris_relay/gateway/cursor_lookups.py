"""Decodes a subscriber's cursor, with the queries of the batch store that an old one may need."""

from functools import partial

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.cursor_codec import (
    NO_LOOKUPS,
    ImpliedBatchesError,
    SketchMismatchError,
    TimeHint,
)
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.security.tokens import TokenClaims

_MAX_SNAPSHOTS = 8


async def resolve_cursor(worker: WorkerState, claims: TokenClaims, text: str) -> InternedCursor:
    if cursor := worker.cursors.find_cursor(text, claims.principal):
        return cursor
    account, lookups = worker.scheduler.get_account(claims, is_bulk=False), NO_LOOKUPS
    used_hints: list[TimeHint] = []
    while True:
        try:
            return await account.run_call(
                partial(worker.cursors.parse_cursor, text, claims.principal, lookups)
            )
        except ImpliedBatchesError as error:
            arguments = claims, error.start_time_ms / 1000
            earlier = await worker.backend.call_method(GatewayBackend.find_implied_sequences, *arguments)
            lookups = lookups._replace(earlier=earlier)
        except SketchMismatchError as error:
            hints = [hint for hint in error.hints if hint not in used_hints]
            if not hints or len(used_hints) == _MAX_SNAPSHOTS:
                raise
            used_hints.append(hints[0])
            snapshot = await worker.backend.call_method(GatewayBackend.find_published_by, claims, hints[0])
            lookups = lookups._replace(snapshots=[*lookups.snapshots, snapshot])
