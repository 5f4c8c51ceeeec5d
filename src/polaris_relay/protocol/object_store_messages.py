"""Messages about a site's object store. No node sends one to a site that has none."""

import enum

from msgspec import field

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import FileRequest
from polaris_relay.protocol.network import Message


def format_bucket_id(config: ObjectStoreConfig | None) -> str | None:
    """Return a value that is equal at two nodes only if they use the same service, bucket and prefix."""
    return f"{config.endpoint_url} {config.url}" if config else None


class RecordKind(enum.StrEnum):
    """What a bucket holds by sequence number. Each value is a key prefix."""

    MANIFEST = "manifests"
    """Written after every file of the manifest."""
    BATCH = "batches"
    DAMAGE = "damaged"
    """An empty object, which states that a file of the manifest is lost or altered."""


class BucketRequest(Message, frozen=True):
    """Ledger to relay, repeated until the reply: upload `files`, or else read them and `records` back."""

    request_id: int
    is_upload: bool
    files: list[FileKey]
    records: list[tuple[RecordKind, SequenceNumber, bool]] = field(default_factory=list)
    """The flag says whether the ledger has listed the record. Only then is its absence damage."""


class BucketReply(Message, frozen=True):
    request_id: int
    missing_names: list[str] = field(default_factory=list)
    corrupt_names: list[str] = field(default_factory=list)
    damaged_records: list[RecordKind] = field(default_factory=list)
    error: str | None = None
    """Why the request was not finished. Nothing is known about the files that the lists do not name."""
    bucket_id: str | None = None
    """`format_bucket_id` of the relay's configuration. None if it has no bucket."""

    @property
    def is_success(self) -> bool:
        return not (self.missing_names or self.corrupt_names or self.damaged_records or self.error)


class BucketFault(Message, frozen=True):
    """Relay to its ledgers: a file of this object could not be read from the bucket intact."""

    object_key: ObjectKey


class RestoreRequest(Message, frozen=True):
    """Ledger to a relay of any site: copy the files of `request` from your bucket, and then serve it."""

    request: FileRequest
