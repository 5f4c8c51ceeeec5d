"""The table of which nodes may send each message to a node.

The transport authenticates the source of every message. A node drops a message whose source
does not have the listed relation to it, so no handler has to check.
"""

import enum
import logging
from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol import custody_messages as custody
from polaris_relay.protocol import gateway_messages as gateway
from polaris_relay.protocol import ingest_messages as ingest
from polaris_relay.protocol import object_store_messages as object_store
from polaris_relay.protocol import publication_messages as publication
from polaris_relay.protocol.message_history import record_message
from polaris_relay.protocol.network import Envelope, Message

logger = logging.getLogger(__name__)


class Sender(enum.Flag):
    """The role of a message's source, and whether it is at the receiver's site."""

    LOCAL_RELAY = enum.auto()
    REMOTE_RELAY = enum.auto()
    LOCAL_LEDGER = enum.auto()
    REMOTE_LEDGER = enum.auto()
    GATEWAY = enum.auto()
    RELAY = LOCAL_RELAY | REMOTE_RELAY
    LEDGER = LOCAL_LEDGER | REMOTE_LEDGER


PERMITTED_SENDERS: dict[type[Message], Sender] = {
    custody.CustodyQuery: Sender.RELAY,
    custody.CustodySignal: Sender.RELAY,
    custody.FileRequest: Sender.LEDGER | Sender.LOCAL_RELAY,
    custody.RelayReport: Sender.LOCAL_RELAY,
    custody.ReportChanges: Sender.LOCAL_RELAY,
    custody.BaseAcknowledgement: Sender.LOCAL_LEDGER,
    custody.RelayTelemetry: Sender.LOCAL_RELAY,
    custody.FilesStored: Sender.LOCAL_RELAY,
    custody.ReportRequest: Sender.LOCAL_LEDGER,
    custody.EvictionNotice: Sender.LOCAL_LEDGER,
    custody.ShareQuery: Sender.LOCAL_LEDGER,
    custody.ShareReply: Sender.LOCAL_RELAY,
    custody.ReleaseFiles: Sender.LOCAL_LEDGER,
    custody.ImageResolved: Sender.LOCAL_LEDGER,
    custody.ProcessRequest: Sender.LOCAL_LEDGER,
    custody.ProcessResults: Sender.LOCAL_RELAY,
    custody.ComparisonRequest: Sender.LOCAL_LEDGER,
    custody.ComparisonReply: Sender.LOCAL_RELAY,
    custody.ManifestList: Sender.REMOTE_RELAY,
    custody.ManifestDelivery: Sender.LEDGER | Sender.RELAY,
    custody.VerificationRequest: Sender.REMOTE_LEDGER,
    custody.VerificationReply: Sender.REMOTE_LEDGER,
    custody.DiskQuery: Sender.LOCAL_RELAY,
    custody.DiskReply: Sender.LOCAL_RELAY,
    custody.OrphanQuery: Sender.RELAY,
    object_store.BucketRequest: Sender.LOCAL_LEDGER,
    object_store.BucketReply: Sender.LOCAL_RELAY,
    object_store.BucketFault: Sender.LOCAL_RELAY,
    ingest.UploadQuery: Sender.LOCAL_LEDGER,
    ingest.ObjectClosed: Sender.LOCAL_LEDGER,
    ingest.DeclarationQuery: Sender.LOCAL_LEDGER,
    ingest.DeclarationReport: Sender.LOCAL_RELAY,
    ingest.UploadReport: Sender.LOCAL_RELAY,
    ingest.SubmissionUpdate: Sender.LOCAL_LEDGER,
    ingest.PipelineUpdate: Sender.LOCAL_LEDGER,
    ingest.ReferenceNotice: Sender.REMOTE_LEDGER,
    publication.BatchAdvertisement: Sender.LEDGER | Sender.GATEWAY,
    publication.BatchRequest: Sender.LEDGER | Sender.GATEWAY,
    publication.BatchTransfer: Sender.LEDGER | Sender.GATEWAY,
    gateway.CutoutRequest: Sender.GATEWAY,
    gateway.CutoutReply: Sender.RELAY | Sender.GATEWAY,
    gateway.RevocationQuery: Sender.LEDGER | Sender.GATEWAY,
    gateway.RevocationUpdate: Sender.LEDGER | Sender.GATEWAY | Sender.RELAY,
}
"""Only ledgers may send a message that is not listed."""


class SenderFilter:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        site = config.nodes[node_name].site
        local = {NodeRole.RELAY: Sender.LOCAL_RELAY, NodeRole.LEDGER: Sender.LOCAL_LEDGER}
        remote = {NodeRole.RELAY: Sender.REMOTE_RELAY, NodeRole.LEDGER: Sender.REMOTE_LEDGER}
        self._senders = {
            name: (local if node.site == site else remote).get(node.role, Sender.GATEWAY)
            for name, node in config.nodes.items()
        }
        self._permitted: set[tuple[str, type[Message]]] = set()
        self._logged_refusals: set[tuple[str, type[Message]]] = set()

    def is_permitted(self, envelope: Envelope) -> bool:
        """Return whether the source of `envelope` may send it. The first refusal of each kind is logged."""
        source, message_type = envelope.source, type(envelope.message)
        if (source, message_type) in self._permitted:
            return True
        if self._senders[source] in PERMITTED_SENDERS.get(message_type, Sender.LEDGER):
            self._permitted.add((source, message_type))
            return True
        if (source, message_type) not in self._logged_refusals:
            self._logged_refusals.add((source, message_type))
            logger.warning("dropping a message that %s may not send: type=%s", source, message_type.__name__)
        return False


def filter_senders(
    config: ClusterConfig, node_name: str, handle_message: Callable[[Envelope], None]
) -> Callable[[Envelope], None]:
    """Return a mesh handler that records the permitted messages and passes them to `handle_message`."""
    senders = SenderFilter(config, node_name)

    def handle_permitted_message(envelope: Envelope) -> None:
        if senders.is_permitted(envelope):
            record_message(envelope)
            handle_message(envelope)

    return handle_permitted_message
