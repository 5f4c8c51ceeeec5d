"""Moves files to the relays that placement assigns, after a relay failure, a resize or a drain.

Invariant: a relay releases a file only after the file's owners have read their copies from disk again.
"""

import itertools
from functools import partial

from polaris_relay.ledger.holdings import Shares
from polaris_relay.ledger.share_queries import ShareQueryResult
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.custody_messages import FileRequest, ReleaseFiles, Urgency
from polaris_relay.model.identifiers import FileKey, ObjectKind
from polaris_relay.model.sequence import SequenceNumber

WINDOW_OBJECTS = 16
SURVEY_INTERVAL_S = 0.5


class Rebalancer:
    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._surveying: set[SequenceNumber] = set()
        self._next_survey_time = 0.0

    def handle_tick(self, now: float) -> None:
        state = self._state
        if now < self._next_survey_time or not state.holdings.has_all_relays:
            return
        self._next_survey_time = now + SURVEY_INTERVAL_S
        misplaced = state.holdings.misplaced - state.images.without_local_batch
        ordered = itertools.chain(misplaced & state.manifests.references, misplaced)
        for sequence in itertools.islice(ordered, WINDOW_OBJECTS):
            if sequence not in self._surveying and (manifest := state.manifests.get_manifest(sequence)):
                self._surveying.add(sequence)
                state.share_queries.start_query(manifest, partial(self._handle_survey, False))

    def _handle_survey(self, is_verified: bool, result: ShareQueryResult, now: float) -> None:
        state, manifest = self._state, result.manifest
        assigned = state.holdings.assign_shares(manifest)
        is_copied = all(
            set(indexes) <= set(result.shares.get(relay, ())) for relay, indexes in assigned.items()
        )
        if is_copied and not is_verified and manifest.sequence in state.holdings.misplaced:
            state.share_queries.start_query(manifest, partial(self._handle_survey, True), verify=True)
            return
        self._surveying.discard(manifest.sequence)
        if not is_copied:
            self._request_copies(result, assigned, now)
        elif is_verified:
            self._release_surplus(result, assigned)

    def _request_copies(self, result: ShareQueryResult, assigned: Shares, now: float) -> None:
        manifest = result.manifest
        holders = {index: relay for relay, indexes in result.shares.items() for index in indexes}
        requests: dict[str, dict[str, list[FileKey]]] = {}
        for owner, indexes in assigned.items():
            for index in sorted(set(indexes).intersection(holders).difference(result.shares.get(owner, ()))):
                requests.setdefault(holders[index], {}).setdefault(owner, []).append(
                    manifest.entries[index].file
                )
        urgency = Urgency.REFERENCE if manifest.object_key.kind is ObjectKind.REFERENCE else Urgency.REFILL
        for holder, files_by_target in requests.items():
            request = FileRequest(files_by_target, urgency, self._state.estimate_age(manifest, now))
            self._state.outbox.send(holder, request)

    def _release_surplus(self, result: ShareQueryResult, assigned: Shares) -> None:
        for relay, indexes in result.shares.items():
            if surplus := sorted(set(indexes).difference(assigned[relay])):
                files = [result.manifest.entries[index].file for index in surplus]
                self._state.outbox.send(relay, ReleaseFiles(files, result.query_id))
