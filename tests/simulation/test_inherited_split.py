"""An ID for which release 0.5.0 has committed two batches. All times are virtual."""

import pytest
from msgspec import UNSET

from polaris_relay.ledger.ingest import sealing
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.testbed.simulation.checker import SafetyChecker
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from polaris_relay.testbed.simulation.ledger_process import create_token
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug, inject_bug
from tests.references.test_simulated_references import replace_disks
from tests.simulation.test_repair import OCEAN_LINKS, cut_links
from tests.simulation.test_rival_sidecar import create_exposures, empty_isolated_summit


def commit_exposure(cluster, submission, partner, ledger):
    cluster.connect_only(SUMMIT, ledger)
    submission.token, submission.is_first = create_token(cluster.camera.ledgers, partner), False
    for _ in range(20):
        cluster.camera.submit_once(submission)
        cluster.scheduler.advance_clock(1.0)
    assert cluster.ledgers[ledger].batches.sequences


@pytest.mark.parametrize("isolation_s", [0.0, 20.0])
def test_exposure_with_a_batch_at_another_site_gets_no_rival_image(monkeypatch, isolation_s):
    """For `isolation_s`, `base` has both manifests and hears of no batch of `main`."""
    monkeypatch.setattr(SafetyChecker, "check_publication", lambda *arguments: None)
    monkeypatch.setattr(sealing, "decode_incarnations", lambda token: UNSET)  # Release 0.5.0 has none.
    cluster, first, second = create_exposures()
    with inject_bug(SeededBug.NO_VOTE_LOG), inject_bug(SeededBug.NO_FRESHNESS):
        cluster.ledgers[BASE].crash_process()
        commit_exposure(cluster, first, Partner.PRIMARY, MAIN)
        cut_links(cluster, OCEAN_LINKS)
        replace_disks(cluster, {process.name: None for process in cluster.list_site_processes("summit")})
        cluster.ledgers[BASE].start_process()
        commit_exposure(cluster, second, Partner.STANDBY, BASE)
    if isolation_s:
        for ledger in (BASE, MAIN):  # The upgrade.
            cluster.restart_ledger(ledger)
        cut_links(cluster, [])
        cluster.scheduler.advance_clock(isolation_s)
        assert len(cluster.ledgers[BASE].machine.manifests.list_manifests(first.key)) == 2
    cluster.network.filters.clear()
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(60.0)
    base_batches, main_batches = (cluster.ledgers[name].batches.sequences for name in (BASE, MAIN))
    assert base_batches != main_batches
    assert len(base_batches) == len(main_batches) == 1


@pytest.mark.parametrize("partner", Partner)
def test_rival_image_commits_after_a_restart_of_base_in_an_ocean_outage(partner):
    cluster, first, second = create_exposures()
    commit_exposure(cluster, first, Partner.STANDBY, BASE)
    empty_isolated_summit(cluster)
    commit_exposure(cluster, second, partner, BASE)
    manifests = cluster.network.add_filter(ManifestDelivery)
    cluster.connect_only(SUMMIT, BASE, MAIN)
    cut_links(cluster, [])
    cluster.wait_for_recovery(SUMMIT)
    cluster.connect_only(SUMMIT, BASE)
    cluster.restart_ledger(BASE)
    cut_links(cluster, OCEAN_LINKS)
    cluster.network.filters.remove(manifests)
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the rival image", 20.0)
