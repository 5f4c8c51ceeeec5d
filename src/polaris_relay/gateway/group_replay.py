"""Sends a group the batches that are past their deadline. See journal/decisions/stream-groups.md.

Invariants:
- All of it is bulk work in the scheduler, and the group stays in its cohort meanwhile. A fresh batch
  therefore never waits for a replay.
- One step writes to some of the members and moves them to a new group, so a group always has one cursor.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial
from typing import TYPE_CHECKING

from polaris_relay.gateway.cohorts import StreamGroup
from polaris_relay.gateway.round_plans import RoundPlan, load_plan
from polaris_relay.gateway.rounds import Round
from polaris_relay.gateway.scheduler import Account, Computation
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway_api.stream import GROUP_INTERVAL_S
from polaris_relay.model.sequence import SequenceSet

if TYPE_CHECKING:
    from polaris_relay.gateway.stream_groups import StreamGroups
    from polaris_relay.gateway.worker_state import WorkerState

_WRITE_STEP_S = 0.005
_SLOT_REQUEST_INTERVAL_S = 0.5
"""After each such wait for a bulk slot, a group also requests the slot of one more member's token."""


class GroupReplay:
    def __init__(self, worker: "WorkerState", groups: "StreamGroups") -> None:
        self._worker = worker
        self._groups = groups

    def start_replay(self, group: StreamGroup) -> None:
        if group.replay_task is None:
            group.replay_task = asyncio.create_task(self._run_replay(group))

    async def _run_replay(self, group: StreamGroup) -> None:
        """Send one round. While the group is in a fresh round this gives up, and its return restarts it."""
        try:
            await asyncio.sleep(group.replay_time - time.monotonic())
            await self._send_round(group)
        except Exception:  # Each member repeats the work, and reports its own error.
            group.release_members()
        group.replay_task, cohort = None, group.cohort
        if cohort and not cohort.is_loading and self._worker.cursors.get_backlog(cohort.cursor).is_replay:
            self.start_replay(group)

    def _get_pending(self, group: StreamGroup) -> SequenceSet:
        return self._worker.cursors.get_pending(next(iter(group.members)).cursor) - self._worker.state.fresh

    @contextlib.asynccontextmanager
    async def _acquire_any_slot(self, group: StreamGroup) -> AsyncIterator[Account]:
        """Hold the first bulk slot that a member's account grants, and yield that account."""
        if group.selector.needs_history:
            async with self._worker.histories.bulk_slots:
                yield next(iter(group.members)).bulk_account
            return
        granted: asyncio.Future[Account] = asyncio.get_running_loop().create_future()
        tasks: dict[Account, asyncio.Task[None]] = {}
        sequence = next(iter(self._get_pending(group)), None)

        async def hold_slot(account: Account) -> None:
            async with account.acquire_bulk_slot(sequence):
                if not granted.done():
                    granted.set_result(account)
                    await asyncio.Event().wait()

        try:
            while not granted.done():
                accounts = [item.bulk_account for item in group.members if item.bulk_account not in tasks]
                if account := min(accounts, key=lambda item: item.waiting_count, default=None):
                    tasks[account] = asyncio.create_task(hold_slot(account))
                await asyncio.wait([granted], timeout=_SLOT_REQUEST_INTERVAL_S)
            for account in tasks.keys() - {granted.result()}:
                tasks.pop(account).cancel()
            yield granted.result()
        finally:
            while tasks:
                tasks.popitem()[1].cancel()

    async def _send_round(self, group: StreamGroup) -> None:
        worker, encoder = self._worker, self._worker.payloads
        async with self._acquire_any_slot(group) as account:
            cursor, selection = next(iter(group.members)).cursor.value, group.selector.batch_selection
            planning = worker.planner.plan_round(self._get_pending(group), cursor, selection)
            plan = await load_plan(planning, worker.get_batch)
            selector = await worker.histories.bind_selector(group.selector, plan.batches.batches)
            inputs = plan.batches, group.stream_format, selector
            computation = encoder.share_computation(Computation(encoder.encode_payloads(*inputs)), *inputs)
            payloads = await account.run_computation(computation)
        while await account.run_call(partial(self._write_members, group, plan, payloads, selector)):
            pass

    def _write_members(
        self, group: StreamGroup, plan: RoundPlan, payloads: list[bytes], selector: AlertSelector
    ) -> bool:
        """Return whether members remain that can be written to."""
        worker, cohort, now = self._worker, group.cohort, time.monotonic()
        if cohort is None or cohort.is_loading or not group.members or not plan.covered:
            return False
        if plan.covered_set - worker.cursors.get_pending(cohort.cursor) or now > plan.expiry_time:
            return False  # A batch was fresh at the selection.
        current_round = Round(worker, cohort.cursor, plan, is_replay=True)
        chunks = current_round.create_chunks(payloads, group.stream_format, group.frame_chunk)
        advanced = group.create_sibling()
        if not worker.cursors.get_backlog(current_round.end_cursor).is_replay:
            advanced.replay_time = now + GROUP_INTERVAL_S
        for member in list(group.members):
            group.move_member(member, advanced)
            if chunks:
                batch_count = member.write_chunks(current_round, payloads, chunks, selector)
                current_round.count_deliveries(payloads[:batch_count], 1)
            else:
                member.cursor = current_round.end_cursor
            if time.monotonic() > now + _WRITE_STEP_S:
                break
        self._groups.discard_if_empty(group)
        self._groups.add_group(advanced, current_round.end_cursor, cohort.due_time)
        return bool(group.members)
