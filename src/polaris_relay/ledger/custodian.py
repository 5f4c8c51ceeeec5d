"""The policies that keep a site's files complete: acquisition, verification, eviction and rebalancing."""

from functools import partial

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.eviction import Evictor
from polaris_relay.ledger.rebalancing import Rebalancer
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.ledger.verification import BatchCheck, Scrubber, Verification, Verifier
from polaris_relay.model.custody_messages import (
    FilesStored,
    InventoryUpdate,
    RelayReport,
    ShareReply,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.model.network import Envelope

CUSTODIAN_MESSAGES = (
    RelayReport,
    ShareReply,
    FilesStored,
    InventoryUpdate,
    VerificationRequest,
    VerificationReply,
)


class Custodian:
    def __init__(self, state: SiteState, check_batch: BatchCheck) -> None:
        self._state = state
        self.acquirer = Acquirer(state)
        self.verifier = Verifier(state, check_batch)
        self._evictor = Evictor(state)
        self._rebalancer = Rebalancer(state)
        self._scrubber = Scrubber(state, self.verifier)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        state, source = self._state, envelope.source
        match envelope.message:
            case RelayReport() as report:
                state.share_queries.handle_report(source, report)
            case ShareReply() as reply:
                state.share_queries.handle_reply(source, reply)
            case FilesStored(files):
                for key in dict.fromkeys(file.object_key for file in files):
                    state.timeline.record_file_arrival(key, now)
                self.acquirer.handle_files_stored(files, now)
            case InventoryUpdate() as update:
                state.inventories.handle_update(state.config.nodes[source].site, update, now)
            case VerificationRequest(request_id, sequences):
                callback = partial(self._send_verification, source, request_id)
                self.verifier.start_verification(sequences & state.holdings.receipts, callback, now)
            case VerificationReply() as verification_reply:
                self._evictor.handle_reply(state.config.nodes[source].site, verification_reply, now)

    def handle_tick(self, now: float) -> None:
        for policy in (self.acquirer, self._evictor, self._rebalancer, self._scrubber):
            policy.handle_tick(now)

    def finish_step(self, now: float) -> None:
        self._state.share_queries.advance_queries(now)

    def _send_verification(
        self, ledger: str, request_id: int, verification: Verification, now: float
    ) -> None:
        self._state.outbox.send(ledger, VerificationReply(request_id, verification.verified))
