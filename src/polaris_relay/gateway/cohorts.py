"""The sets of streams that share work. gateway.stream_groups has their invariants.

A *cohort* has the streams with one cursor and one BatchSelection, which need the same batches. A
*group* has those of them that need the same bytes. A group spans tokens, so whatever a token may not see must
be part of its AlertSelector's `key` or `batch_selection`.
"""

import asyncio
import math
import time
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING, Protocol

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.encoding import EncodedBatch, StreamFormat
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.rounds import Chunk, Round
from polaris_relay.gateway.scheduler import Account
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.model.sequence import SequenceNumber

if TYPE_CHECKING:
    from polaris_relay.gateway.group_replay import ReplayJob


class Member(Protocol):
    group: "StreamGroup | None"
    cursor: InternedCursor
    urgent_account: Account
    bulk_account: Account

    def write_chunks(
        self, current_round: Round, payloads: list[bytes], chunks: list[Chunk], selector: AlertSelector
    ) -> int:
        """Return the number of batches that are complete. A member that cannot go on leaves its group.

        `selector` has produced `payloads`.
        """

    def report_delay(self, delay_s: float) -> None: ...

    def leave_group(self) -> None:
        """Call `StreamGroups.remove_member`, and resume the stream's own task."""


class StreamGroup:
    def __init__(
        self, stream_format: StreamFormat, selector: AlertSelector, frame_chunk: Callable[[bytes], bytes]
    ) -> None:
        self.key = stream_format, selector.digest, frame_chunk
        self.stream_format = stream_format
        self.selector = selector
        self.frame_chunk = frame_chunk
        self.members: dict[Member, None] = {}
        self.join_time = time.monotonic()
        self.cohort: Cohort | None = None
        self.task: asyncio.Task[None] | None = None
        """Waits for the scheduler to finish the group's encoding."""
        self.replay_job: ReplayJob | None = None
        self.replay_owner: Hashable = None
        """Only groups with equal values share a job. It is None, a token's account or a selector's digest."""
        self.replay_time = 0.0
        """Before this time no replay starts, so that small batches that arrive late accumulate too."""

    def create_sibling(self) -> "StreamGroup":
        """Return an equal group without members."""
        sibling = StreamGroup(self.stream_format, self.selector, self.frame_chunk)
        sibling.replay_owner = self.replay_owner
        return sibling

    def move_member(self, member: Member, destination: "StreamGroup") -> None:
        member.group, destination.members[member] = destination, self.members.pop(member)

    def release_members(self) -> None:
        for member in list(self.members):
            member.leave_group()

    def find_payer(self, now: float) -> Account | None:
        """Return the account of a member that is within its budget."""
        for member in self.members:
            if not member.urgent_account.budget.get_delay_s(now):
                return member.urgent_account
        return None


class Cohort:
    def __init__(self, cursor: InternedCursor, batch_selection: BatchSelection) -> None:
        self.cursor = cursor
        self.batch_selection = batch_selection
        self.groups: dict[Hashable, StreamGroup] = {}
        self.due_time = -math.inf
        """Before this time, small batches wait. It is infinite until a round has left no backlog."""
        self.loaded_batches: dict[SequenceNumber, EncodedBatch] = {}
        """For the next round. The worker's cache may drop them while further ones are loaded."""
        self.is_loading = False
        self.is_lagging = False
        """Whether it yields to the current cohorts."""
        self.is_queued = False
