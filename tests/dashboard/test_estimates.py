from types import SimpleNamespace

import pytest

from polaris_relay.dashboard import estimates
from polaris_relay.dashboard.collector import Collector
from polaris_relay.health.cluster import evaluate_health
from polaris_relay.health.sites import Backlog
from polaris_relay.model.api import LinkStatus, NodeStatus
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import Exposure
from tests.health.test_model import CONFIG, observe_cluster


@pytest.mark.parametrize(
    ("sent_bytes", "expected_rate"),
    [
        ([900], None),
        ([900, 1000, 1100], 100),
        ([900, 1000, 0, 50], 50),
        ([0, 900, 900, 900, 900, 900, 900], 0),
    ],
    ids=["one sample", "steady", "counter reset", "burst outside the window"],
)
def test_link_rate_follows_the_counter(sent_bytes, expected_rate):
    rates = estimates.CounterRates()
    for now, value in enumerate(sent_bytes):
        link = LinkStatus("link", True, None, None, {"BULK": value}, "bbr")
        rates.add_status(SimpleNamespace(nodes=[], links=[link]), now)
    assert rates.get_rate(("link", "bulk")) == expected_rate


def test_samples_that_are_further_apart_than_the_window_give_a_rate():
    rates = estimates.CounterRates()
    for now in (0, 14, 28):
        link = LinkStatus("link", True, None, None, {"BULK": 100 * now}, "bbr")
        rates.add_status(SimpleNamespace(nodes=[], links=[link]), now)
    assert rates.get_rate(("link", "bulk")) == 100


def test_first_snapshot_has_unknown_rates():
    collector, health = Collector(SimpleNamespace(config=CONFIG)), evaluate_health(CONFIG, observe_cluster())
    collector._record_samples(health, 0)
    snapshot = collector._create_snapshot(health)
    assert snapshot.forecasts["main"].incoming_bytes_per_s is None
    assert snapshot.link_rates["summit-base"]["bulk"] is None


@pytest.mark.parametrize(("now", "expected_rate"), [(70, 100), (104, 100), (175, 50), (5000, 0)])
def test_observing_rate_is_steady_between_images_and_decays_after_the_last(now, expected_rate):
    images = [SimpleNamespace(exposure=Exposure(time), total_bytes=3500) for time in (0, 35, 70)]
    assert estimates.estimate_observing_rate(images, now) == expected_rate


@pytest.mark.parametrize(("stored_bytes_per_s", "expected_s"), [(150, 8), (100, None), (99, None)])
def test_backlog_drains_at_the_rate_that_new_images_leave(stored_bytes_per_s, expected_s):
    assert estimates.estimate_drain_time(400, stored_bytes_per_s, observing_bytes_per_s=100) == expected_s


def test_disk_forecast_subtracts_each_relays_share_of_the_backlog():
    nodes = [
        NodeStatus(name, NodeRole.RELAY, True, free_bytes) for name, free_bytes in (("a", 1100), ("b", 50))
    ]
    assert estimates.estimate_disk_full_times(SimpleNamespace(nodes=nodes), 200, 20) == {"a": 100, "b": 0}
    assert estimates.estimate_disk_full_times(SimpleNamespace(nodes=nodes), 200, 0) == {}


@pytest.mark.parametrize(("is_full", "expected_s"), [(False, 4), (True, None)])
def test_files_that_a_full_site_forwards_do_not_drain_its_backlog(is_full, expected_s):
    collector, health = Collector(SimpleNamespace(config=CONFIG)), evaluate_health(CONFIG, observe_cluster())
    health.sites["main"].backlog, health.sites["main"].status.is_full = Backlog(1, 400, False), is_full
    for now in range(2):
        link = LinkStatus("base-main-primary", True, None, None, {"BULK": 100 * now}, "bbr")
        collector._rates["base"].add_status(SimpleNamespace(nodes=[], links=[link]), now)
    assert collector._create_snapshot(health).forecasts["main"].drain_s == expected_s
