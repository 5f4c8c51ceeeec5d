"""Blocking access to a site's S3 bucket. docs/object-store.md describes the keys.

Invariants:
- An object becomes visible only if the bytes that were sent match the file's digest.
- No file replaces another of the same name, and no reader gets all the bytes of a file that has changed.
- Only the store's own answer makes an object absent or corrupt. See `storage.s3_client`.
- An object that the store keeps failing to return, while it lists the bucket, counts as no copy. It may
  still be intact, so only the same bytes replace it.
"""

import base64
import contextlib
import hashlib
import re
import time
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

from blake3 import blake3

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Manifest, decode_manifest
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.s3_client import BadRequestError, KeyExistsError, Reply, S3Client, ServiceError

RECORDS_PER_GROUP = 1000
"""One listing request returns this many keys."""
UPLOAD_PART_BYTES = 40 * 1024**2
"""A detector's file is one request, and the largest permitted file is under the limit of 10,000 parts."""
READ_BYTES = 1024**2
MAX_READ_ATTEMPTS = 3
READ_RETRY_DELAY_S = 0.5
_DIGEST_METADATA = "blake3"
_COMMIT_TIME_METADATA = "commit-time"
_GROUP_PATTERN = re.compile(r"([0-7][0-9a-f]{15})-([0-9]{1,9})/")
_RECORD_PATTERN = re.compile(r"([0-7][0-9a-f]{15})-([0-9]{1,12})")

Group = tuple[int, int]
"""An epoch, and a counter divided by RECORDS_PER_GROUP."""
Record = Manifest | CommittedBatch
T = TypeVar("T")


class UnreadableObjectError(CorruptDataError):
    """The service keeps failing to return an object. It has probably rotted, but may be intact."""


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
        self._s3 = S3Client(config)
        self.write_times: dict[Group, str] = {}
        """The newest ISO 8601 timestamp in the last listing of each group of manifests."""

    def read_file(self, file: FileKey) -> Generator[bytes, None, None]:
        """Yield the file in parts. Raises CorruptDataError before the last if the digest differs."""
        key, alternate_key = self._format_file_keys(file)
        try:
            reply = self._find_object(key)
        except ServiceError:
            if (reply := self._find_object(key := alternate_key)) is None:
                raise
        if reply is None or reply["Metadata"].get(_DIGEST_METADATA) != file.digest.hex():
            alternate = self._find_object(alternate_key)
            if reply and (alternate or self._is_other_file(reply, file)):
                reply["Body"].close()
                reply = None
            key, reply = (alternate_key, alternate) if alternate else (key, reply)
        if reply is None:
            raise NotFoundError(f"{self._config.url} does not hold {file}")
        with self._open_object(key, reply) as body:
            yield from _read_verified_parts(file, body, READ_BYTES)

    def has_file(self, file: FileKey) -> bool:
        """Return whether a file of this name exists, without reading it."""
        return any(map(self._read_headers, self._format_file_keys(file)))

    def verify_file(self, file: FileKey) -> None:
        self._retry_read(lambda: sum(map(len, self.read_file(file))))

    def upload_file(self, file: FileKey, path: Path) -> None:
        """Store `path` unless the bucket has `file` intact. Raises CorruptDataError if `path` has changed."""
        try:
            self._upload_unless_intact(file, path)
        except KeyExistsError:  # Another relay, or an attempt that seemed to time out, has just written it.
            self._upload_unless_intact(file, path)

    def _upload_unless_intact(self, file: FileKey, path: Path) -> None:
        key, alternate_key = self._format_file_keys(file)
        key = alternate_key if _has_dot_component(key) else key
        condition = {"IfNoneMatch": "*"}
        try:
            existing = self._retry_read(lambda: self._read_headers(key))
        except UnreadableObjectError:
            existing, condition = None, {}
            key = alternate_key if self._may_hold_other_bytes(key, file, path) else key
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

    def _may_hold_other_bytes(self, key: str, file: FileKey, path: Path) -> bool:
        """Return whether `key` is listed, and its ETag does not prove that it was an upload of `file`.

        Under SSE-KMS an ETag is no MD5 digest and proves nothing, so the repair uses the alternate key.
        """
        with path.open("rb") as source:
            parts = _read_verified_parts(file, source, UPLOAD_PART_BYTES)
            digests = [hashlib.md5(part, usedforsecurity=False).digest() for part in parts]
        etag = digests[0].hex()
        if len(digests) > 1:
            etag = f"{hashlib.md5(b''.join(digests), usedforsecurity=False).hexdigest()}-{len(digests)}"
        return (listed := self._s3.get_listed_object(key)) is not None and listed.etag != etag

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
                self._s3.send_request(
                    "list_objects_v2", Prefix=f"{self._prefix}{RecordKind.DAMAGE}/", MaxKeys=1
                )
        raise UnreadableObjectError(f"the object is unreadable: attempt_count={MAX_READ_ATTEMPTS}: {cause}")

    def _read_record(self, kind: RecordKind, sequence: SequenceNumber) -> tuple[Record, float | None]:
        key = self._format_record_key(kind, sequence)
        reply = self._s3.send_request("get_object", Key=key)
        with self._open_object(key, reply) as body:
            content = body.read()
            record = (
                decode_record(content, CommittedBatch)
                if kind is RecordKind.BATCH
                else decode_manifest(content)
            )
        if (record.manifest if isinstance(record, CommittedBatch) else record).sequence != sequence:
            raise CorruptDataError(f"the record has another sequence number: key={key}")
        commit_time = reply["Metadata"].get(_COMMIT_TIME_METADATA, "")
        return record, float(commit_time) if re.fullmatch(r"[0-9]{1,11}\.[0-9]+", commit_time) else None

    def has_record(self, kind: RecordKind, sequence: SequenceNumber) -> bool | None:
        """Return whether a read finds the record, or None if the store fails to read that key."""
        try:
            return self._read_headers(self._format_record_key(kind, sequence)) is not None
        except ServiceError:
            return None

    def delete_record(self, kind: RecordKind, sequence: SequenceNumber) -> None:
        self._s3.send_request("delete_object", Key=self._format_record_key(kind, sequence))

    def list_groups(self, kind: RecordKind) -> list[Group]:
        prefix = f"{self._prefix}{kind}/"
        items = self._s3.list_items(prefix, "CommonPrefixes", "Prefix", Delimiter="/")
        matches = (_GROUP_PATTERN.fullmatch(item["Prefix"].removeprefix(prefix)) for item in items)
        return [(int(match[1], 16), int(match[2])) for match in matches if match]

    def list_records(self, kind: RecordKind, group: Group | None = None) -> SequenceSet:
        prefix = self._format_group_prefix(kind, group) if group else f"{self._prefix}{kind}/"
        items = list(self._s3.list_items(prefix, "Contents", "Key"))
        if group and kind is RecordKind.MANIFEST:
            self.write_times[group] = max((item.get("LastModified", "") for item in items), default="")
        matches = (_RECORD_PATTERN.fullmatch(item["Key"].rpartition("/")[2]) for item in items)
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
    def _is_other_file(reply: Reply, file: FileKey) -> bool:
        """An object without a digest was written by another program, so it is `file`, possibly altered."""
        return reply["Metadata"].get(_DIGEST_METADATA) not in (None, file.digest.hex())

    @contextlib.contextmanager
    def _open_object(self, key: str, reply: Reply) -> Iterator[Any]:
        """Yield the body of `reply`. Wrong content is corrupt only if it is the whole listed object."""
        with self._s3.open_body(key, reply) as body:
            try:
                yield body
            except CorruptDataError as error:
                # A compressing proxy marks the ETag as weak.
                etag = reply.get("ETag", "").removeprefix("W/").strip('"')
                # Without Content-Length, a body that a proxy has cut ends with no error.
                has_ended = not body.read(1)
                listed = self._s3.get_listed_object(key)
                if listed is None or listed.etag != etag or (has_ended and body.tell() < listed.size):
                    raise RetryableError(
                        f"{self._config.url}: the reply is not the listed object: {key=}"
                    ) from error
                raise

    def _read_headers(self, key: str) -> Reply | None:
        if reply := self._find_object(key):
            reply["Body"].close()
        return reply

    def _find_object(self, key: str) -> Reply | None:
        try:
            return self._s3.send_request("get_object", Key=key)
        except NotFoundError:
            return None
        except BadRequestError:
            if _has_dot_component(key):
                return None
            raise

    def _put_object(self, key: str, content: bytes, **parameters: object) -> None:
        self._s3.send_request(
            "put_object", Key=key, Body=content, ContentMD5=_compute_md5(content), **parameters
        )

    def _put_parts(
        self, key: str, parts: Iterator[bytes], metadata: dict[str, str], condition: dict[str, str]
    ) -> None:
        upload_id = self._s3.send_request("create_multipart_upload", Key=key, Metadata=metadata)["UploadId"]
        upload, sent_parts = {"Key": key, "UploadId": upload_id}, []
        try:
            for number, part in enumerate(parts, 1):
                reply = self._s3.send_request(
                    "upload_part", **upload, PartNumber=number, Body=part, ContentMD5=_compute_md5(part)
                )
                sent_parts.append({"PartNumber": number, "ETag": reply["ETag"]})
            self._s3.send_request(
                "complete_multipart_upload", **upload, MultipartUpload={"Parts": sent_parts}, **condition
            )
        except Exception:
            with contextlib.suppress(NotFoundError, RetryableError):
                self._s3.send_request("abort_multipart_upload", **upload)
            raise
