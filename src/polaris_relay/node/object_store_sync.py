"""Keeps a ledger's manifests and batches equal to those in its site's bucket, and lists the bucket.

One coroutine makes every request, so no listing overlaps a write of this ledger. Requests run in threads of
their own, and the ledger's state machine only exchanges values with them.

A pass over all groups takes hours. A bucket that has returned to an earlier state lacks the last manifests
that were written before that, so their groups are listed often, and any loss starts a pass without pauses.
"""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError, NotFoundError, RetryableError
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import RECORDS_PER_GROUP, Bucket, Group, Record, UnreadableObjectError

logger = logging.getLogger(__name__)

LISTING_INTERVAL_S = 2.0
"""Between listings of one group, except in the first pass and while they differ from the ledger's sets."""
GROUP_LISTING_INTERVAL_S = 60.0
RECENT_LISTING_INTERVAL_S = 10.0
_INITIAL_RECENT_GROUPS = 4
"""More than one, because the timestamps of a listing may have a resolution of a second."""
IDLE_INTERVAL_S = 0.2
RETRY_INTERVAL_S = 1.0
UNREADABLE_RETRY_INTERVAL_S = 5.0
MAX_MANIFESTS_PER_STEP = 16
MAX_BATCHES_PER_STEP = 4
_THREAD_COUNT = 4
_LISTED_KINDS = (RecordKind.BATCH, RecordKind.MANIFEST)

T = TypeVar("T")


class _Transfer(NamedTuple):
    kind: RecordKind
    sequence: SequenceNumber
    is_write: bool
    record: Record | None = None
    commit_time: float | None = None
    ends_damage: bool = False
    """The object's files have just been uploaded, so its damage marker is deleted."""


def _expand_group(group: Group) -> SequenceSet:
    start = group[1] * RECORDS_PER_GROUP
    return SequenceSet({group[0]: RangeSet.from_range(start, start + RECORDS_PER_GROUP)})


def _find_groups(sequences: SequenceSet) -> set[Group]:
    return {
        (epoch, index)
        for epoch, counters in sequences.epochs.items()
        for start, stop in counters.ranges
        for index in range(start // RECORDS_PER_GROUP, (stop - 1) // RECORDS_PER_GROUP + 1)
    }


def _plan_transfers(deferred: dict[RecordKind, SequenceSet], core: LedgerCore, now: float) -> list[_Transfer]:
    """The records in `deferred` are not read in this step."""
    batches, contents = core.batches, core.bucket
    transfers = [
        _Transfer(RecordKind.DAMAGE, sequence, True)
        for sequence in itertools.islice(contents.unmarked, MAX_MANIFESTS_PER_STEP)
    ]
    for sequence in itertools.islice(reversed(contents.uploaded), MAX_MANIFESTS_PER_STEP):
        if manifest := core.manifests.get_manifest(sequence):
            ends_damage = sequence in contents.get_records(RecordKind.DAMAGE)
            transfers.append(_Transfer(RecordKind.MANIFEST, sequence, True, manifest, None, ends_damage))
    listed_batches = contents.get_records(RecordKind.BATCH) - contents.unreadable[RecordKind.BATCH]
    unwritten_batches = batches.durable - listed_batches
    if (
        not core.context.replicas.is_active
    ):  # Any replica can be asked to verify, and so find a damaged batch.
        unwritten_batches &= contents.unreadable[RecordKind.BATCH]
    for sequence in itertools.islice(reversed(unwritten_batches), MAX_BATCHES_PER_STEP):
        if batch := batches.get_batch(sequence):
            commit_time = batches.get_commit_time(batch.manifest.object_id)
            transfers.append(_Transfer(RecordKind.BATCH, sequence, True, batch, commit_time))
    if not core.context.replicas.is_active:
        return transfers
    # A manifest waits for its batch, because a processing site would otherwise process the image again.
    absent_batches = listed_batches - batches.sequences - deferred[RecordKind.BATCH]
    absent_manifests = contents.get_records(RecordKind.MANIFEST) - core.manifests.sequences
    absent_manifests -= contents.unreadable[RecordKind.MANIFEST] | deferred[RecordKind.MANIFEST]
    for kind, absent, limit in (
        (RecordKind.BATCH, absent_batches, MAX_BATCHES_PER_STEP * batches.is_writable),
        (RecordKind.MANIFEST, absent_manifests - absent_batches, MAX_MANIFESTS_PER_STEP),
    ):
        transfers += [
            _Transfer(kind, sequence, False) for sequence in itertools.islice(reversed(absent), limit)
        ]
    return transfers


def _finish_transfer(transfer: _Transfer, core: LedgerCore, now: float) -> None:
    kind, sequence, record, contents = transfer.kind, transfer.sequence, transfer.record, core.bucket
    if transfer.is_write:
        contents.record_write(kind, sequence)
        if kind is RecordKind.MANIFEST:
            contents.uploaded = contents.uploaded.without_number(sequence)
        if transfer.ends_damage:
            contents.update_records(RecordKind.DAMAGE, EMPTY_SEQUENCES, SequenceSet.from_numbers([sequence]))
    elif isinstance(record, CommittedBatch):
        core.publisher.restore_batch(record, now, transfer.commit_time)
        if sequence not in core.batches.sequences:  # It contradicts a stored batch.
            contents.record_unreadable(kind, sequence)
    elif record is None:
        contents.record_unreadable(kind, sequence)
    else:
        core.manifests.add_manifest(record)


class ObjectStoreSync:
    def __init__(self, config: ObjectStoreConfig, driver: LedgerDriver) -> None:
        self._bucket = Bucket(config)
        self._driver = driver
        self._threads = ThreadPoolExecutor(_THREAD_COUNT, "bucket")
        self._unlisted_groups: list[Group] = []
        """The rest of the current pass, which takes the newest group first."""
        self._is_listed = False
        self._is_full_pass = True
        """Whether the current pass is the first, or follows a loss. It has no pauses."""
        self._recent_groups: set[Group] = set()
        """Those of the last manifests that had been written when `_checked_manifests` were known."""
        self._checked_manifests = EMPTY_SEQUENCES
        self._next_recent_listing_time = 0.0
        self._next_listing_time = self._next_group_listing_time = 0.0
        self._last_error: str | None = None
        self._deferred = dict.fromkeys(RecordKind, EMPTY_SEQUENCES)
        """Records that the service did not return. They are read again from `_deferral_end_time` on."""
        self._deferral_end_time = 0.0

    async def run_forever(self) -> None:
        try:
            while True:
                await asyncio.sleep(await self._run_step())
        finally:
            self._threads.shutdown(wait=False, cancel_futures=True)

    async def _run_step(self) -> float:
        """Return the delay until the next step."""
        try:
            if time.monotonic() >= self._next_listing_time:
                await self._list_next_group()
            transfers = await self._driver.call_core(partial(_plan_transfers, self._deferred))
            if not transfers and time.monotonic() >= self._deferral_end_time:
                self._deferred = dict.fromkeys(RecordKind, EMPTY_SEQUENCES)
            for outcome in await asyncio.gather(*map(self._run_transfer, transfers), return_exceptions=True):
                if outcome is not None:
                    raise outcome
        except (RetryableError, NotFoundError) as error:
            if (message := str(error)) != self._last_error:
                logger.warning("a request to the object store failed: %s", message)
            self._last_error, self._next_group_listing_time = message, 0.0
            self._driver.post_event(lambda core, now: core.bucket.record_error(message, now))
            return RETRY_INTERVAL_S
        self._last_error = None
        return 0.0 if transfers or time.monotonic() >= self._next_listing_time else IDLE_INTERVAL_S

    async def _call_bucket(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    async def _list_next_group(self) -> None:
        if self._is_listed and time.monotonic() >= self._next_recent_listing_time:
            await self._list_recent_groups()
        if not self._unlisted_groups or time.monotonic() >= self._next_group_listing_time:
            await self._list_groups()
        await self._update_records(RecordKind.DAMAGE, None)
        has_differed = False
        if self._unlisted_groups:
            # The batches of a group must be known before its manifests are restored.
            group = self._unlisted_groups[-1]
            for kind in _LISTED_KINDS:
                has_differed |= await self._update_records(kind, group)
            self._unlisted_groups = [other for other in self._unlisted_groups if other != group]
        if not self._unlisted_groups and not self._is_listed:
            write_times = self._bucket.write_times
            self._recent_groups = {
                *sorted(write_times, key=write_times.__getitem__)[-_INITIAL_RECENT_GROUPS:]
            }
            self._checked_manifests, self._is_listed = await self._get_known(RecordKind.MANIFEST), True
        self._is_full_pass &= bool(self._unlisted_groups)
        is_listed = self._is_listed
        await self._driver.call_core(lambda core, now: core.bucket.record_listing(now, is_complete=is_listed))
        is_hurried = self._is_full_pass or has_differed
        self._next_listing_time = 0.0 if is_hurried else time.monotonic() + LISTING_INTERVAL_S

    async def _list_recent_groups(self) -> None:
        """The earlier groups are listed once more, because the later writes may have followed the loss."""
        known = await self._get_known(RecordKind.MANIFEST)
        written_groups = _find_groups(known - self._checked_manifests)
        # A backlog is uploaded newest first, so the newest images need not be the last writes.
        newest_groups = _find_groups(SequenceSet.from_numbers(itertools.islice(reversed(known), 1)))
        for group in sorted(self._recent_groups | written_groups | newest_groups):
            await self._update_records(RecordKind.MANIFEST, group)
        recent = join_sequences(map(_expand_group, self._recent_groups | written_groups))
        listed = known & recent & await self._get_known(RecordKind.MANIFEST)
        await self._confirm_listing(RecordKind.MANIFEST, listed, is_listed=True)
        self._recent_groups, self._checked_manifests = written_groups or self._recent_groups, known
        self._next_recent_listing_time = time.monotonic() + RECENT_LISTING_INTERVAL_S

    async def _list_groups(self) -> None:
        """Remove the groups that the bucket lacks, and start the next pass if the last has ended."""
        all_groups = set()
        for kind in _LISTED_KINDS:
            known = await self._get_known(kind)
            groups = await self._call_bucket(self._bucket.list_groups, kind)
            all_groups.update(groups)
            present = await self._call_bucket(join_sequences, map(_expand_group, groups))
            await self._apply_difference(kind, EMPTY_SEQUENCES, known - present)
        self._unlisted_groups = self._unlisted_groups or sorted(all_groups)
        self._next_group_listing_time = time.monotonic() + GROUP_LISTING_INTERVAL_S

    async def _get_known(self, kind: RecordKind) -> SequenceSet:
        return await self._driver.call_core(lambda core, now: core.bucket.get_records(kind))

    async def _update_records(self, kind: RecordKind, group: Group | None) -> bool:
        """Replace what is known of `group`, or of all, by its listing. Returns whether they differed."""
        known = await self._get_known(kind)
        listed = await self._call_bucket(self._bucket.list_records, kind, group)
        if group is not None:
            known, listed = known & _expand_group(group), listed & _expand_group(group)
        await self._apply_difference(kind, listed - known, known - listed)
        return known != listed

    async def _apply_difference(self, kind: RecordKind, added: SequenceSet, absent: SequenceSet) -> None:
        if not added and not absent:
            return
        await self._confirm_listing(kind, absent, is_listed=False)
        if kind is RecordKind.DAMAGE:
            await self._confirm_listing(kind, added, is_listed=True)
        await self._driver.call_core(lambda core, now: core.bucket.update_records(kind, added, absent))
        if absent and kind is RecordKind.MANIFEST and not self._is_full_pass:
            self._is_full_pass = True
            self._unlisted_groups = sorted(
                {*self._unlisted_groups, *_find_groups(await self._get_known(kind))}
            )

    async def _confirm_listing(self, kind: RecordKind, sequences: SequenceSet, *, is_listed: bool) -> None:
        """A proxy may have cached the listing. Raises RetryableError if a read of the last record differs."""
        for sequence in itertools.islice(reversed(sequences), 1):
            if await self._call_bucket(self._bucket.has_record, kind, sequence) is (not is_listed):
                raise RetryableError(f"a read contradicts the listing: {kind=!s} {sequence=!s} {is_listed=}")

    async def _run_transfer(self, transfer: _Transfer) -> None:
        bucket, kind, sequence = self._bucket, transfer.kind, transfer.sequence
        if transfer.is_write:
            await self._call_bucket(
                bucket.write_record, kind, sequence, transfer.record, transfer.commit_time
            )
            if transfer.ends_damage:
                await self._call_bucket(bucket.delete_record, RecordKind.DAMAGE, sequence)
        else:
            try:
                record, commit_time = await self._call_bucket(bucket.read_record, kind, sequence)
                transfer = transfer._replace(record=record, commit_time=commit_time)
            except UnreadableObjectError as error:
                self._deferred[kind] = self._deferred[kind].with_number(sequence)
                self._deferral_end_time = time.monotonic() + UNREADABLE_RETRY_INTERVAL_S
                raise RetryableError(
                    f"cannot restore a record yet: {kind=!s} {sequence=!s}: {error}"
                ) from error
            except (NotFoundError, CorruptDataError) as error:
                logger.error("cannot restore a record: kind=%s sequence=%s: %s", kind, sequence, error)
        await self._driver.call_core(partial(_finish_transfer, transfer))
