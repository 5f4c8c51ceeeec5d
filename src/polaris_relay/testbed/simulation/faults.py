"""Random faults. Every combination is allowed, except that only one site at a time has destroyed data.

Ledgers may also lose their disks at several sites at once, within the budget of the commit protocol, and a
host may die at each site whose files two other sites have.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from polaris_relay.model.partner import Partner
from polaris_relay.protocol import custody_messages, publication_messages
from polaris_relay.protocol.batch_listing import remove_listing_fields
from polaris_relay.protocol.network import Message
from polaris_relay.protocol.wire import MESSAGE_TYPES
from polaris_relay.publication.peers import get_proposing_site, list_voters
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES, Submission
from polaris_relay.testbed.simulation.checker import REQUIRED_SITE_COUNT
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.ledger_process import create_token
from polaris_relay.testbed.simulation.process import SimulatedProcess

COMMIT_ANNOUNCEMENTS = (publication_messages.CommitNotice, publication_messages.BatchTransfer)
_PROTOCOL_MODULES = (custody_messages.__name__, publication_messages.__name__)
_PROTOCOL_MESSAGES = [message for message in MESSAGE_TYPES if message.__module__ in _PROTOCOL_MODULES]
_MEAN_DURATIONS_S = (0.1, 2.0, 8.0)
_PARTNER_CHANGE_SHARE = 0.5
"""Share of the rivals that come with an outage of each partner and a loss at the summit."""
_VOTE_LOG_LOSS_SHARE = 0.25
"""Share of the disk losses of a summit ledger that also destroy its vote log."""

Repair = Callable[[], None]


class FaultInjector:
    """Each `_inject_` method applies one fault and returns the actions that end it."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.counts: Counter[str] = Counter()
        self.allows_host_death = True
        self._cluster = cluster
        self._rng = cluster.scheduler.rng
        self._snapshots = {name: [process.copy_disk()] for name, process in cluster.processes.items()}
        self._voters = list_voters(cluster.config)
        self._active_faults: list[list[Repair]] = []
        self._faults: dict[str, Callable[[], list[Repair] | None]] = {
            "crash": self._inject_crash,
            "pause": self._inject_pause,
            "link_cut": self._inject_link_cut,
            "partition": self._inject_partition,
            "voter_isolation": self._inject_voter_isolation,
            "message_filter": self._inject_message_filter,
            "disk_loss": partial(self._inject_disk_loss, is_rollback=False),
            "disk_rollback": partial(self._inject_disk_loss, is_rollback=True),
            "host_rollback": self._inject_host_rollback,
            "attestation": self.attest_intact_disks,
            "host_death": self._inject_host_death,
            "host_replacement": self._inject_host_replacement,
            "site_growth": self._inject_site_growth,
            "sync_failure": self._inject_sync_failure,
            "full_disk": self._inject_full_disk,
            "file_bit_rot": self._inject_file_bit_rot,
            "batch_bit_rot": self._inject_batch_bit_rot,
            "clock_step": self._inject_clock_step,
            "resubmission": self._inject_resubmission,
            "rival": self._inject_rival,
            "camera_stall": self._inject_camera_stall,
            "client_death": self._inject_client_death,
        }
        # Each schedule favors a few kinds of fault, which makes their rare combinations common.
        self._weights = [self._rng.choice((0.1, 1, 5)) for _ in self._faults]

    def inject_fault(self) -> None:
        process = self._rng.choice(list(self._cluster.processes.values()))
        self._snapshots[process.name].append(process.copy_disk())
        self._cluster.ledgers[self._rng.choice(self._voters)].take_snapshot()
        (kind,) = self._rng.choices(list(self._faults), self._weights)
        if (repairs := self._faults[kind]()) is not None:
            self.counts[kind] += 1
            self._active_faults.append(repairs)
            duration_s = self._rng.expovariate(1 / self._rng.choice(_MEAN_DURATIONS_S))
            self._cluster.scheduler.trace_event("fault", kind, f"duration_s={duration_s:.3f}")
            self._cluster.scheduler.call_later(duration_s, self._end_fault, repairs)

    def limit_capacity(self, site: str) -> None:
        """Until `end_faults`, limit `site` to the reference and one or two images, so that it evicts."""
        relays = [relay for relay in self._cluster.relays.values() if relay.site == site]
        for relay in relays:
            relay.disk.capacity_bytes = int(
                OBJECT_BYTES * self._rng.uniform(2.0, 3.5) / math.sqrt(len(relays))
            )
        self.counts["small_disk"] += 1
        self._active_faults.append([partial(relay.set_disk_full, False) for relay in relays])

    def isolate_sites(self, sites: list[str]) -> None:
        """Until `end_faults`, cut every link between `sites` and the other sites."""
        self._active_faults.append(self._cut_partition(sites, list(self._cluster.config.sites)))

    def stop_processes(self, processes: list[SimulatedProcess[Any]]) -> None:
        """Keep `processes` down until `end_faults`."""
        self._active_faults.append(self._crash_processes(processes))

    def disable_ledger_majority(self, site: str) -> None:
        """Until `end_faults`, most ledgers of `site` are down, or cannot sync."""
        names = self._cluster.config.list_ledgers(site)
        live = [self._cluster.ledgers[name] for name in names if not self._cluster.ledgers[name].is_destroyed]
        ledgers = self._rng.sample(live, min(len(live), 2))
        self._active_faults.append(self._rng.choice((self._crash_processes, self._fail_syncs))(ledgers))

    def roll_back_hosts(self, names: list[str]) -> list[Repair] | None:
        """Return the ledgers `names` of one site to snapshots, with their membership records."""
        ledgers = [self._cluster.ledgers[name] for name in names]
        ledgers = [item for item in ledgers if item.snapshots and not item.is_destroyed]
        if not ledgers or not self._may_lose_disks([*ledgers]):
            return None
        for ledger in ledgers:
            snapshot = self._rng.choice(ledger.snapshots)
            ledger.take_snapshot()
            ledger.restore_snapshot(snapshot)
        self.counts["summit_host_rollback"] += ledgers[0].site == "summit"
        return [ledger.start_process for ledger in ledgers]

    def attest_intact_disks(self) -> list[Repair]:
        """Attest each summit ledger for which the statement is true."""
        for ledger in self._cluster.camera.ledgers:
            if ledger.is_responsive and ledger.name not in self._cluster.checker.losses.unrecovered_ledgers:
                ledger.attest_disks()
        return []

    def submit_with_partner(self, submission: Submission, partner: Partner) -> None:
        """Submit with a new token, like a camera that has no record of the ID."""
        camera = self._cluster.camera
        submission.token = create_token(camera.ledgers, partner, is_first=not submission.sent_tokens)
        submission.is_first = submission.is_finished = False
        camera.submit_until_finished(submission)

    def end_faults(self) -> None:
        for repairs in self._active_faults:
            self._end_fault(repairs)

    def _end_fault(self, repairs: list[Repair]) -> None:
        while repairs:
            repairs.pop(0)()

    def _choose_processes(self) -> list[SimulatedProcess[Any]]:
        """Return a voter, two replicas of a site, any one process, or every process of a site."""
        cluster = self._cluster
        process = self._rng.choice(list(cluster.processes.values()))
        voter = cluster.processes[self._rng.choice(self._voters)]
        choices = [[voter], [process], cluster.list_site_processes(process.site)]
        if len(replicas := cluster.config.list_ledgers(voter.site)) > 1:
            choices.append([cluster.processes[name] for name in self._rng.sample(replicas, 2)])
        return self._rng.choice(choices)

    def _may_damage(self, site: str) -> bool:
        return self._cluster.checker.find_damaged_sites() <= {site}

    def _may_lose_disks(self, processes: list[SimulatedProcess[Any]]) -> bool:
        checker = self._cluster.checker
        if not checker.losses.permits_loss([process.name for process in processes]):
            return False
        has_relay = any(process.name in self._cluster.relays for process in processes)
        return self._may_damage(processes[0].site) or (not has_relay and checker.has_only_ledger_losses())

    def _inject_host_death(self) -> list[Repair] | None:
        """Destroy one of a site's three ledgers, and the relay on its host unless that is the only one.

        No repair brings them back, except that an empty host replaces the second dead relay of a site,
        because a path needs a majority of each site's hosts.
        """
        cluster = self._cluster
        ledger = self._rng.choice(list(cluster.ledgers.values()))
        replicas = [cluster.ledgers[name] for name in cluster.config.list_ledgers(ledger.site)]
        if (
            not self.allows_host_death
            or len(replicas) == 1
            or any(replica.is_destroyed for replica in replicas)
        ):
            return None
        if any(cluster.checker.losses.joining_sites.get(replica.name) for replica in replicas):
            return None  # A replacement needs both siblings.
        relays = [relay for relay in cluster.relays.values() if relay.site == ledger.site]
        processes: list[SimulatedProcess[Any]] = [ledger]
        has_dead_relay = any(relay.is_destroyed for relay in relays)  # Its ledger may have been replaced.
        if len(relays) > max(1, index := replicas.index(ledger)) and not relays[index].is_destroyed:
            processes.append(relays[index])
        is_tolerated = self._may_lose_disks(processes) or (
            cluster.checker.losses.permits_loss([ledger.name])
            and cluster.checker.has_spare_copies(ledger.site)
        )
        if not is_tolerated:
            return None
        for process in processes:
            process.destroy_host()
            cluster.checker.dead_nodes.add(process.name)
        self.counts["relay_death"] += len(processes) - 1
        if not has_dead_relay:
            return []
        self.counts["second_relay_death"] += len(processes) - 1
        return [relay.replace_host for relay in processes[1:]]

    def _inject_host_replacement(self) -> list[Repair] | None:
        """Replace one or more ledgers of a site, with its dead one. Without relays, the old ones run on."""
        cluster, losses = self._cluster, self._cluster.checker.losses
        chosen = {self._rng.choice(self._voters)}
        names = cluster.config.list_ledgers(cluster.config.nodes[min(chosen)].site)
        if self._rng.random() < 0.3:
            chosen.update(self._rng.sample(names, self._rng.randint(1, len(names))))
        chosen.update(losses.dead_ledgers.intersection(names))
        siblings = [name for name in names if name not in chosen]
        is_loss = len(siblings) != 2 or any(map(losses.joining_sites.get, siblings))
        if not chosen.isdisjoint(cluster.added_ledgers) or (
            (is_loss or cluster.relays or not cluster.checker.has_only_ledger_losses())
            and not self._may_lose_disks([cluster.ledgers[name] for name in chosen])
        ):
            return None
        repairs: list[Repair] = [old.crash_process for old in cluster.replace_ledgers(sorted(chosen))]
        if cluster.relays:
            self._end_fault(repairs)
        return repairs

    def _inject_site_growth(self) -> list[Repair] | None:
        """The ledgers of the other sites keep the old configuration until they restart."""
        cluster = self._cluster
        added = [cluster.processes[name] for name in cluster.added_ledgers]
        if not added or not self._may_lose_disks(added):
            return None
        cluster.grow_site()

        def restart_outdated_ledgers() -> None:
            for ledger in cluster.ledgers.values():
                if ledger.is_running and ledger.running_config is not ledger.installed_config:
                    ledger.crash_process()
                    ledger.start_process()

        return [restart_outdated_ledgers]

    def _fail_syncs(self, processes: Sequence[SimulatedProcess[Any]]) -> list[Repair]:
        disks = [process.disk for process in processes if process.name in self._cluster.ledgers]
        self._cluster.scheduler.trace_event("syncs fail at", [process.name for process in processes])
        for disk in disks:
            disk.fails_sync = True
        return [partial(setattr, disk, "fails_sync", False) for disk in disks]

    def _inject_sync_failure(self) -> list[Repair]:
        return self._fail_syncs(self._choose_processes())

    def _crash_processes(self, processes: Sequence[SimulatedProcess[Any]]) -> list[Repair]:
        for process in processes:
            process.crash_process()
        return [process.start_process for process in processes]

    def _inject_crash(self) -> list[Repair]:
        return self._crash_processes(self._choose_processes())

    def _inject_pause(self) -> list[Repair]:
        processes = self._choose_processes()
        for process in processes:
            process.pause_process()
        return [process.resume_process for process in processes]

    def _cut_links(self, cuts: list[tuple[str, str]]) -> list[Repair]:
        cluster = self._cluster
        cluster.scheduler.trace_event("links are cut:", cuts)
        cluster.network.cuts += cuts
        cluster.update_topology()
        return [*(partial(cluster.network.cuts.remove, cut) for cut in cuts), cluster.update_topology]

    def _inject_link_cut(self) -> list[Repair]:
        name, link = self._rng.choice(list(self._cluster.config.links.items()))
        return self._cut_links(
            [(name, site) for site in self._rng.sample(link.sites, self._rng.randint(1, 2))]
        )

    def _inject_partition(self) -> list[Repair]:
        config = self._cluster.config
        side = self._rng.sample(list(config.sites), self._rng.randint(1, len(config.sites) - 1))
        return self._cut_partition(side, side if self._rng.random() < 0.3 else list(config.sites))

    def _cut_partition(self, side: list[str], senders: list[str]) -> list[Repair]:
        config = self._cluster.config
        crossing = [
            name for name, link in config.links.items() if (link.sites[0] in side) != (link.sites[1] in side)
        ]
        return self._cut_links(
            [(name, site) for name in crossing for site in config.links[name].sites if site in senders]
        )

    def _withhold_messages(
        self, *types: type[Message], source: str | None, destination: str | None
    ) -> Repair:
        """Add a filter. When the fault ends, the withheld messages are either lost or delivered late."""
        network = self._cluster.network
        self._cluster.scheduler.trace_event(
            "withholding", source, "->", destination, [t.__name__ for t in types]
        )
        message_filter = network.add_filter(*types, source=source, destination=destination)
        return partial(
            network.release_filter if self._rng.random() < 0.3 else network.filters.remove, message_filter
        )

    def _inject_voter_isolation(self) -> list[Repair]:
        return self._isolate_voter(self._rng.choice(self._voters))

    def _isolate_voter(self, voter: str) -> list[Repair]:
        return [
            self._withhold_messages(source=voter, destination=None),
            self._withhold_messages(source=None, destination=voter),
        ]

    def _inject_message_filter(self) -> list[Repair]:
        # Without announcements only the proposer knows of a commit, so later ballots must preserve it.
        types = COMMIT_ANNOUNCEMENTS if self._rng.random() < 0.5 else self._rng.sample(_PROTOCOL_MESSAGES, 4)
        destination = self._rng.choice(self._voters) if self._rng.random() < 0.6 else None
        return [self._withhold_messages(*types, source=None, destination=destination)]

    def _inject_disk_loss(self, *, is_rollback: bool) -> list[Repair] | None:
        return self.lose_disks(self._choose_processes(), is_rollback=is_rollback)

    def _inject_host_rollback(self) -> list[Repair] | None:
        names = self._cluster.config.list_ledgers(self._rng.choice(("summit", "summit", "base", "main")))
        return self.roll_back_hosts(self._rng.sample(names, self._rng.randint(1, len(names))))

    def lose_disks(self, processes: list[SimulatedProcess[Any]], *, is_rollback: bool) -> list[Repair] | None:
        if not self._may_lose_disks(processes):
            return None
        for process in processes:
            snapshots = self._snapshots[process.name]
            snapshot = self._rng.choice(snapshots) if is_rollback else None
            snapshots.append(process.copy_disk())
            process.replace_disk(snapshot)
            # Within the fault model, no promise may need the summit's list outside its data directory.
            if ledger := self._cluster.ledgers.get(process.name):
                ledger.membership_records.store_record(ledger.name, "references", b"")
                if ledger.site == "summit" and self._rng.random() < _VOTE_LOG_LOSS_SHARE:
                    ledger.erase_vote_log()
                    self.counts["vote_log_loss"] += 1
        return [process.start_process for process in processes]

    def _inject_full_disk(self) -> list[Repair]:
        cluster = self._cluster
        processes = self._choose_processes()
        for process in processes:
            cluster.scheduler.trace_event(process.name, "has a full disk")
            process.set_disk_full(True)
        return [partial(process.set_disk_full, False) for process in processes]

    def _inject_file_bit_rot(self) -> list[Repair] | None:
        relays = [relay for relay in self._cluster.relays.values() if self._may_damage(relay.site)]
        copies = [
            (relay, file) for relay in relays for file in relay.disk.blocks if relay.disk.holds_file(file)
        ]
        if not copies:
            return None
        relay, file = self._rng.choice(copies)
        relay.corrupt_file(file)
        return []

    def _inject_batch_bit_rot(self) -> list[Repair] | None:
        holder = self._rng.choice(self._cluster.batch_holders)
        if not holder.disk.batches:
            return None
        sequence = self._rng.choice(list(holder.disk.batches))
        header = remove_listing_fields(holder.disk.headers[sequence])
        other_holders = self._cluster.checker.find_batch_holders(header) - {holder.name}
        other_sites = self._cluster.checker.find_majority_sites(other_holders)
        if len(other_sites) < REQUIRED_SITE_COUNT and not self._may_damage(holder.site):
            return None
        holder.corrupt_batch(sequence)
        return []

    def _inject_clock_step(self) -> list[Repair]:
        for process in self._choose_processes():
            process.clock_error_s = self._rng.choice((-86_400, -90, 90, 86_400))
            self._cluster.scheduler.trace_event(process.name, f"has clock_error_s={process.clock_error_s}")
        return []

    def _inject_camera_stall(self) -> list[Repair] | None:
        """One readout host uploads its file of no object until the fault ends."""
        camera = self._cluster.camera
        if not self._cluster.relays:
            return None
        name = self._rng.choice(sorted(camera.submissions[0].files))
        camera.stalled_names.add(name)
        return [partial(camera.stalled_names.discard, name)]

    def _inject_client_death(self) -> list[Repair] | None:
        if not self._cluster.relays:
            return None
        self._cluster.camera.restart_client()
        return []

    def _inject_rival(self) -> list[Repair] | None:
        """A camera with another journal submits an image's ID, and has drawn either partner."""
        camera = self._cluster.camera
        if self._cluster.relays or not camera.submissions:
            return None
        if self._rng.random() < _PARTNER_CHANGE_SHARE:
            return self._inject_partner_change()
        self.submit_with_partner(self._rng.choice(camera.submissions), self._rng.choice(list(Partner)))
        return []

    def _inject_partner_change(self) -> list[Repair]:
        """A new ID has one partner and, after a loss at the summit, the other. The unused one is cut off."""
        cluster = self._cluster
        first, second = self._rng.sample(list(Partner), 2)
        repairs, submission = self._isolate_partner(second), cluster.camera.create_submission()
        for ledger in cluster.camera.ledgers:
            ledger.take_snapshot()
        self.submit_with_partner(submission, first)

        def change_partner() -> None:
            if not repairs:
                return
            if submission.key.object_id not in cluster.checker.published and self._rng.random() < 0.9:
                cluster.scheduler.call_later(0.2, change_partner)
                return
            self._end_fault(repairs)
            repairs.extend(self._isolate_partner(first))
            ledgers = [cluster.processes[name] for name in cluster.config.list_ledgers("summit")]
            chosen = self._rng.sample(ledgers, max(self._rng.randint(1, len(ledgers)) for _ in range(3)))
            if self._rng.random() < 0.5:
                restarts = self.roll_back_hosts([ledger.name for ledger in chosen])
            else:
                restarts = self.lose_disks(chosen, is_rollback=self._rng.random() < 0.5)
            if restarts:
                self.counts["rival_after_summit_loss"] += 1
                self._end_fault(restarts)
            self.submit_with_partner(submission, second)

        cluster.scheduler.call_later(0.2, change_partner)
        return repairs

    def _isolate_partner(self, partner: Partner) -> list[Repair]:
        ledgers = self._cluster.config.list_ledgers(get_proposing_site(self._cluster.config, partner))
        return [repair for ledger in ledgers for repair in self._isolate_voter(ledger)]

    def _inject_resubmission(self) -> list[Repair] | None:
        camera = self._cluster.camera
        if not camera.submissions:
            return None
        camera.resubmit_object(self._rng.choice(camera.submissions))
        return []
