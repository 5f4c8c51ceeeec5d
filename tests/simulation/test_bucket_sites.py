"""A ledger's decisions at a site with an object store, whose bucket accepts every request."""

import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.ledger.object_store.offloading import Offloader
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.model.shares import NO_CLAIMS
from polaris_relay.protocol.custody_messages import FilesStored
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.object_store_messages import (
    BucketReply,
    BucketRequest,
    RecordKind,
    RestoreRequest,
    format_bucket_id,
)
from polaris_relay.storage.space import EVICTION_LIMIT, get_reserved_bytes
from polaris_relay.testbed.simulation import cluster as simulation
from polaris_relay.testbed.simulation.checker import SafetyChecker
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_orphans import retake_exposure
from tests.simulation.test_repair import OCEAN_LINKS, cut_links, save_images
from tests.simulation.test_small_disks import (
    FILE_SIZES,
    count_files,
    create_cluster,
    delete_files,
    limit_capacity,
)


@pytest.fixture
def create_bucket_cluster(monkeypatch):
    monkeypatch.setattr("polaris_relay.ledger.verification.SCRUB_PASS_INTERVAL_S", 1e6)

    def start_cluster(site, retention_s, **settings):
        sites, config = (
            simulation.STANDARD_SITES,
            ObjectStoreConfig("survey", local_retention_days=retention_s / 86_400),
        )
        monkeypatch.setattr(
            simulation, "STANDARD_SITES", sites | {site: replace(sites[site], object_store=config)}
        )
        cluster = create_cluster(**settings)
        ledger, requests = cluster.ledgers[f"{site}-ledger"], cluster.network.add_filter(BucketRequest)

        verified_files = set()

        def check_deletion(relay, file):
            assert cluster.relays[relay].site == site and file in verified_files

        # The simulator's checker knows no bucket.
        monkeypatch.setattr(cluster.checker, "check_deletion", check_deletion)
        find_sites = cluster.checker._find_counted_sites
        monkeypatch.setattr(
            cluster.checker,
            "_find_counted_sites",
            lambda file: find_sites(file) | ({site} if file in verified_files else set()),
        )

        def serve_requests():
            contents, now = ledger.machine.bucket, cluster.scheduler.now
            contents.record_contact(now)
            contents.is_listed = True
            contents.update_records(RecordKind.MANIFEST, contents.uploaded, EMPTY_SEQUENCES)
            contents.uploaded = EMPTY_SEQUENCES
            while requests.withheld:
                relay, envelope = requests.withheld.pop()
                verified_files.update(() if envelope.message.is_upload else envelope.message.files)
                bucket_id = format_bucket_id(cluster.config.sites[site].object_store)
                reply = BucketReply(envelope.message.request_id, bucket_id=bucket_id)
                ledger.receive_message(Envelope(relay, reply, now))
            cluster.scheduler.call_later(0.2, serve_requests)

        serve_requests()
        return cluster

    return start_cluster


def wait_for_release(cluster, files):
    cluster.wait_until(lambda: not count_files(cluster, "archive", files), "the release")


def test_files_are_released_after_a_relay_has_lost_its_catalog(create_bucket_cluster):
    cluster = create_bucket_cluster("archive", retention_s=20.0)
    files = save_images(cluster)
    cluster.wait_until(lambda: len(cluster.ledgers[ARCHIVE].machine.bucket.stored) == 2, "the upload")
    cluster.scheduler.advance_clock(1.0)
    cluster.relays["archive-relay-0"].disk.claims = NO_CLAIMS
    wait_for_release(cluster, files)


def test_late_files_are_released_with_the_first_files(create_bucket_cluster):
    cluster = create_bucket_cluster("archive", retention_s=20.0, seal_timeout_s=2.0)
    cluster.camera.stalled_names = {"D1.fits"}
    submission = cluster.submit_object()
    cluster.wait_for_commit()
    cluster.camera.stalled_names = set()
    cluster.wait_for_convergence()
    wait_for_release(cluster, submission.files.values())


def test_future_readout_time_does_not_retain_later_images(create_bucket_cluster, monkeypatch):
    # The restarted ledger has no stored readout time, as for any older image.
    monkeypatch.setattr("polaris_relay.ledger.readout_records.ReadoutRecords.store_readouts", lambda *_: None)
    cluster = create_bucket_cluster("archive", retention_s=20.0)
    future = cluster.camera.create_submission()
    declaration = cluster.camera._prepare_declaration(future)
    future.declaration = replace(declaration, exposure=Exposure(declaration.exposure.readout_time + 3600))
    cluster.camera.submit_until_finished(future)
    cluster.wait_until(lambda: future.is_finished, "the first image")
    files = save_images(cluster)
    cluster.wait_for_convergence()
    cluster.restart_ledger(ARCHIVE)  # The ages now follow from the readout times.
    wait_for_release(cluster, files)
    assert count_files(cluster, "archive", future.files.values()) == 2


def test_summit_with_free_space_keeps_an_image_until_it_has_a_batch(create_bucket_cluster):
    cluster = create_bucket_cluster("summit", retention_s=0.0)
    cut_links(cluster, ["summit-base"])
    files = cluster.submit_image_once().files.values()
    cluster.wait_until(lambda: len(cluster.ledgers[SUMMIT].machine.bucket.stored) == 2, "the upload")
    cluster.scheduler.advance_clock(5.0)
    assert count_files(cluster, "summit", files) == len(files)
    cut_links(cluster, [])
    cluster.wait_for_commit()
    cluster.wait_until(lambda: not count_files(cluster, "summit", files), "the release", 10.0)


@pytest.mark.parametrize("is_reference", [True, False], ids=["reference", "late file"])
def test_summit_with_free_space_keeps_the_files_that_no_processing_site_holds(
    create_bucket_cluster, is_reference
):
    cluster = create_bucket_cluster("summit", retention_s=0.0, seal_timeout_s=2.0)
    if is_reference:
        cut_links(cluster, ["summit-base"])
        files = list(cluster.submit_object(ObjectKind.REFERENCE).files.values())
    else:
        cluster.camera.stalled_names = {"D1.fits"}
        files = [cluster.submit_object().files["D1.fits"]]
        cluster.wait_for_commit()
        cut_links(cluster, ["summit-base"])
        cluster.camera.stalled_names = set()
    bucket = cluster.ledgers[SUMMIT].machine.bucket
    cluster.wait_until(lambda: len(bucket.stored) >= 3 - is_reference, "the upload")
    cluster.scheduler.advance_clock(10.0)
    assert count_files(cluster, "summit", files) == len(files)
    cut_links(cluster, [])
    cluster.wait_until(lambda: not count_files(cluster, "summit", files), "the release", 30.0)


def test_fresh_image_is_restored_from_the_bucket_of_the_summit(create_bucket_cluster):
    cluster = create_bucket_cluster("summit", retention_s=0.0)
    cut_links(cluster, ["summit-base"])
    cluster.submit_image_once()
    cluster.scheduler.advance_clock(1.0)
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: len(cluster.ledgers[SUMMIT].machine.holdings.offloaded) == 2, "the release")
    restores = cluster.network.add_filter(RestoreRequest, destination="summit-relay-0")
    cut_links(cluster, [])
    cluster.wait_until(lambda: restores.withheld, "a RestoreRequest", 10.0)


def test_scrubber_reads_local_files_after_the_object_store_is_removed():
    cluster = create_cluster()
    files = save_images(cluster)
    cluster.wait_for_convergence()
    core, relay = cluster.ledgers[ARCHIVE].machine, cluster.relays["archive-relay-0"]
    core.bucket.update_records(RecordKind.MANIFEST, core.manifests.sequences, EMPTY_SEQUENCES)
    cluster.scheduler.advance_clock(1.0)
    cluster.restart_ledger(ARCHIVE)
    relay.corrupt_file(files[0])
    cluster.wait_until(lambda: relay.disk.holds_file(files[0]), "the repair")


def test_replica_with_another_bucket_does_not_adopt_the_listing_of_the_active_ledger(monkeypatch):
    sites = simulation.STANDARD_SITES
    old_sites, new_sites = (
        sites | {"archive": replace(sites["archive"], object_store=ObjectStoreConfig(bucket))}
        for bucket in ("old", "new")
    )
    monkeypatch.setattr(simulation, "STANDARD_SITES", old_sites)
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, {"archive": 3}))
    active, unchanged, changed = (cluster.ledgers[name] for name in cluster.config.list_ledgers("archive"))
    changed.installed_config = replace(changed.installed_config, sites=new_sites)
    cluster.restart_ledger(changed.name)
    active.machine.bucket.update_records(
        RecordKind.MANIFEST, active.machine.manifests.sequences, EMPTY_SEQUENCES
    )
    active.machine.bucket.record_contact(cluster.scheduler.now)
    cluster.scheduler.advance_clock(5.0)
    assert unchanged.machine.bucket.stored and not changed.machine.bucket.stored


def test_images_that_were_evicted_before_their_upload_reach_the_bucket(create_bucket_cluster, monkeypatch):
    cluster = create_bucket_cluster("base", retention_s=1e6)
    core = cluster.ledgers[BASE].machine
    limit_capacity(cluster, "base", 12_000_000)
    with monkeypatch.context() as outage:
        outage.setattr(Offloader, "_start_uploads", lambda *arguments: None)
        outage.setattr(
            cluster.checker, "check_deletion", partial(SafetyChecker.check_deletion, cluster.checker)
        )
        save_images(cluster, 12, file_sizes=FILE_SIZES)
        cluster.wait_until(lambda: len(core.holdings.evicted) >= 4, "the evictions")
        # The fixture's `check_deletion` rejects every eviction, so none may be due after the outage.
        cluster.wait_until(lambda: not core.holdings.compute_shortage_bytes(EVICTION_LIMIT), "free space")
    cluster.wait_until(lambda: core.bucket.stored == core.manifests.sequences, "the uploads", 60.0)


@pytest.mark.parametrize("site", ["summit", "base"])
def test_full_site_evicts_the_file_that_a_release_to_its_bucket_has_left(create_bucket_cluster, site):
    cluster = create_bucket_cluster(site, retention_s=25.0)
    aborted_files, retake_files = retake_exposure(cluster, site)
    cluster.wait_until(lambda: not count_files(cluster, site, retake_files), "the release")
    cluster.checker.check_deletion = partial(SafetyChecker.check_deletion, cluster.checker)
    limit_capacity(cluster, site, 0)
    cluster.wait_until(lambda: not count_files(cluster, site, aborted_files), "the eviction", 20.0)
    cluster.scheduler.advance_clock(2.0)
    ledger = cluster.ledgers[f"{site}-ledger"].machine
    assert not ledger.manifests.images - ledger.holdings.receipts
    assert not any(report.claims.evicted for report in ledger.holdings.reports.values())


@pytest.mark.parametrize(
    ("working_relays", "timeout_s"), [(["base-relay-1"], 20.0), ([], 45.0)], ids=["one", "all"]
)
def test_repair_avoids_the_relays_that_cannot_reach_their_bucket(
    create_bucket_cluster, working_relays, timeout_s
):
    cluster = create_bucket_cluster("base", retention_s=0.0, relay_count=2)
    files = save_images(cluster, file_sizes={f"D{index}.fits": 1000 for index in range(4)})
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == len(files), "the archive's copies")
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the release")
    restores = cluster.network.add_filter(RestoreRequest)

    def serve_restores():
        while restores.withheld:
            name, envelope = restores.withheld.pop()
            if name in working_relays:
                request, relay = envelope.message.request, cluster.relays[name]
                for file in itertools.chain(*request.files_by_target.values()):
                    relay.disk.blocks[file] = file.all_blocks
                relay.receive_message(Envelope(envelope.source, request, envelope.sent_time))
        cluster.scheduler.call_later(0.2, serve_restores)

    serve_restores()
    delete_files(cluster, "main", files)
    cluster.wait_until(lambda: count_files(cluster, "main", files) == len(files), "the repair", timeout_s)


def record_restores(cluster):
    """Serve each RestoreRequest as a relay's ObjectStoreService does. Returns the restored files."""
    restores, restored_files = cluster.network.add_filter(RestoreRequest), []

    def serve_restores():
        while restores.withheld:
            name, envelope = restores.withheld.pop(0)
            request, relay = envelope.message.request, cluster.relays[name]
            for file in itertools.chain(*request.files_by_target.values()):
                spare_bytes = relay._store.free_bytes - 2 * get_reserved_bytes(relay.disk.capacity_bytes)
                if not relay.disk.holds_file(file) and file.size <= spare_bytes:
                    relay.disk.blocks[file] = file.all_blocks
                    restored_files.append(file)
                    message = Envelope(name, FilesStored([file]), cluster.scheduler.now)
                    cluster.ledgers[BASE].receive_message(message)
            relay.receive_message(Envelope(envelope.source, request, envelope.sent_time))
        cluster.scheduler.call_later(0.2, serve_restores)

    serve_restores()
    return restored_files


def start_restores_on_backup_link(cluster, image_count):
    """Each image of 20 MB takes 16 s on the link, and puts `base` below its limit of free space."""
    limit_capacity(cluster, "base", 33_000_000)
    cut_links(cluster, OCEAN_LINKS)
    files = []
    for _ in range(image_count):
        files += save_images(cluster, file_sizes={"D0.fits": 20_000_000})
        cluster.wait_until(lambda files=files: not count_files(cluster, "base", files), "the release")
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    restored_files = record_restores(cluster)
    cut_links(cluster, [name for name in OCEAN_LINKS if name != "base-main-backup"])
    return files, restored_files


def test_small_site_keeps_a_restored_file_while_it_sends_it(create_bucket_cluster):
    cluster = create_bucket_cluster("base", retention_s=1e6, deadline_s=10.0)
    files, restored_files = start_restores_on_backup_link(cluster, 2)
    cluster.wait_until(lambda: count_files(cluster, "main", files) == len(files), "the backlog", 120.0)
    assert sorted(restored_files) == files


def test_restored_file_is_released_when_its_site_is_full(create_bucket_cluster):
    cluster = create_bucket_cluster("base", retention_s=1e6, deadline_s=10.0)
    files, restored_files = start_restores_on_backup_link(cluster, 1)
    cluster.wait_until(lambda: restored_files, "the restore")
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the release", 5.0)


def test_site_releases_the_files_that_another_site_fetches_last(create_bucket_cluster):
    cluster = create_bucket_cluster("base", retention_s=1e6)
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, 3, file_sizes={"D0.fits": 20_000_000})
    cluster.wait_until(lambda: len(cluster.ledgers[BASE].machine.bucket.held) == 4, "the uploads")
    cut_links(cluster, [name for name in OCEAN_LINKS if name != "base-main-backup"])
    cluster.scheduler.advance_clock(3.0)
    limit_capacity(cluster, "base", 30_000_000)
    cluster.scheduler.advance_clock(3.0)
    assert [count_files(cluster, "base", [file]) for file in (files[0], files[-1])] == [1, 0]


def test_site_makes_space_for_a_large_arriving_file(create_bucket_cluster):
    cluster = create_bucket_cluster("base", retention_s=1e6, deadline_s=10.0)
    limit_capacity(cluster, "base", 33_000_000)
    cut_links(cluster, OCEAN_LINKS)
    save_images(cluster, file_sizes={"D0.fits": 15_000_000})
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    files = save_images(cluster, file_sizes={"D0.fits": 20_000_000})
    assert count_files(cluster, "base", files) == 1


def test_site_makes_space_to_restore_a_large_file_for_another_site(create_bucket_cluster):
    cluster = create_bucket_cluster("base", retention_s=1e6, deadline_s=10.0)
    limit_capacity(cluster, "base", 33_000_000)
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes={"D0.fits": 20_000_000})
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the release")
    save_images(cluster, file_sizes={"D0.fits": 10_000_000})
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    record_restores(cluster)
    cut_links(cluster, [])
    cluster.wait_until(lambda: count_files(cluster, "main", files), "the backlog", 40.0)
