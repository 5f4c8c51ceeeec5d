"""Compares each reply that claims a copy with the disks."""

import asyncio
import contextlib
import math
import random
import time
from functools import partial
from typing import Literal

from msgspec.structs import replace

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import CopyState
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.evictions import EvictionLog
from polaris_relay.testbed.audit.record import AuditRecord, CopyReport
from polaris_relay.testbed.audit.snapshots import Snapshot, open_snapshot, read_surviving_file
from polaris_relay.testbed.audit.workload import Disturbance
from polaris_relay.testbed.scenario.record import RunClock

_STATUS_INTERVAL_S = 0.2


class ClaimRecorder:
    def __init__(
        self,
        operator: AsyncOperatorClient,
        eviction_logs: dict[str, list[EvictionLog]],
        inspector: CopyInspector,
        record: AuditRecord,
        clock: RunClock,
    ) -> None:
        self._operator = operator
        self._eviction_logs = eviction_logs
        self._inspector = inspector
        self._record = record
        self._clock = clock

    async def record_claim(self, key: ObjectKey, claim: Literal["ingested", "saved"]) -> None:
        """Record that the summit has just told the camera `claim`."""
        time_s, image = self._clock.elapsed_s, self._record.run.images[key.object_id]
        image.held_s = image.held_s or time_s
        image.saved_s = time_s if claim == "saved" else None
        holders = await self._list_holders(key, self._record.run.sites, -math.inf)
        self._record.copy_reports.append(CopyReport(claim, key.object_id, "summit", time_s, holders))

    async def poll_statuses(self, site: str) -> None:
        """Until cancelled, ask `site` whether it holds a random image, with a preference for new ones."""
        while True:
            await asyncio.sleep(_STATUS_INTERVAL_S)
            if not (image_ids := list(self._record.run.images)[random.choice((0, -5, -30)) :]):
                continue
            image = self._record.run.images[random.choice(image_ids)]
            plan = self._record.submissions[image.image_id].plan
            # Until one of two cameras has won, the audit does not know which bytes to expect.
            if image.saved_s or plan.disturbance is not Disturbance.SECOND_CAMERA:
                with contextlib.suppress(NotFoundError, RetryableError):
                    await self._query_status(site, plan.key)

    async def _query_status(self, site: str, key: ObjectKey) -> None:
        """A "held" reply is true if the object is intact, or was until an eviction after the request."""
        directories, logs = self._inspector.list_directories(site, key), self._eviction_logs[site]
        with contextlib.ExitStack() as stack:
            # The deletion can start before the reply arrives, and the last file can arrive after the request.
            snapshots = [stack.enter_context(open_snapshot(directories))]
            request_time, request_offsets = time.time(), [log.get_end_offset() for log in logs]
            # A ledger needs up to `link_timeout_s` to notice that a relay is dead.
            since = time.monotonic() - self._operator.config.settings.link_timeout_s
            status = await self._operator.get_object_status(site, key)
            if status.summary.copies[site] is not CopyState.HELD:
                return
            time_s = self._clock.elapsed_s
            snapshots.append(stack.enter_context(open_snapshot(directories)))
            holders = await self._list_holders(key, [site], since)
            report = CopyReport("held", key.object_id, site, time_s, holders)
            eviction_times = (
                log.find_eviction_time(key, offset, request_time)
                for log, offset in zip(logs, request_offsets, strict=True)
            )
            eviction_time = None if report.holders else min(filter(None, eviction_times), default=None)
            if eviction_time and await asyncio.to_thread(
                self._was_held_until, site, key, since, snapshots, eviction_time
            ):
                report = replace(report, holders=[site], is_evicted_after_request=True)
            self._record.copy_reports.append(report)

    def _was_held_until(
        self, site: str, key: ObjectKey, since: float, snapshots: list[Snapshot], eviction_time: float
    ) -> bool:
        readers = (partial(read_surviving_file, snapshot, eviction_time) for snapshot in snapshots)
        return any(self._inspector.has_object(site, key, since, read_copy) for read_copy in readers)

    async def _list_holders(self, key: ObjectKey, sites: list[str], since: float) -> list[str]:
        return await asyncio.to_thread(
            lambda: [site for site in sites if self._inspector.has_object(site, key, since)]
        )
