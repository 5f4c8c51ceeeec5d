"""The age of a waiting image after a restart of its ledger and a backward step of the camera's clock."""

import pytest

from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_references import seal_image

NO_CLOCK_SURVIVES = pytest.mark.xfail(strict=True, reason="K137: a reboot leaves only the camera's clock")


@pytest.mark.parametrize("clock_offset_change_s", [0, pytest.param(500, marks=NO_CLOCK_SURVIVES)])
def test_waiting_image_keeps_its_age(clock_offset_change_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base")
    manifest, summit = seal_image(cluster), cluster.ledgers[SUMMIT]
    cluster.scheduler.advance_clock(10.0)
    summit.clock_error_s += clock_offset_change_s  # A reboot changes the offset between a host's two clocks.
    cluster.restart_ledger(SUMMIT)
    timeline, now = summit.machine.context.timeline, cluster.scheduler.now
    timeline.camera_clock.set_time(manifest.exposure.readout_time - 120, now)
    assert timeline.estimate_manifest_age(manifest, now) == pytest.approx(10.5, abs=1)


def test_records_of_published_images_are_deleted():
    cluster = RecordingCluster(Scope.SYSTEM)
    for _ in range(3):
        cluster.publish_image()
        cluster.scheduler.advance_clock(1.0)
    assert sum(key.startswith("readout/") for key in cluster.ledgers[SUMMIT].disk.state) == 1
