"""The age of a waiting image after a restart of its ledger and a backward step of the camera's clock."""

from types import SimpleNamespace

import pytest

from polaris_relay.ledger.readout_records import ReadoutRecords
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.api import ClockComparison, Declaration, DeclaredFile, SummitIdentity
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_references import seal_image


@pytest.mark.parametrize("clock_offset_change_s", [0, 500])
def test_waiting_image_keeps_its_age(clock_offset_change_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base")
    manifest, summit = seal_image(cluster), cluster.ledgers[SUMMIT]
    cluster.scheduler.advance_clock(10.0)
    summit.clock_error_s += clock_offset_change_s
    cluster.restart_ledger(SUMMIT)
    timeline, now = summit.machine.context.timeline, cluster.scheduler.now
    timeline.camera_clock.set_time(manifest.exposure.readout_time - 120, now)
    assert timeline.estimate_manifest_age(manifest, now) == pytest.approx(10.5, abs=1)


@pytest.mark.parametrize(("camera_step_s", "host_step_s"), [(0, 0), (-120, 0), (0, -120)])
def test_waiting_image_keeps_its_age_across_a_reboot(camera_step_s, host_step_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base")
    manifest, uptime_s = seal_image(cluster), 20.0
    true_time = manifest.exposure.readout_time + 80
    timeline = Timeline(CameraClock(), lambda: true_time + host_step_s)
    timeline.camera_clock.set_time(true_time + camera_step_s, uptime_s)
    catalog = cluster.ledgers[SUMMIT].machine.context.catalog
    ReadoutRecords(
        SimpleNamespace(catalog=catalog, timeline=timeline, start_time=uptime_s), timeline.wall_time
    )
    assert timeline.estimate_manifest_age(manifest, uptime_s) == pytest.approx(80, abs=1)


def test_records_of_published_images_are_deleted():
    cluster = RecordingCluster(Scope.SYSTEM)
    for _ in range(3):
        cluster.publish_image()
        cluster.scheduler.advance_clock(1.0)
    assert sum(key.startswith("readout/") for key in cluster.ledgers[SUMMIT].disk.state) == 1


@pytest.mark.parametrize("clock_error_s", [-3600, 3600])
def test_age_of_a_declaration_without_a_sample_ignores_the_clock_of_another_instrument(clock_error_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.wait_for_convergence()
    summit, now = cluster.ledgers[SUMMIT], cluster.scheduler.now
    token, wall_time = summit.machine.publisher.issue_token(now), summit.get_wall_time()
    clocks = ClockComparison(SummitIdentity(token, now), wall_time + clock_error_s)
    for name, error_s, sample in (("wrong", clock_error_s, clocks), ("right", 0, None)):
        key, exposure = ObjectKey(ObjectKind.IMAGE, name), Exposure(wall_time + error_s - 3, instrument=name)
        declaration = Declaration(key, exposure, [DeclaredFile("a.fits")], token=token, clocks=sample)
        summit.machine.ingest.declare_object(declaration, now)
        assert summit.machine.context.timeline.estimate_age(key, exposure, now) == pytest.approx(3)
