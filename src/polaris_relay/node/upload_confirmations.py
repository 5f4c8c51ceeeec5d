"""Delays the reply to `PUT /v1/files` until a summit ledger has recorded the file for its submission.

An HTTP client next waits for a milestone of the ID, and compares no digest. This reply is therefore where it
learns that another camera has won the ID, or that its ticket has expired.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.ingest_messages import UploadConfirmation, UploadQuery, UploadReport
from polaris_relay.protocol.network import Message, Priority

_REQUEST_INTERVAL_S = 0.1
"""Also the time for which a silent ledger delays an upload that another has confirmed."""


@dataclass
class _Request:
    replies: dict[str, UploadConfirmation] = field(default_factory=dict)
    has_all_replies: asyncio.Event = field(default_factory=asyncio.Event)


class UploadConfirmations:
    def __init__(
        self, config: ClusterConfig, site: str, send: Callable[[str, Message, Priority], None]
    ) -> None:
        self._ledgers = config.list_ledgers(site)
        self._timeout_s = config.settings.link_timeout_s
        self._send = send
        self._requests: dict[bytes, _Request] = {}
        self._outdated_ledgers: set[str] = set()
        """Ledgers from before release 0.6, which confirm nothing."""

    def handle_message(self, ledger: str, message: Message) -> None:
        match message:
            case UploadQuery(confirms_uploads=True):
                self._outdated_ledgers.discard(ledger)
            case UploadQuery(missing_names=()):
                self._outdated_ledgers.add(ledger)
            case UploadConfirmation() if request := self._requests.get(message.request_id):
                request.replies[ledger] = message
                if len(request.replies) == len(self._ledgers):
                    request.has_all_replies.set()

    async def confirm_upload(
        self, submission_id: bytes, file: FileKey, *, needs_majority: bool = False
    ) -> None:
        """Return once a ledger, or with `needs_majority` most ledgers, have recorded the durable `file`.

        Raises ConflictError or RetryableError.
        """
        required_count = len(self._ledgers) // 2 + 1 if needs_majority else 1
        request_id, end_time = secrets.token_bytes(16), time.monotonic() + self._timeout_s
        report = UploadReport(file.object_key, {submission_id: [file]}, False, request_id=request_id)
        request = self._requests[request_id] = _Request()
        try:
            while not request.has_all_replies.is_set() and time.monotonic() < end_time:
                for ledger in set(self._ledgers) - request.replies.keys():
                    self._send(ledger, report, Priority.CONTROL)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(request.has_all_replies.wait(), _REQUEST_INTERVAL_S)
                replies = request.replies.values()
                recorded = {ledger: reply for ledger, reply in request.replies.items() if reply.is_recorded}
                if any(reply.is_conflict for reply in replies):
                    raise ConflictError(
                        f"{file.object_key} already has a file {file.name!r} with other bytes"
                    )
                if any(reply.is_contested for reply in replies):
                    await asyncio.sleep(_REQUEST_INTERVAL_S)
                    request = self._requests[request_id] = _Request()
                elif recorded or (self._outdated_ledgers and not replies):
                    if not recorded or len(recorded.keys() | self._outdated_ledgers) >= required_count:
                        return
                    if len(replies) > len(recorded):  # The others may get the submission from a sibling.
                        request = self._requests[request_id] = _Request(recorded)
                        await asyncio.sleep(_REQUEST_INTERVAL_S)
        finally:
            del self._requests[request_id]
        subject = "no majority of the summit ledgers" if required_count > 1 else "no summit ledger"
        raise RetryableError(f"{subject} has recorded {file} for this ticket: repeat the declaration")
