from unittest.mock import Mock

import pytest

from polaris_relay.config.cluster import SiteRole
from polaris_relay.node import step_pacing
from polaris_relay.node.step_pacing import MAX_STEP_INTERVAL_S, MIN_STEP_INTERVAL_S, StepPacer


@pytest.mark.parametrize(
    ("role", "has_backlog", "wait_ratio", "expected_s"),
    [
        (SiteRole.STANDBY, True, 0.3, MIN_STEP_INTERVAL_S),
        (SiteRole.STANDBY, True, 3.0, MAX_STEP_INTERVAL_S),
        (SiteRole.STANDBY, False, 3.0, 0.0),
        (SiteRole.ARCHIVE, True, 0.3, MAX_STEP_INTERVAL_S),
    ],
)
def test_slow_images_lengthen_the_steps_only_on_a_saturated_host(
    monkeypatch, role, has_backlog, wait_ratio, expected_s
):
    core = Mock(is_draining_backlog=has_backlog)
    core.context.role, core.images.mean_open_s, core.share_queries.has_queued_queries = role, 10.0, False
    pacer = StepPacer()
    for now in range(1, 12):
        monkeypatch.setattr(step_pacing, "time", Mock(thread_time=lambda now=now: 0.2 * now))
        monkeypatch.setattr(step_pacing, "read_thread_wait_s", lambda now=now: 0.2 * now * wait_ratio)
        intervals = pacer.choose_intervals(core, now)
    assert intervals.step_s == pytest.approx(expected_s, rel=0.01)
