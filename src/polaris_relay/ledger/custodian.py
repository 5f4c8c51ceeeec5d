"""The policies that keep a site's files complete: acquisition, verification, eviction, rebalancing and
the object store.

Every replica answers requests. Only the active one starts work of its own, which saves duplicate transfers
and reads. Each policy is safe when several replicas run it at once.
"""

from functools import partial

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.eviction import Evictor
from polaris_relay.ledger.object_store.offloading import Offloader
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.ledger.rebalancing import Rebalancer
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.ledger.verification import BatchCheck, Scrubber, Verification, Verifier
from polaris_relay.model.custody_messages import (
    FilesStored,
    InventoryAcknowledgement,
    InventoryUpdate,
    RelayReport,
    ShareReply,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.model.network import Envelope
from polaris_relay.model.object_store_messages import BucketFault, BucketReply

CUSTODIAN_MESSAGES = (
    RelayReport,
    ShareReply,
    FilesStored,
    InventoryUpdate,
    InventoryAcknowledgement,
    VerificationRequest,
    VerificationReply,
    BucketReply,
    BucketFault,
)


class Custodian:
    def __init__(self, state: SiteState, check_batch: BatchCheck) -> None:
        self._state = state
        context, manifests, holdings, queries = (
            state.context,
            state.manifests,
            state.holdings,
            state.share_queries,
        )
        common = (context, manifests, state.images, holdings, queries)
        self.acquirer = Acquirer(*common, state.inventories, state.timeline, state.losses, state.bucket)
        self._bucket_requests = BucketRequestTracker(context, holdings, state.bucket)
        self._offloader: Offloader | None = None
        if object_store := state.config.sites[state.site].object_store:
            self._offloader = Offloader(
                *common, state.inventories, state.timeline, object_store, state.bucket, self._bucket_requests
            )
        self.verifier = Verifier(
            state.site, manifests, holdings, queries, state.bucket, self._bucket_requests, check_batch
        )
        self._evictor = Evictor(*common, state.inventories, state.replicas)
        self._rebalancer = Rebalancer(*common, state.timeline, state.second_copies)
        self._scrubber = Scrubber(context, manifests, holdings, state.sets, self.verifier)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        state, source = self._state, envelope.source
        match envelope.message:
            case RelayReport() as report:
                state.holdings.handle_report(source, report, now)
            case ShareReply() as reply:
                state.share_queries.handle_reply(source, reply, now)
            case FilesStored(files):
                for key in dict.fromkeys(file.object_key for file in files):
                    state.timeline.record_file_arrival(key, now)
                    if self._offloader:
                        self._offloader.handle_file_stored(key)
                self.acquirer.handle_files_stored(files, now)
            case BucketReply() as bucket_reply:
                self._bucket_requests.handle_reply(source, bucket_reply)
            case BucketFault(key) if self._offloader:
                self._offloader.handle_fault(key)
            case InventoryUpdate() as update:
                state.inventories.handle_update(source, update, now)
            case InventoryAcknowledgement() as acknowledgement:
                state.inventories.handle_acknowledgement(source, acknowledgement)
            case VerificationRequest(request_id, sequences):
                callback = partial(self._send_verification, source, request_id)
                self.verifier.start_verification(
                    sequences & state.holdings.receipts, callback, now, needs_one_copy=True
                )
            case VerificationReply() as verification_reply:
                self._evictor.handle_reply(state.config.nodes[source].site, verification_reply, now)

    def handle_tick(self, now: float) -> None:
        state = self._state
        state.holdings.handle_tick(now)
        if self._offloader:
            self._offloader.handle_tick(state.replicas, now)
        state.losses.handle_tick()
        self.acquirer.handle_tick(state.view, now, is_active=state.replicas.is_active)
        state.second_copies.handle_tick(self._rebalancer.stalled, now)
        self._evictor.handle_tick(now, has_second_copies=state.second_copies.can_free_space)
        if state.replicas.is_active:
            self._rebalancer.handle_tick(state.inventories.get_inventory(state.site).under_replicated, now)
            self._scrubber.handle_tick(now)
        else:
            self._scrubber.scrub_batch(now)
        self.verifier.handle_tick(now)

    def finish_step(self, now: float) -> None:
        state = self._state
        state.holdings.finish_step()
        state.share_queries.advance_queries(now)
        self._bucket_requests.advance_jobs(now)
        state.timeline.record_pending_stage("receipt", state.holdings.receipts.__contains__, now)

    def _send_verification(
        self, ledger: str, request_id: int, verification: Verification, now: float
    ) -> None:
        self._state.outbox.send(ledger, VerificationReply(request_id, verification.verified))
