"""Records what keeps alerts from subscribers after a commit: lost detectors and dead gateways."""

import logging
import math
from collections import Counter

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.model.batch_outcome import LOSS_LABELS, format_problem_counts
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.outages import get_delivery_outage_name
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchHeader
from polaris_relay.storage.batch_store import BatchStore

_HEADER_LIMIT = 128

logger = logging.getLogger(__name__)


class DeliveryMonitor:
    def __init__(self, context: LedgerContext, outages: OutageLog, batches: BatchStore) -> None:
        self._batches = batches
        self._examined = EMPTY_SEQUENCES
        self._context = context
        self._outages = outages
        self._gateway_message_time = self._tick_time = -math.inf
        self._listening_time = context.start_time
        """Since when this ledger has been running, with a majority of its site."""
        self.counters = Counter({f"{label}_detectors": 0 for label in LOSS_LABELS.values()})
        self.has_live_gateway = True
        self.is_writable_by_gateway: dict[str, bool] = {}

    def record_message(self, envelope: Envelope, now: float) -> None:
        """Every gateway sends heartbeats to the ledgers of both processing sites."""
        source, message = envelope.source, envelope.message
        if (
            isinstance(message, BatchAdvertisement)
            and self._context.config.nodes[source].role is NodeRole.GATEWAY
        ):
            self.is_writable_by_gateway[source] = message.is_writable
            if message.is_serving:
                self._gateway_message_time = now

    def record_batch(self, header: BatchHeader) -> None:
        if header.summary.outcome is None or not (losses := header.summary.outcome.losses):
            return
        self.counters.update({f"{LOSS_LABELS[loss.status]}_detectors": loss.count for loss in losses})
        logger.warning(
            "the batch lacks the alerts of detectors: %s",
            format_problem_counts(losses),
            extra={"image_id": header.image_id},
        )

    def handle_tick(self, now: float) -> None:
        """Log an outage from the last message of a gateway, by the camera's clock as commit times are."""
        if self._context.site not in self._context.config.processing_sites:
            return
        timeout_s = self._context.config.settings.link_timeout_s
        if now - self._tick_time > timeout_s or not self._context.replicas.has_majority(self._context.site):
            # A paused or isolated replica receives from no gateway, although its siblings may be delivering.
            self._listening_time = now
        self._tick_time = now
        silence_s = now - max(self._gateway_message_time, self._listening_time)
        self.has_live_gateway = silence_s < timeout_s
        camera_time = self._context.timeline.camera_clock.estimate_age(
            0.0, self._context.get_wall_time(), now
        )
        outage_name = get_delivery_outage_name(self._context.site)
        if not self.has_live_gateway:
            self._outages.open_outage(outage_name, camera_time - silence_s)
        if not self.has_live_gateway or self._gateway_message_time < self._listening_time:
            self._outages.gateway_contact_time = None
        elif self._outages.gateway_contact_time is None:
            self._outages.gateway_contact_time = camera_time
            self._outages.close_outage(outage_name, camera_time, self._get_relayed_commit_time())
        else:
            self._record_relayed_batches(camera_time)

    def _record_relayed_batches(self, camera_time: float) -> None:
        """Record, as an outage without duration, a delivery that the other site cannot observe."""
        context = self._context
        (other_site,) = set(context.config.processing_sites) - {context.site}
        if context.replicas.list_live_ledgers(other_site) or self._examined == self._batches.sequences:
            return
        self._examined, commit_time = self._batches.sequences, self._get_relayed_commit_time()
        if commit_time > max((time for *_, time in self._outages.shared_intervals), default=0.0):
            self._outages.copy_delivery_outages(context.site, [(camera_time, camera_time, commit_time)])

    def _get_relayed_commit_time(self) -> float:
        summaries = (header.summary for header in self._batches.list_headers(None, None, _HEADER_LIMIT))
        return max(
            (item.availability_time for item in summaries if item.processing_site != self._context.site),
            default=0.0,
        )
