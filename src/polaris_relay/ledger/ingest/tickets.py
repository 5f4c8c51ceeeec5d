"""Upload tickets: what a summit relay needs to forward a file without asking its ledger.

A ticket grants nothing. Only ingest certificates can upload, and the manifest is built from the ledger's
own record of the submission, so an altered ticket cannot add a name or change a pairing.
"""

import base64
import binascii

import msgspec

from polaris_relay.ledger.ingest.pairing import Assignment
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, create_task
from polaris_relay.protocol.custody_messages import Forwarding, Urgency


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    object_key: ObjectKey
    name: str
    assignment: Assignment
    pipeline_id: str | None
    exposure: Exposure
    age_s: float
    submission_id: bytes = b""
    """The relay logs the file under this ID, and reports it with the file."""
    digest: bytes | None = None
    """Set if the submission already has bytes under this name. The relay refuses others."""

    @property
    def urgency(self) -> Urgency:
        """A calibration frame yields no alerts, so it never precedes a science image on a link."""
        if self.object_key.kind is ObjectKind.REFERENCE:
            return Urgency.REFERENCE
        return Urgency.FRESH if self.exposure.is_science else Urgency.BACKLOG

    def create_forwarding(self, file: FileKey) -> Forwarding:
        task = create_task(self.assignment.create_entry(file), self.pipeline_id, self.exposure)
        return Forwarding(self.assignment.placement_index, task, self.exposure.instrument or "")


def encode_ticket(ticket: Ticket) -> str:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(ticket)).decode()


def decode_ticket(text: str) -> Ticket:
    try:
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=Ticket)
    except (binascii.Error, msgspec.DecodeError, ValueError) as error:
        raise InvalidInputError(f"invalid upload ticket: {error}") from error
