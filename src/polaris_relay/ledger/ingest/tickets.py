"""Upload tickets: what a summit relay needs to forward a file without asking its ledger.

A ticket grants nothing. Only ingest certificates can upload, and the manifest is built from the ledger's
own record, so an altered ticket can only misplace a file.
"""

import base64
import binascii

import msgspec

from polaris_relay.ledger.ingest.pairing import Assignment
from polaris_relay.model.custody_messages import Forwarding
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Exposure, create_task


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    object_key: ObjectKey
    name: str
    assignment: Assignment
    pipeline_id: str | None
    exposure: Exposure
    age_s: float

    def create_forwarding(self, file: FileKey) -> Forwarding:
        task = create_task(self.assignment.create_entry(file), self.pipeline_id, self.exposure)
        return Forwarding(self.assignment.placement_index, task)


def encode_ticket(ticket: Ticket) -> str:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(ticket)).decode()


def decode_ticket(text: str) -> Ticket:
    try:
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=Ticket)
    except (binascii.Error, msgspec.DecodeError, ValueError) as error:
        raise InvalidInputError(f"invalid upload ticket: {error}") from error
