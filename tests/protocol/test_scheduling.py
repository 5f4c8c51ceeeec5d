import pytest

from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.scheduling import (
    MIN_STRAGGLER_GRACE_S,
    ReadoutTracker,
    SchedulingKey,
    StragglerDetector,
)

CONFIG = ClusterConfig({}, {}, {}, instruments={"fast": InstrumentConfig(deadline_s=20.0)})


def test_older_image_is_served_first_until_its_deadline():
    keys = [SchedulingKey(Urgency.FRESH, 0.0), SchedulingKey(Urgency.FRESH, 35.0)]
    first_keys = [min(key.apply_deadline(CONFIG, now) for key in keys) for now in (59.9, 60.0)]
    assert first_keys == keys


def test_deadline_never_promotes_an_object():
    key = SchedulingKey(Urgency.BACKLOG, 0.0)
    assert key.apply_deadline(CONFIG, 100.0) == key


def test_deadline_is_that_of_the_instrument():
    key = SchedulingKey(Urgency.FRESH, 0.0, "fast")
    assert [key.apply_deadline(CONFIG, now).is_fresh for now in (19.9, 20.0)] == [True, False]


def test_first_readout_time_stands():
    tracker = ReadoutTracker()
    assert [tracker.record_readout("image", time) for time in (5.0, 4.0)] == [5.0, 5.0]
    assert (tracker.get_age_s("image", 7.0), tracker.get_age_s("unknown", 7.0)) == (2.0, None)


@pytest.mark.parametrize(("share_duration_s", "grace_s"), [(0.1, MIN_STRAGGLER_GRACE_S), (10.0, 10.0)])
def test_busy_relays_get_as_long_again_once_half_have_finished(share_duration_s, grace_s):
    detector = StragglerDetector()
    detector.record_progress(1, 3, 0.0, now=0.0)
    detector.record_progress(2, 2, share_duration_s, now=100.0)
    detector.record_progress(3, 1, share_duration_s + 1, now=101.0)
    assert not detector.has_timed_out(100.0 + grace_s - 0.01)
    assert detector.has_timed_out(100.0 + grace_s)
