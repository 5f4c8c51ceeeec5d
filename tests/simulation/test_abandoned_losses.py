"""A sealed file of which no site has a copy can be abandoned by name. All times are virtual."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from polaris_relay.client.operations.download import download_object
from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.api import Abandonment, CopyState, ObjectStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.supplements import ReprocessRequest
from polaris_relay.node import ledger_api
from polaris_relay.testbed.simulation.cluster import ARCHIVE, MAIN, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_declarations import NAMES
from tests.simulation.test_repair import cut_links
from tests.simulation.test_rival_images import seal_labeled_rival, wait_for_image
from tests.simulation.test_sealing import (
    RELAY,
    abandon_files,
    get_status,
    list_files,
    list_manifests,
    upload_once,
    wait_for_manifest,
    wait_until_saved,
)

LOST_NAME = NAMES[0]


def lose_sealed_file(stalled=(), lost_names=(LOST_NAME,)):
    """Destroy the only copy of `lost_names` in an outage, and end the outage."""
    options = SimulationOptions(
        Scope.SYSTEM, gateways_per_site=0, tick_interval_s=0.1, settings=Settings(deadline_s=12.0)
    )
    cluster = ScriptedCluster(options)
    cluster.scheduler.advance_clock(4.0)
    cut_links(cluster, ["summit-base", "public-internet"])
    image = upload_once(cluster, stalled=stalled)
    wait_for_manifest(cluster, image)
    cluster.scheduler.advance_clock(6.0)
    for name in lost_names:
        cluster.relays[RELAY].corrupt_file(image.files[name])
        cluster.checker.failing_files.add(image.files[name])
    cut_links(cluster, [])
    return cluster, image


def wait_for_loss(cluster, image):
    core = cluster.ledgers[SUMMIT].machine
    cluster.wait_until(
        lambda: core.losses.find_lost() and get_status(cluster, image).summary.batch, "the loss", 120
    )


def test_image_is_saved_without_a_lost_file_only_after_it_is_abandoned_by_name():
    cluster, image = lose_sealed_file()
    cluster.wait_until(lambda: get_status(cluster, image).unheld_files, "the quarantine")
    with pytest.raises(RetryableError, match=LOST_NAME):
        abandon_files(cluster, image, [LOST_NAME])
    wait_for_loss(cluster, image)
    for names in (None, NAMES[1:]):
        abandon_files(cluster, image, names)
        cluster.scheduler.advance_clock(3.0)
        status = get_status(cluster, image)
        assert (status.milestones, status.abandoned_files, status.lost_files) == ([], [], [LOST_NAME])

    abandon_files(cluster, image, NAMES)
    wait_until_saved(cluster, image)
    cluster.lose_disk(SUMMIT)
    cluster.scheduler.advance_clock(15.0)
    abandon_files(cluster, image, [LOST_NAME])
    assert len(list_manifests(cluster, image)) == 2
    for name, ledger in cluster.ledgers.items():
        status, site = get_status(cluster, image, name), get_site_status(ledger.machine, 0.0)
        assert set(list_files(*status.manifests)) == {image.files[name] for name in NAMES[1:]}
        assert (status.abandoned_files, status.summary.partial) == ([LOST_NAME], True)
        assert set(status.summary.copies.values()) == {CopyState.HELD}
        assert (site.lost_files, site.backlog_count, site.held_count) == ({}, 0, 1)
        assert not any(site.lacking_image_counts.values())
        assert not ledger.machine.acquirer.acquisitions
    reply = cluster.ledgers[MAIN].machine.supplements.reprocess_image(image.key.object_id, ReprocessRequest())
    assert reply.detectors == NAMES[2:]  # These have no reference file.
    cluster.wait_until(lambda: reply.image_id in cluster.checker.published, "the supplementary image")


@pytest.mark.parametrize("has_other_bytes", [False, True])
def test_lost_file_that_arrives_after_its_abandonment_gets_its_alerts_once(has_other_bytes):
    cluster, image = lose_sealed_file(stalled=NAMES[-1:])
    wait_for_loss(cluster, image)
    abandon_files(cluster, image, [LOST_NAME, NAMES[-1]])
    wait_until_saved(cluster, image)
    cluster.scheduler.advance_clock(5.0)
    assert get_status(cluster, image).abandoned_files == [LOST_NAME, NAMES[-1]]

    if has_other_bytes:
        image.files[LOST_NAME] = replace(image.files[LOST_NAME], digest=bytes(32))
    upload_once(cluster, image)
    cluster.scheduler.advance_clock(15.0)
    status = get_status(cluster, image, MAIN)
    assert status.summary.saved and not status.summary.partial
    assert set(list_files(*status.manifests)) == set(image.files.values())
    batches = cluster.ledgers[MAIN].machine.batches
    supplements = [batches.get_batch(batches.find_sequence(item)) for item in status.supplement_ids]
    processed_files = sorted(entry.file for batch in supplements for entry in batch.manifest.batch_entries)
    assert processed_files == [image.files[LOST_NAME], image.files[NAMES[-1]]]


async def test_reply_to_an_abandonment_names_the_other_lost_file(monkeypatch):
    async def call_core(function, is_write=False):
        return function(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now)

    cluster, image = lose_sealed_file(lost_names=NAMES[:2])
    wait_for_loss(cluster, image)
    assert get_status(cluster, image).lost_files == NAMES[:2]
    monkeypatch.setattr(
        ledger_api, "read_json_body", AsyncMock(return_value=Abandonment(NAMES[:1], image.submission_id))
    )
    api = ledger_api.LedgerApi(Mock(call_core=call_core), None, None)
    response = await api._abandon_files(Mock(match_info={"id": image.key.object_id}))
    status = msgspec.json.decode(response.body, type=ObjectStatus)
    assert (status.abandoned_files, status.lost_files) == (NAMES[:1], NAMES[1:2])


async def test_fetch_of_an_image_whose_files_are_all_abandoned_succeeds_with_a_warning(tmp_path, caplog):
    cluster, image = lose_sealed_file(lost_names=NAMES)
    wait_for_loss(cluster, image)
    abandon_files(cluster, image, NAMES)
    wait_until_saved(cluster, image)
    statuses = {"summit": get_status(cluster, image)}
    client = Mock(config=cluster.config, query_sites=AsyncMock(return_value=statuses))
    client.explain_incomplete_replies = AsyncMock(return_value=None)
    assert await download_object(client, image.key, tmp_path) == {}
    assert f"abandoned {', '.join(NAMES)}" in caplog.text


def test_site_restores_an_image_with_a_lost_file_from_the_records_that_a_bucket_has():
    cluster, image = lose_sealed_file()
    wait_for_loss(cluster, image)
    abandon_files(cluster, image, [LOST_NAME])
    wait_until_saved(cluster, image)
    expected = get_status(cluster, image)
    batch = cluster.ledgers[SUMMIT].batches.get_batch(expected.committed_sequence)
    cut_links(cluster, list(cluster.config.links))
    for process in cluster.list_site_processes("archive"):
        process.replace_disk(None)
        process.start_process()
    core = cluster.ledgers[ARCHIVE].machine
    core.publisher.restore_batch(batch, cluster.scheduler.now)
    cluster.scheduler.advance_clock(1.0)
    core.manifests.add_manifest(expected.manifests[-1])  # A bucket has no manifest that lists a lost file.
    cluster.scheduler.advance_clock(1.0)
    actual = get_status(cluster, image, ARCHIVE)
    assert (actual.manifests, actual.abandoned_files) == (expected.manifests, [LOST_NAME])


def test_rival_image_is_saved_without_a_lost_file_after_it_is_abandoned():
    cluster, rival, rival_id = seal_labeled_rival()
    cluster.relays[RELAY].corrupt_file(rival.files[LOST_NAME])
    cluster.checker.failing_files.add(rival.files[LOST_NAME])
    cluster.cut_links()
    rival_image = Mock(key=ObjectKey(ObjectKind.IMAGE, rival_id), submission_id=rival.submission_id)
    core = cluster.ledgers[SUMMIT].machine
    cluster.wait_until(
        lambda: core.batches.find_sequence(rival_id) and core.losses.find_lost(), "the loss", 120
    )
    abandon_files(cluster, rival_image, [LOST_NAME])
    status, _ = wait_for_image(cluster, rival_id)
    cluster.scheduler.advance_clock(10.0)
    listed_files = {entry.file for manifest in status.manifests for entry in manifest.batch_entries}
    assert listed_files == {rival.files[name] for name in NAMES[1:]}
    assert status.abandoned_files == [LOST_NAME]
    assert get_status(cluster, rival).summary.saved
    assert sorted(cluster.checker.published) == [rival.key.object_id, rival_id]
    for ledger in cluster.ledgers.values():
        site = get_site_status(ledger.machine, 0.0)
        assert (site.lost_files, site.backlog_count) == ({}, 0)
        assert not any(site.lacking_image_counts.values())
        assert not ledger.machine.acquirer.acquisitions
