"""Blocking requests to one S3 bucket, and the meaning of their failures.

Invariant: only the store's own answer about a key raises NotFoundError or ServiceError. Any other failure,
such as a proxy's page, throttling, refused credentials or a malformed reply, is a plain RetryableError.
"""

import contextlib
import threading
from collections.abc import Iterator
from typing import Any, NamedTuple
from urllib.parse import unquote_plus

import botocore.config
import botocore.session
from botocore.exceptions import BotoCoreError, ClientError, NoCredentialsError, ReadTimeoutError
from botocore.handlers import validate_bucket_name
from botocore.parsers import ResponseParserError
from urllib3.exceptions import HTTPError

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.errors import NotFoundError, RetryableError

TIMEOUT_S = 10.0
_MAX_CONNECTIONS = 32
_NEIGHBOR_COUNT = 3
_REQUIRED_FIELDS = {
    "list_objects_v2": "IsTruncated",
    "put_object": "ETag",
    "create_multipart_upload": "UploadId",
    "upload_part": "ETag",
    "complete_multipart_upload": "Key",
}
"""By operation. botocore accepts any empty or well-formed page with the status 200 as a reply."""

Reply = dict[str, Any]


class ListedObject(NamedTuple):
    etag: str
    size: int


class ServiceError(RetryableError):
    """The store itself has failed to return an object. MinIO answers so for one that has rotted."""


class BadRequestError(RetryableError):
    """The reply has the status 400."""


class KeyExistsError(RetryableError):
    """A conditional write found its key taken."""


class _SlowDownError(RetryableError):
    """The store is throttling requests, or, like older releases of MinIO, has a rotted object."""


_ERRORS_BY_CODE = {
    "SlowDown": _SlowDownError,
    "NoSuchKey": NotFoundError,
    "InternalError": ServiceError,
    "SlowDownRead": ServiceError,
    "PreconditionFailed": KeyExistsError,
}
"""The code is in the reply's XML body. A reply to HEAD has no body, so no request uses that method."""


class S3Client:
    """Thread-safe."""

    def __init__(self, config: ObjectStoreConfig) -> None:
        self._config = config
        self._client: Any = None
        self._mutex = threading.Lock()

    def send_request(self, operation: str, **parameters: object) -> Reply:
        try:
            return self._send_request(operation, **parameters)
        except _SlowDownError as error:
            if operation == "get_object" and self._answers_for_neighbors(str(parameters["Key"])):
                raise ServiceError(str(error)) from error
            raise

    def _answers_for_neighbors(self, key: str) -> bool:
        """Throttling applies to a prefix, so it also fails the reads of keys that start with `key`."""
        try:
            for index in range(_NEIGHBOR_COUNT):
                with contextlib.suppress(NotFoundError):
                    self._send_request("get_object", Key=f"{key}.probe-{index}")["Body"].close()
        except RetryableError:
            return False
        return True

    def _send_request(self, operation: str, **parameters: object) -> Reply:
        url = self._config.url
        try:
            reply: Reply = getattr(self._get_client(), operation)(Bucket=self._config.bucket, **parameters)
        except ClientError as error:
            status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode")
            if status in (400, 401, 403):
                self._client = None  # Only a new client searches the credential chain again.
            default_type = BadRequestError if status == 400 else RetryableError
            error_type = _ERRORS_BY_CODE.get(error.response.get("Error", {}).get("Code"), default_type)
            raise error_type(f"{url}: {error}") from error
        except (BotoCoreError, HTTPError, ResponseParserError, ValueError) as error:
            if isinstance(error, NoCredentialsError):
                self._client = None
            raise RetryableError(f"{url}: {error}") from error
        if (field := _REQUIRED_FIELDS.get(operation)) and field not in reply:
            raise RetryableError(f"{url}: the reply is not from S3: {operation} has no {field}")
        # Ceph echoes the prefix without the URL encoding that it announces, and botocore decodes it anyway.
        prefix = str(parameters.get("Prefix"))
        if reply.get("Prefix") not in (None, "", prefix, unquote_plus(prefix)):
            raise RetryableError(f"{url}: expected a listing of {prefix}, not {reply['Prefix']}")
        # These are names of HTTP headers. A server or a proxy may change their case, and botocore keeps it.
        reply["Metadata"] = {name.lower(): value for name, value in reply.get("Metadata", {}).items()}
        return reply

    @contextlib.contextmanager
    def open_body(self, key: str, reply: Reply) -> Iterator[Any]:
        """Yield the stream of `reply` to `get_object`, and convert the error of a stream that breaks.

        MinIO ends a stream at a rotted block, and a proxy or a link can end one anywhere. Only in the first
        case does a request for the next byte break too, and raise ServiceError.
        """
        with contextlib.closing(reply["Body"]) as body:
            try:
                yield body
            except (BotoCoreError, HTTPError) as error:
                offset, message = body.tell(), f"{self._config.url}: key={key}: {error}"
                probe = self.send_request("get_object", Key=key, Range=f"bytes={offset}-{offset}")
                raise (ServiceError if _ends_early(probe["Body"]) else RetryableError)(message) from error

    def get_listed_object(self, key: str) -> ListedObject | None:
        """Return None if the bucket does not list `key`."""
        listing = self.send_request("list_objects_v2", Prefix=key, MaxKeys=1).get("Contents", ())
        item = next((item for item in listing if item.get("Key") == key), None)
        return ListedObject(item.get("ETag", "").strip('"'), item.get("Size", 0)) if item else None

    def list_items(self, prefix: str, section: str, field: str, **parameters: str) -> Iterator[Reply]:
        """Yield each item in `section` of the listing, over all its pages. `field` has the item's name."""
        while True:
            reply = self.send_request("list_objects_v2", Prefix=prefix, **parameters)
            items = reply.get(section, ())
            token = reply.get("NextContinuationToken")
            has_next_page = token and token != parameters.get("ContinuationToken")
            has_valid_names = all(item.get(field, "").startswith(prefix) for item in items)
            if not has_valid_names or (reply["IsTruncated"] and not has_next_page):
                raise RetryableError(
                    f"{self._config.url}: the listing of {prefix} has an invalid {field} or page token"
                )
            yield from items
            if not (token and reply["IsTruncated"]):
                return
            parameters["ContinuationToken"] = token

    def _get_client(self) -> Any:
        """The first call can block on the credential chain, so no constructor makes it."""
        config = self._config
        with self._mutex:
            if (client := self._client) is None:
                session = botocore.session.Session(profile=config.profile)
                # Timestamps are only compared, and parsing them takes two thirds of a listing's time.
                session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)
                # The configuration validates the name, and permits Ceph's TENANT:BUCKET.
                session.unregister("before-parameter-build.s3", validate_bucket_name)
                options = botocore.config.Config(
                    connect_timeout=TIMEOUT_S,
                    read_timeout=TIMEOUT_S,
                    retries={"mode": "standard", "total_max_attempts": 2},
                    max_pool_connections=_MAX_CONNECTIONS,
                    request_checksum_calculation="when_required",
                    response_checksum_validation="when_required",
                )
                client = self._client = session.create_client(
                    "s3", region_name=config.region, endpoint_url=config.endpoint_url, config=options
                )
                client.meta.events.register("before-send.s3", _forbid_cached_reply)
            return client


def _forbid_cached_reply(request: Any, **details: object) -> None:
    """See RFC 9111, section 5.2.1.4. A proxy may change the header, so it is not signed."""
    if request.method == "GET":
        request.headers["Cache-Control"] = "no-cache"


def _ends_early(body: Any) -> bool:
    """Return whether the peer closes the stream `body` before its first byte. A timeout shows nothing."""
    with contextlib.closing(body):
        try:
            body.read(1)
        except (BotoCoreError, HTTPError) as error:
            return not isinstance(error, ReadTimeoutError)
    return False
