"""The end of a ledger's step: which messages may leave, given the writes that have become durable."""

from typing import NamedTuple

from polaris_relay.model.errors import RetryableError
from polaris_relay.protocol import custody_messages, publication_messages
from polaris_relay.protocol.network import Outbox, Outgoing
from polaris_relay.publication.publisher import Publisher
from polaris_relay.storage.catalog import Catalog
from polaris_relay.storage.register_store import RegisterStore

_INPUT_MESSAGES = (
    custody_messages.InventoryUpdate,
    custody_messages.InventoryAcknowledgement,
    custody_messages.ManifestListRequest,
    custody_messages.ManifestRequest,
    custody_messages.ManifestDelivery,
    custody_messages.ReportRequest,
    custody_messages.ShareQuery,
    custody_messages.FileRequest,
    custody_messages.ProcessRequest,
    custody_messages.ImageResolved,
)
"""They bring an image to the pipeline. They delete nothing, and claim only copies that relays have synced."""


class StepResult(NamedTuple):
    messages: list[Outgoing]
    error: RetryableError | None


def commit_step(
    publisher: Publisher, registers: RegisterStore, catalog: Catalog, outbox: Outbox
) -> StepResult:
    """Commit the stores. Publication needs only the registers, so it continues while the disk is full."""
    messages = outbox.take_messages()
    try:
        registers.commit()
    except RetryableError as error:
        return StepResult([], error)
    try:
        catalog.commit()
    except RetryableError as error:
        publisher.is_catalog_writable = False
        return StepResult(list(filter(_is_for_publication, messages)), error)
    publisher.is_catalog_writable = True
    return StepResult(messages, None)


def _is_for_publication(outgoing: Outgoing) -> bool:
    message = outgoing.message
    return type(message).__module__ == publication_messages.__name__ or isinstance(message, _INPUT_MESSAGES)
