"""Two manifests of one image list the same files with different placement indexes."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import ManifestDelivery, ReleaseFiles, ShareQuery
from polaris_relay.protocol.publication_messages import BatchTransfer
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import save_images
from tests.simulation.test_replicated_custody import record_messages


class VerifyingQueryFilter(MessageFilter):
    def matches_message(self, destination, envelope):
        return super().matches_message(destination, envelope) and envelope.message.verify


def create_shifted_manifest(cluster, key, epoch_offset=1):
    (manifest,) = cluster.ledgers[SUMMIT].machine.manifests.list_manifests(key)
    entries = tuple(replace(entry, placement_index=entry.placement_index + 1) for entry in manifest.entries)
    sequence = SequenceNumber(manifest.sequence.epoch + epoch_offset, 0)
    return replace(manifest, sequence=sequence, entries=entries)


@pytest.mark.parametrize(("relay_count", "epoch_offset"), [(2, 1), (3, 1), (3, -1)])
def test_idle_sites_stop_moving_files(relay_count, epoch_offset):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relay_count, 0, tick_interval_s=0.1))
    files = save_images(cluster)
    manifest = create_shifted_manifest(cluster, files[0].object_key, epoch_offset)
    cluster.ledgers[SUMMIT].machine.manifests.add_manifest(manifest)
    cluster.scheduler.advance_clock(60.0)
    messages = record_messages(cluster)
    cluster.scheduler.advance_clock(10.0)
    assert not [message for *_, message in messages if isinstance(message, ReleaseFiles)]
    for ledger in cluster.ledgers.values():
        core = ledger.machine
        assert core.holdings.receipts == core.manifests.sequences
        assert not core.holdings.misplaced and not core.second_copies.unprotected


def test_two_active_ledgers_with_different_manifests_keep_a_copy(monkeypatch):
    monkeypatch.setattr("polaris_relay.ledger.verification.SCRUB_PASS_INTERVAL_S", 1e6)
    monkeypatch.setattr("polaris_relay.ledger.second_copies.PLAN_INTERVAL_S", 1e6)
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 3, 0, {"archive": 3}, tick_interval_s=0.1))
    ledgers = [ARCHIVE, "archive-ledger-1"]
    cluster.network.add_filter(ManifestDelivery, BatchTransfer, destination=ledgers[1])
    cluster.network.add_filter(ShareQuery, source="archive-ledger-2")
    (file,) = save_images(cluster, file_sizes={"D0.fits": 1000})
    cluster.scheduler.advance_clock(5.0)
    relays = [relay for relay in cluster.relays.values() if relay.site == "archive"]
    cores = [cluster.ledgers[name].machine for name in ledgers]
    manifests = [
        *cores[0].manifests.list_manifests(file.object_key),
        create_shifted_manifest(cluster, file.object_key),
    ]
    cluster.network.add_filter(ManifestDelivery, destination=ledgers[0])
    cores[1].manifests.add_manifest(manifests[1])
    assert manifests[0].sequence not in cores[1].manifests.sequences
    monkeypatch.setattr(
        ReplicaMonitor, "is_active", property(lambda self: True, lambda self, value: None), False
    )
    for core in [*cores, cluster.ledgers["archive-ledger-2"].machine]:
        monkeypatch.setattr(core.second_copies, "keeps_second_copy", lambda sequence: False)
    for relay in relays:
        relay.disk.blocks[file] = file.all_blocks
        relay._store.confirm_share(manifests[0], False, {})
    cluster.network.filters.append(queries := VerifyingQueryFilter((ShareQuery,)))
    cluster.scheduler.advance_clock(3.0)

    # Each manifest's relay gets the other manifest's query last, and so would obey the other's release.
    for relay in relays:
        for ledger, manifest in sorted(
            zip(ledgers, manifests, strict=True),
            key=lambda item: (
                relay.name not in cores[0].context.placement.list_owners("archive", item[1].entries[0])
            ),
        ):
            for destination, envelope in queries.withheld:
                if (destination, envelope.source, envelope.message.manifest) == (
                    relay.name,
                    ledger,
                    manifest,
                ):
                    relay.receive_message(envelope)
                    break
    cluster.scheduler.advance_clock(1.0)
    assert cluster.checker.eviction_count == 0
    cluster.network.filters.clear()
    cluster.network.add_filter(ShareQuery, source="archive-ledger-2")
    messages = record_messages(cluster)
    cluster.wait_until(lambda: sum(relay.disk.holds_file(file) for relay in relays) == 1, "the release")
    sources = {source for source, _, message in messages if isinstance(message, ReleaseFiles)}
    assert sources & set(ledgers) and "archive-ledger-2" not in sources
