"""Blocking access to a site's S3 bucket. docs/object-store.md describes the keys.

Invariants:
- An object becomes visible only if the bytes that were sent match the file's digest.
- No file replaces another of the same name, and no reader gets all the bytes of a file that has changed.
- An object that the service keeps failing to return, while it lists the bucket, counts as no copy. It may
  still be intact, so only the same bytes replace it.
"""

import base64
import contextlib
import hashlib
import re
import threading
import time
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

import botocore.config
import botocore.session
from blake3 import blake3
from botocore.exceptions import (
    BotoCoreError,
    ClientError,
    HTTPClientError,
    IncompleteReadError,
    NoCredentialsError,
)
from botocore.parsers import ResponseParserError
from urllib3.exceptions import HTTPError

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Manifest, decode_manifest
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.object_store_messages import RecordKind

RECORDS_PER_GROUP = 1000
"""One listing request returns this many keys."""
UPLOAD_PART_BYTES = 40 * 1024**2
"""A detector's file is one request, and the largest permitted file is under the limit of 10,000 parts."""
READ_BYTES = 1024**2
TIMEOUT_S = 10.0
MAX_READ_ATTEMPTS = 3
READ_RETRY_DELAY_S = 0.5
_MAX_CONNECTIONS = 32
_DIGEST_METADATA = "blake3"
_COMMIT_TIME_METADATA = "commit-time"
_REQUIRED_FIELDS = {
    "list_objects_v2": "IsTruncated",
    "create_multipart_upload": "UploadId",
    "upload_part": "ETag",
}
"""By operation. botocore accepts any empty or well-formed page with the status 200 as a reply."""
_GROUP_PATTERN = re.compile(r"([0-7][0-9a-f]{15})-([0-9]{1,9})/")
_RECORD_PATTERN = re.compile(r"([0-7][0-9a-f]{15})-([0-9]{1,12})")

Group = tuple[int, int]
"""An epoch, and a counter divided by RECORDS_PER_GROUP."""
Record = Manifest | CommittedBatch
T = TypeVar("T")


class ServiceError(RetryableError):
    """The service took a request and failed it. MinIO answers so for an object that has rotted."""


class UnreadableObjectError(CorruptDataError):
    """The service keeps failing to return an object. It may have rotted, or be intact and throttled."""


class _BadRequestError(RetryableError):
    """The service answered with the status 400. A reply to HEAD has no other detail."""


class _KeyExistsError(RetryableError):
    """A conditional write found its key taken."""


def _has_dot_component(path: str) -> bool:
    """Whether the last component is `.` or `..` between spaces. MinIO refuses such a key."""
    return path.rpartition("/")[2].strip() in (".", "..")


def _compute_md5(data: bytes) -> str:
    """Return the checksum that every S3 implementation verifies before it stores `data`."""
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def _read_verified_parts(file: FileKey, stream: Any, part_bytes: int) -> Iterator[bytes]:
    """Yield `file` from `stream`. Raises CorruptDataError before the last part if the digest differs."""
    hasher, remaining_bytes = blake3(), file.size
    while True:
        part = stream.read(part_bytes)
        hasher.update(part)
        remaining_bytes -= len(part)
        if remaining_bytes <= 0 or not part:
            break
        yield part
    if remaining_bytes or stream.read(1) or hasher.digest() != file.digest:
        raise CorruptDataError(f"checksum mismatch: file={file} expected={file.digest.hex()[:16]}")
    yield part


class Bucket:
    """Thread-safe. A method raises NotFoundError for an absent key, and RetryableError if a request fails."""

    def __init__(self, config: ObjectStoreConfig) -> None:
        self._config = config
        self._prefix = config.key_prefix
        self._client: Any = None
        self._mutex = threading.Lock()

    def read_file(self, file: FileKey) -> Generator[bytes, None, None]:
        """Yield the file in parts. Raises CorruptDataError before the last if the digest differs."""
        primary_key, alternate_key = self._format_file_keys(file)
        try:
            reply = self._find_object("get_object", primary_key)
        except ServiceError:
            if (reply := self._find_object("get_object", alternate_key)) is None:
                raise
        if reply is None or reply["Metadata"].get(_DIGEST_METADATA) != file.digest.hex():
            alternate = self._find_object("get_object", alternate_key)
            if reply and (alternate or self._is_other_file(reply, file)):
                reply["Body"].close()
                reply = None
            reply = alternate or reply
        if reply is None:
            raise NotFoundError(f"{self._config.url} does not hold {file}")
        with contextlib.closing(reply["Body"]) as body, self._convert_errors():
            yield from _read_verified_parts(file, body, READ_BYTES)

    def has_file(self, file: FileKey) -> bool:
        """Return whether a file of this name exists, without reading it."""
        return any(self._find_object("head_object", key) for key in self._format_file_keys(file))

    def verify_file(self, file: FileKey) -> None:
        self._retry_read(lambda: sum(map(len, self.read_file(file))))

    def upload_file(self, file: FileKey, path: Path) -> None:
        """Store `path` unless the bucket has `file` intact. Raises CorruptDataError if `path` has changed."""
        try:
            self._upload_unless_intact(file, path)
        except _KeyExistsError:  # Another relay, or an attempt that seemed to time out, has just written it.
            self._upload_unless_intact(file, path)

    def _upload_unless_intact(self, file: FileKey, path: Path) -> None:
        key, alternate_key = self._format_file_keys(file)
        key = alternate_key if _has_dot_component(key) else key
        condition = {"IfNoneMatch": "*"}
        try:
            existing = self._retry_read(lambda: self._find_object("head_object", key))
        except UnreadableObjectError:
            existing, condition = None, {}
            key = alternate_key if self._lists_other_bytes(key, file, path) else key
        if existing:
            with contextlib.suppress(NotFoundError, CorruptDataError):
                return self.verify_file(file)
            key, condition = alternate_key if self._is_other_file(existing, file) else key, {}
        metadata = {_DIGEST_METADATA: file.digest.hex()}
        with path.open("rb") as source:
            parts = _read_verified_parts(file, source, UPLOAD_PART_BYTES)
            if file.size <= UPLOAD_PART_BYTES:
                return self._put_object(key, next(parts), Metadata=metadata, **condition)
            return self._put_parts(key, parts, metadata, condition)

    def _lists_other_bytes(self, key: str, file: FileKey, path: Path) -> bool:
        """Return whether `key` is listed with another ETag than an upload of `file` gets."""
        listing = self._send_request("list_objects_v2", Prefix=key, MaxKeys=1).get("Contents", ())
        with path.open("rb") as source:
            parts = _read_verified_parts(file, source, UPLOAD_PART_BYTES)
            digests = [hashlib.md5(part, usedforsecurity=False).digest() for part in parts]
        etag = digests[0].hex()
        if len(digests) > 1:
            etag = f"{hashlib.md5(b''.join(digests), usedforsecurity=False).hexdigest()}-{len(digests)}"
        return any(item["Key"] == key and item.get("ETag", "").strip('"') != etag for item in listing)

    def write_record(
        self,
        kind: RecordKind,
        sequence: SequenceNumber,
        record: Record | None,
        commit_time: float | None = None,
    ) -> None:
        metadata = {} if commit_time is None else {_COMMIT_TIME_METADATA: repr(commit_time)}
        content = b"" if record is None else encode_record(record)
        self._put_object(self._format_record_key(kind, sequence), content, Metadata=metadata)

    def read_record(self, kind: RecordKind, sequence: SequenceNumber) -> tuple[Record, float | None]:
        """Return a manifest, or a batch with its commit time. Raises CorruptDataError if it has changed."""
        return self._retry_read(lambda: self._read_record(kind, sequence))

    def _retry_read(self, read_object: Callable[[], T]) -> T:
        """Raises UnreadableObjectError if every attempt fails, and a listing succeeds after each."""
        for attempt_index in range(MAX_READ_ATTEMPTS):
            time.sleep(attempt_index * READ_RETRY_DELAY_S)
            try:
                return read_object()
            except ServiceError as error:
                cause = str(error)
                self._send_request("list_objects_v2", Prefix=f"{self._prefix}{RecordKind.DAMAGE}/", MaxKeys=1)
        raise UnreadableObjectError(f"the object is unreadable: attempt_count={MAX_READ_ATTEMPTS}: {cause}")

    def _read_record(self, kind: RecordKind, sequence: SequenceNumber) -> tuple[Record, float | None]:
        key = self._format_record_key(kind, sequence)
        reply = self._send_request("get_object", Key=key)
        with contextlib.closing(reply["Body"]) as body, self._convert_errors():
            content = body.read()
        record: Record
        if kind is RecordKind.BATCH:
            record = decode_record(content, CommittedBatch)
        else:
            record = decode_manifest(content)
        if (record.manifest if isinstance(record, CommittedBatch) else record).sequence != sequence:
            raise CorruptDataError(f"the record has another sequence number: key={key}")
        commit_time = reply["Metadata"].get(_COMMIT_TIME_METADATA, "")
        return record, float(commit_time) if re.fullmatch(r"[0-9]{1,11}\.[0-9]+", commit_time) else None

    def delete_record(self, kind: RecordKind, sequence: SequenceNumber) -> None:
        self._send_request("delete_object", Key=self._format_record_key(kind, sequence))

    def list_groups(self, kind: RecordKind) -> list[Group]:
        prefix = f"{self._prefix}{kind}/"
        names = self._list_names(prefix, "CommonPrefixes", "Prefix", Delimiter="/")
        matches = (_GROUP_PATTERN.fullmatch(name.removeprefix(prefix)) for name in names)
        return [(int(match[1], 16), int(match[2])) for match in matches if match]

    def list_records(self, kind: RecordKind, group: Group | None = None) -> SequenceSet:
        prefix = self._format_group_prefix(kind, group) if group else f"{self._prefix}{kind}/"
        keys = self._list_names(prefix, "Contents", "Key")
        matches = (_RECORD_PATTERN.fullmatch(key.rpartition("/")[2]) for key in keys)
        return SequenceSet.from_numbers(SequenceNumber(int(m[1], 16), int(m[2])) for m in matches if m)

    def _format_file_keys(self, file: FileKey) -> tuple[str, str]:
        """Return the key of `file`, and the one that it gets if another file of its name was first."""
        directory = f"{file.object_key.kind}s/{file.object_key.object_id}"
        alternate = f"alternates/{directory}/{file.digest.hex()}"
        alternate_name = quote(file.name) if _has_dot_component(file.name) else file.name
        return f"{self._prefix}{directory}/{file.name}", f"{self._prefix}{alternate}/{alternate_name}"

    def _format_group_prefix(self, kind: RecordKind, group: Group) -> str:
        return f"{self._prefix}{kind}/{group[0]:016x}-{group[1]}/"

    def _format_record_key(self, kind: RecordKind, sequence: SequenceNumber) -> str:
        group = sequence.epoch, sequence.counter // RECORDS_PER_GROUP
        return f"{self._format_group_prefix(kind, group)}{sequence}"

    @staticmethod
    def _is_other_file(reply: dict[str, Any], file: FileKey) -> bool:
        """An object without a digest was written by another program, so it is `file`, possibly altered."""
        return reply["Metadata"].get(_DIGEST_METADATA) not in (None, file.digest.hex())

    def _find_object(self, operation: str, key: str) -> dict[str, Any] | None:
        try:
            return self._send_request(operation, Key=key)
        except NotFoundError:
            return None
        except _BadRequestError:
            if _has_dot_component(key):
                return None
            raise

    def _put_object(self, key: str, content: bytes, **parameters: object) -> None:
        self._send_request(
            "put_object", Key=key, Body=content, ContentMD5=_compute_md5(content), **parameters
        )

    def _put_parts(
        self, key: str, parts: Iterator[bytes], metadata: dict[str, str], condition: dict[str, str]
    ) -> None:
        upload_id = self._send_request("create_multipart_upload", Key=key, Metadata=metadata)["UploadId"]
        upload, sent_parts = {"Key": key, "UploadId": upload_id}, []
        try:
            for number, part in enumerate(parts, 1):
                reply = self._send_request(
                    "upload_part", **upload, PartNumber=number, Body=part, ContentMD5=_compute_md5(part)
                )
                sent_parts.append({"PartNumber": number, "ETag": reply["ETag"]})
            self._send_request(
                "complete_multipart_upload", **upload, MultipartUpload={"Parts": sent_parts}, **condition
            )
        except Exception:
            with contextlib.suppress(NotFoundError, RetryableError):
                self._send_request("abort_multipart_upload", **upload)
            raise

    def _list_names(self, prefix: str, section: str, field: str, **parameters: str) -> Iterator[str]:
        while True:
            reply = self._send_request("list_objects_v2", Prefix=prefix, **parameters)
            yield from (item[field] for item in reply.get(section, ()))
            if not reply["IsTruncated"]:
                return
            parameters["ContinuationToken"] = reply["NextContinuationToken"]

    def _send_request(self, operation: str, **parameters: object) -> dict[str, Any]:
        with self._convert_errors():
            try:
                reply: dict[str, Any] = getattr(self._get_client(), operation)(
                    Bucket=self._config.bucket, **parameters
                )
            except NoCredentialsError:
                self._client = None  # Only a new client searches the credential chain again.
                raise
        if (field := _REQUIRED_FIELDS.get(operation)) and field not in reply:
            raise RetryableError(f"{self._config.url}: the reply is not from S3: {operation} has no {field}")
        # These are names of HTTP headers. A server or a proxy may change their case, and botocore keeps it.
        reply["Metadata"] = {name.lower(): value for name, value in reply.get("Metadata", {}).items()}
        return reply

    def _get_client(self) -> Any:
        """The first call can block on the credential chain, so no constructor makes it."""
        config = self._config
        with self._mutex:
            if self._client is None:
                session = botocore.session.Session(profile=config.profile)
                # Nothing reads a timestamp, and parsing them takes two thirds of a listing's time.
                session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)
                options = botocore.config.Config(
                    connect_timeout=TIMEOUT_S,
                    read_timeout=TIMEOUT_S,
                    retries={"mode": "standard", "total_max_attempts": 2},
                    max_pool_connections=_MAX_CONNECTIONS,
                    request_checksum_calculation="when_required",
                    response_checksum_validation="when_required",
                )
                self._client = session.create_client(
                    "s3", region_name=config.region, endpoint_url=config.endpoint_url, config=options
                )
            return self._client

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except ClientError as error:
            code = error.response["Error"].get("Code")
            if code in ("NoSuchKey", "404"):
                raise NotFoundError(f"{self._config.url}: {error}") from error
            if code == "PreconditionFailed":
                raise _KeyExistsError(f"{self._config.url}: {error}") from error
            status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            if status == 400:
                raise _BadRequestError(f"{self._config.url}: {error}") from error
            raise (ServiceError if status >= 500 else RetryableError)(
                f"{self._config.url}: {error}"
            ) from error
        except (HTTPClientError, IncompleteReadError, HTTPError) as error:
            raise ServiceError(f"{self._config.url}: {error}") from error
        except (BotoCoreError, ResponseParserError) as error:
            raise RetryableError(f"{self._config.url}: {error}") from error
