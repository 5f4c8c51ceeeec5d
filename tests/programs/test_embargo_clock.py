"""No single wall clock ends an embargo (K774). All times are virtual."""

import math

import pytest

from polaris_relay.model.errors import EmbargoError
from polaris_relay.model.manifest import Exposure
from polaris_relay.security.access import PUBLIC
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.programs.test_declarations import create_client
from tests.programs.test_file_terms import EMBARGO_S, define_programs, get_visible_status
from tests.publication.recording import RecordingCluster
from tests.simulation.test_sealing import upload_once, wait_for_manifest


def step_clock(cluster, ledger, step_s):
    context = cluster.ledgers[ledger].machine.context
    get_wall_time = context.get_wall_time
    context.get_wall_time = lambda: get_wall_time() + step_s
    cluster.scheduler.advance_clock(5.0)


def submit_image(cluster):
    image = cluster.camera.create_submission()
    upload_once(cluster, create_client(image, Exposure(1.0, program="survey")))
    wait_for_manifest(cluster, image, MAIN)
    return image


@pytest.fixture
def cluster():
    define_programs(cluster := RecordingCluster(Scope.SYSTEM))
    cluster.scheduler.advance_clock(5.0)
    return cluster


def check_embargo(cluster, image):
    with pytest.raises(EmbargoError):
        get_visible_status(cluster, image, PUBLIC)
    cluster.scheduler.advance_clock(EMBARGO_S)
    assert get_visible_status(cluster, image, PUBLIC)


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize(("ledger", "step_s"), [(MAIN, 1e6), (SUMMIT, 1e6), (MAIN, -1e6)])
def test_step_of_one_clock_does_not_move_the_end(cluster, ledger, step_s, is_isolated):
    image = submit_image(cluster)
    if is_isolated:
        cluster.cut_links(*cluster.config.links)
    step_clock(cluster, ledger, step_s)
    check_embargo(cluster, image)


def test_summit_clock_that_is_behind_does_not_shorten_the_embargo(cluster):
    step_clock(cluster, SUMMIT, -1e6)
    check_embargo(cluster, submit_image(cluster))


def test_ledger_that_restarts_in_isolation_continues_from_its_stored_samples(cluster):
    image = submit_image(cluster)
    cluster.scheduler.advance_clock(11.0)
    cluster.cut_links(*cluster.config.links)
    cluster.ledgers[MAIN].crash_process()
    cluster.ledgers[MAIN].start_process()
    step_clock(cluster, MAIN, 1e6)
    check_embargo(cluster, image)


def test_gateway_learns_the_confirmed_time(cluster):
    step_clock(cluster, MAIN, 1e6)
    wall_time = cluster.ledgers[SUMMIT].get_wall_time()
    assert cluster.gateways
    for gateway in cluster.gateways.values():
        confirmed_time = gateway.machine.site_clocks.get_confirmed_time(cluster.scheduler.now)
        assert math.isclose(confirmed_time, wall_time, rel_tol=0, abs_tol=1.0)
