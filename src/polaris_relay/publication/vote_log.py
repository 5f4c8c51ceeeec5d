"""Decides whether a summit ledger may vote with one partner while it has not read the other's votes.

Quorums with different partners overlap only at the summit, whose data directory or whole host may have
returned to a snapshot. The token covers both cases, and the log covers an ID that has had a second token
after the loss of only the data directory. See docs/commit.md.

Invariants:
- The ledger votes with one partner only if it is synchronized with the other, or if the log is complete for
  the other and either an operator has attested the disks or the image is fresh: its token names this
  process, and the log lacked the ID when this process started.
- If an operator has attested that the IDs are new, a fresh image needs no complete log. That equals a log
  which has returned to a snapshot, and an ID that has no second token.
- The log has the ID before the ledger promises or accepts. No entry is deleted.
- Each process adds the IDs of its registers and decisions whenever it becomes synchronized with a partner.
  Only then does the log become complete for that partner.
- The log counts as incomplete, and is not rebuilt, until its file has been read.
- Once the rebuild is done for both partners, no answer depends on the old entries, and they leave the memory.
"""

from collections.abc import Collection, Iterable, Mapping

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.partner import Partner
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.peers import get_proposing_site
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

_MAX_RECENT_IDS = 8192
_REBUILD_PAGE_SIZE = 256
"""Limits how long each step of a rebuild delays the ledger's other work."""


def _format_entry(partner: Partner, image_id: str) -> str:
    """The prefix is part of the stored format. An entry with either prefix counts as the ID."""
    return f"{partner}/{image_id}"


def _format_completion_marker(partner: Partner) -> str:
    return f"complete/{partner}"


def format_vote_wait(reader: str, site: str, cause: str, *, is_attestable: bool, is_new: bool = False) -> str:
    """`is_new` means that the image would be fresh if the log were complete."""
    remedy = f"start most ledgers of {site} or repair the links to it"
    if is_attestable:
        remedy += ", or run `polaris attest --yes` if no summit host was restored or emptied"
    elif is_new:
        remedy += ", or run `polaris attest --new-ids --yes` if no camera repeats an ID without its journal"
    return (
        f"it waits until {reader} has read the votes of {site}, because {cause} and {site} may have "
        f"committed the ID: {remedy}"
    )


class VoteLog:
    def __init__(
        self,
        config: ClusterConfig,
        replicas: ReplicaMonitor,
        records: MembershipRecords,
        catch_ups: Mapping[str, CatchUp],
        registers: RegisterStore,
        batches: BatchStore,
    ) -> None:
        self._node_name, self._incarnation = replicas.node_name, replicas.incarnation
        self._log = records.open_log(self._node_name, f"votes-{config.nodes[self._node_name].generation}")
        self._catch_ups = {partner: catch_ups[get_proposing_site(config, partner)] for partner in Partner}
        self._registers = registers
        self._batches = batches
        self._incomplete_partners = set(Partner)
        """Those for which the log was incomplete when this process started."""
        self._is_read = False
        self.is_attested = False
        self._are_ids_new = False
        self._rebuild_cursors = dict.fromkeys(Partner, "")
        """For each partner whose rebuild is unfinished, the last decided image ID that was added."""
        self._loss_count = self._log.loss_count
        self._recent_ids: set[str] = set()
        """Some that the log has. Every ballot asks for its ID four times."""
        self._poll_log()

    @property
    def may_abstain(self) -> bool:
        """Whether `explain_wait` can have a result for any image."""
        return not all(map(self._knows_votes, Partner)) or self._log.write_error is not None

    @property
    def awaited_sites(self) -> tuple[str, ...]:
        """Those whose votes the ledger needs for an image that is not fresh, until an operator attests."""
        partners = (partner for partner in Partner if self._admits_fresh_images(partner))
        return tuple(self._catch_ups[partner].site for partner in partners if not self._knows_votes(partner))

    @property
    def is_rebuilding(self) -> bool:
        return any(self._catch_ups[partner].is_synchronized for partner in self._rebuild_cursors)

    def attest_disks(self) -> list[str]:
        """Trust the registers until this process exits, and return the sites that it still waits for.

        A new log shows that the ledger is a new host or has lost data, whatever the operator states.
        """
        self.is_attested = True
        return [self._catch_ups[partner].site for partner in Partner if not self._knows_votes(partner)]

    def attest_new_ids(self) -> None:
        """Trust, until this process exits, that a token which names it is the first of its ID."""
        self._are_ids_new = True

    def record_vote(self, partner: Partner, image_id: str, incarnations: Collection[bytes]) -> bool:
        """Return whether the ledger may vote on `image_id` with `partner`. If so, the entry is durable."""
        return self.permits_vote(partner, image_id, incarnations) and self.add_images(partner, [image_id])

    def permits_vote(self, partner: Partner, image_id: str, incarnations: Collection[bytes]) -> bool:
        return self._find_wait_cause(partner.other, image_id, incarnations) is None

    def add_images(self, partner: Partner, image_ids: Iterable[str]) -> bool:
        """Return whether the log has all of `image_ids`. They share one append."""
        new_ids = [image_id for image_id in dict.fromkeys(image_ids) if not self._has_image(image_id)]
        if new_ids and not self._log.add_keys(_format_entry(partner, image_id) for image_id in new_ids):
            return False
        if len(self._recent_ids) > _MAX_RECENT_IDS:
            self._recent_ids.clear()
        self._recent_ids.update(new_ids)
        return True

    def advance_rebuild(self) -> None:
        """Registers are added first, because a decision may replace one behind the cursor."""
        if not self._poll_log():
            return
        if self._loss_count != self._log.loss_count:
            self._loss_count, self._rebuild_cursors = self._log.loss_count, dict.fromkeys(Partner, "")
            self._recent_ids.clear()
        elif not self._rebuild_cursors:
            self._log.limit_index()
        cursors = {
            partner: cursor
            for partner, cursor in self._rebuild_cursors.items()
            if self._catch_ups[partner].is_synchronized
        }
        if not cursors:
            return
        # The lowest cursor advances, so that both partners soon share one pass.
        first_partner, start = min(cursors.items(), key=lambda item: item[1])
        decided_ids = self._batches.list_decided_ids(start, _REBUILD_PAGE_SIZE)
        if not self.add_images(first_partner, [*(() if start else self._registers.registers), *decided_ids]):
            return
        for partner, cursor in cursors.items():
            if len(decided_ids) == _REBUILD_PAGE_SIZE:
                self._rebuild_cursors[partner] = max(cursor, decided_ids[-1])
            elif self._log.add_keys([_format_completion_marker(partner)]):
                del self._rebuild_cursors[partner]

    def explain_wait(self, partner: Partner, image_id: str, incarnations: Collection[bytes]) -> str | None:
        """Return why the ledger abstains from ballots on `image_id` with `partner`, or None."""
        if cause := self._find_wait_cause(partner.other, image_id, incarnations):
            is_attestable = partner.other not in self._incomplete_partners
            site = self._catch_ups[partner.other].site
            is_new = self._is_read and self._find_stale_cause(image_id, incarnations) is None
            return format_vote_wait(self._node_name, site, cause, is_attestable=is_attestable, is_new=is_new)
        if self._log.write_error and not self._has_image(image_id):
            return f"it waits for the vote log of {self._node_name}: {self._log.write_error}"
        return None

    def _poll_log(self) -> bool:
        """Return whether the file has been read."""
        if not self._is_read and self._log.poll_index():
            self._is_read = True
            self._incomplete_partners = {
                partner for partner in Partner if _format_completion_marker(partner) not in self._log
            }
        return self._is_read

    def _knows_votes(self, partner: Partner) -> bool:
        is_attested = self.is_attested and partner not in self._incomplete_partners
        return is_attested or self._catch_ups[partner].is_synchronized

    def _find_wait_cause(self, other: Partner, image_id: str, incarnations: Collection[bytes]) -> str | None:
        """Return why the ledger may have forgotten a vote on `image_id` with `other`, or None."""
        if self._knows_votes(other):
            return None
        if not self._admits_fresh_images(other):
            return "its vote log is new" if self._is_read else "it is still reading its vote log"
        return self._find_stale_cause(image_id, incarnations)

    def _admits_fresh_images(self, other: Partner) -> bool:
        return other not in self._incomplete_partners or (self._are_ids_new and self._is_read)

    def _find_stale_cause(self, image_id: str, incarnations: Collection[bytes]) -> str | None:
        if self._incarnation not in incarnations:
            return "the image has no token from after that ledger's restart"
        if any(self._log.had_key_when_opened(_format_entry(partner, image_id)) for partner in Partner):
            return "the ID was in use before that ledger's restart"
        return None

    def _has_image(self, image_id: str) -> bool:
        return image_id in self._recent_ids or any(
            _format_entry(partner, image_id) in self._log for partner in Partner
        )
