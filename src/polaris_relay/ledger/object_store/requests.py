"""Has the relays upload the files of an object, or read them back from the bucket."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.protocol.object_store_messages import (
    BucketReply,
    BucketRequest,
    RecordKind,
    format_bucket_id,
)

REQUEST_INTERVAL_S = 2.0

BucketCallback = Callable[[BucketReply, float], None]


@dataclass(eq=False)
class _Job:
    manifest: Manifest
    pending: dict[str, BucketRequest]
    """By relay."""
    callback: BucketCallback
    replies: list[BucketReply] = field(default_factory=list)
    send_time: float = 0.0


def _merge_replies(replies: list[BucketReply]) -> BucketReply:
    return BucketReply(
        0,
        sorted(name for reply in replies for name in reply.missing_names),
        sorted(name for reply in replies for name in reply.corrupt_names),
        [kind for reply in replies for kind in reply.damaged_records],
        next((reply.error for reply in replies if reply.error), None),
    )


class BucketRequestTracker:
    """Each callback runs once, with the merged replies, after their findings have reached `contents`."""

    def __init__(self, context: LedgerContext, holdings: SiteHoldings, contents: BucketContents) -> None:
        self._context = context
        self._holdings = holdings
        self._contents = contents
        self._jobs: list[_Job] = []

    def start_upload(
        self, manifest: Manifest, shares: dict[str, list[int]], callback: BucketCallback
    ) -> None:
        """Upload each file of `shares` from one of the relays that hold it."""
        holders = {relay: set(indexes) for relay, indexes in shares.items()}
        requests: dict[str, BucketRequest] = {}
        for index, entry in enumerate(manifest.entries):
            if not (relays := [relay for relay, indexes in holders.items() if index in indexes]):
                continue
            request = BucketRequest(self._context.rng.getrandbits(63), True, [])
            requests.setdefault(relays[index % len(relays)], request).files.append(entry.file)
        self._jobs.append(_Job(manifest, requests, callback))

    def start_check(self, manifest: Manifest, entries: Sequence[FileEntry], callback: BucketCallback) -> None:
        """Read back `entries`, the manifest and the batch, which may be newer than this ledger's listing."""
        context, sequence = self._context, manifest.sequence
        kinds = (RecordKind.MANIFEST, RecordKind.BATCH)
        records = [(kind, sequence, sequence in self._contents.get_records(kind)) for kind in kinds]
        relays = list(self._holdings.reports) or context.placement.list_relays(context.site)
        requests = {
            relay: BucketRequest(
                context.rng.getrandbits(63),
                False,
                [entry.file for entry in entries[index :: len(relays)]],
                [] if index else records,
            )
            for index, relay in enumerate(relays)
        }
        self._jobs.append(_Job(manifest, requests, callback))

    def handle_reply(self, relay: str, reply: BucketReply) -> None:
        object_store = self._context.config.sites[self._context.site].object_store
        if not reply.error and reply.bucket_id != format_bucket_id(object_store):
            error = f"{relay}: its object_store table has another bucket, prefix or endpoint_url"
            reply = BucketReply(reply.request_id, error=error)
        for job in self._jobs:
            if relay in job.pending and job.pending[relay].request_id == reply.request_id:
                del job.pending[relay]
                job.replies.append(reply)

    def advance_jobs(self, now: float) -> None:
        for job in list(self._jobs):
            error = None if self._contents.is_reachable else self._contents.error
            if absent_relays := job.pending.keys() - self._holdings.reports.keys():
                error = f"{min(absent_relays)} is not answering"
            if error or not job.pending:
                self._jobs.remove(job)
                self._finish_job(job, _merge_replies([*job.replies, BucketReply(0, error=error)]), now)
            elif now >= job.send_time:
                job.send_time = now + scale_retry_interval(REQUEST_INTERVAL_S, len(job.manifest.entries))
                for relay, request in job.pending.items():
                    self._context.outbox.send(relay, request)

    def _finish_job(self, job: _Job, reply: BucketReply, now: float) -> None:
        if reply.missing_names or reply.corrupt_names:
            self._contents.record_damage(job.manifest.sequence)
        for kind in reply.damaged_records:
            self._contents.record_unreadable(kind, job.manifest.sequence)
        if error := _merge_replies(job.replies).error:
            self._contents.record_error(error, now)
        job.callback(reply, now)
