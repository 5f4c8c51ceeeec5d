"""Compares each reply that claims a copy with the disks."""

import asyncio
import contextlib
import random
import time
from functools import partial
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import CopyState
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.testbed.audit.copies import CopyInspector, read_file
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

    async def record_claim(
        self, key: ObjectKey, claim: Literal["ingested", "saved"], originals: list[Path] | None = None
    ) -> None:
        """Record that the summit has just told the camera `claim`. One of two cameras passes its files."""
        time_s, image = self._clock.elapsed_s, self._record.run.images[key.object_id]
        image.held_s = image.held_s or time_s
        image.saved_s = time_s if claim == "saved" else None
        plan = self._record.submissions[key.object_id].plan
        # A site notices a loss within one timeout, and the summit within another. A paused client reads late.
        max_age_s = 2 * self._operator.config.settings.link_timeout_s
        max_age_s += plan.delay_s if plan.disturbance is Disturbance.STALL else 0
        holders = await self._list_holders(
            key, self._record.run.sites, time.monotonic() - max_age_s, originals
        )
        self._record.copy_reports.append(CopyReport(claim, key.object_id, "summit", time_s, holders))

    async def poll_statuses(self, site: str) -> None:
        """Until cancelled, ask `site` whether it holds a random image, with a preference for new ones."""
        while True:
            await asyncio.sleep(_STATUS_INTERVAL_S)
            if not (image_ids := list(self._record.run.images)[random.choice((0, -5, -30)) :]):
                continue
            with contextlib.suppress(NotFoundError, RetryableError):
                await self._query_status(site, self._record.submissions[random.choice(image_ids)].plan.key)

    async def _query_status(self, site: str, key: ObjectKey) -> None:
        """A "held" reply is true if the object is intact, or was until an eviction after the request.

        For a contested image, that is the exposure whose digests the reply names.
        """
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
            originals: list[Path] | None = self._inspector.originals[key]
            if exposures := self._inspector.contested_exposures.get(key):
                files = [entry.file for manifest in status.manifests for entry in manifest.entries]
                index = await asyncio.to_thread(self._inspector.find_exposure_index, key, files)
                originals = None if index is None else exposures[index]
            holders = await self._list_holders(key, [site], since, originals) if originals else []
            report = CopyReport("held", key.object_id, site, time_s, holders)
            eviction_times = (
                log.find_eviction_time(key, offset, request_time)
                for log, offset in zip(logs, request_offsets, strict=True)
            )
            eviction_time = None if report.holders else min(filter(None, eviction_times), default=None)
            if (
                originals
                and eviction_time
                and await asyncio.to_thread(
                    self._was_held_until, site, key, since, snapshots, eviction_time, originals
                )
            ):
                report = replace(report, holders=[site], is_evicted_after_request=True)
            self._record.copy_reports.append(report)

    def _was_held_until(
        self,
        site: str,
        key: ObjectKey,
        since: float,
        snapshots: list[Snapshot],
        eviction_time: float,
        originals: list[Path],
    ) -> bool:
        readers = (partial(read_surviving_file, snapshot, eviction_time) for snapshot in snapshots)
        return any(
            self._inspector.has_object(site, key, since, read_copy, originals) for read_copy in readers
        )

    async def _list_holders(
        self, key: ObjectKey, sites: list[str], since: float, originals: list[Path] | None
    ) -> list[str]:
        return await asyncio.to_thread(
            lambda: [
                site for site in sites if self._inspector.has_object(site, key, since, read_file, originals)
            ]
        )
