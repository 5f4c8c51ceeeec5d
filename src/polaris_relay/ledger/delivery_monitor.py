"""Records what keeps alerts from subscribers after a commit: lost detectors and dead gateways."""

import logging
import math
from collections import Counter

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.model.batch_outcome import LOSS_LABELS, format_problem_counts
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.outages import get_delivery_outage_name
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchHeader

logger = logging.getLogger(__name__)


class DeliveryMonitor:
    def __init__(self, context: LedgerContext, outages: OutageLog) -> None:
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
        """Log an outage from the last message of a gateway to the next."""
        if self._context.site not in self._context.config.processing_sites:
            return
        timeout_s = self._context.config.settings.link_timeout_s
        if now - self._tick_time > timeout_s or not self._context.replicas.has_majority(self._context.site):
            # A paused or isolated replica receives from no gateway, although its siblings may be delivering.
            self._listening_time = now
        self._tick_time = now
        silence_s = now - max(self._gateway_message_time, self._listening_time)
        self.has_live_gateway = silence_s < timeout_s
        wall_time = self._context.get_wall_time()
        outage_name = get_delivery_outage_name(self._context.site)
        if not self.has_live_gateway:
            if self._gateway_message_time > -math.inf or not self._outages.is_first_start(wall_time):
                self._outages.open_outage(outage_name, wall_time - silence_s)
        elif self._gateway_message_time >= self._listening_time:
            self._outages.close_outage(outage_name, wall_time)
