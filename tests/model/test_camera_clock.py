import random

from polaris_relay.model.camera_clock import CameraClock, ClockSample
from polaris_relay.model.sequence import create_epoch


def test_wall_clock_gives_the_age_only_until_a_sample_arrives():
    sender, receiver = CameraClock(), CameraClock()
    assert receiver.estimate_time(None, wall_time=5000, now=70) == 5000
    sender.set_time(1000, monotonic_time=5)
    receiver.merge_sample(sender.create_sample(now=8), sent_time=68)
    assert receiver.estimate_time(None, wall_time=5000, now=70) == 1005


def test_only_a_newer_sample_replaces_the_offset():
    clock = CameraClock()
    clock.set_time(1000, monotonic_time=50)
    clock.merge_sample(ClockSample(1000, age_s=9.9), sent_time=60)
    assert clock.estimate_time(None, wall_time=0, now=50) == 1000
    clock.merge_sample(ClockSample(2000, age_s=0), sent_time=60)
    assert clock.estimate_time(None, wall_time=0, now=60) == 2000


def test_sample_that_returns_from_a_peer_does_not_add_its_delay_to_the_offset():
    clock = CameraClock()
    clock.set_time(1000, monotonic_time=50)
    clock.merge_sample(clock.create_sample(now=51), sent_time=54)
    assert clock.estimate_time(None, wall_time=0, now=60) == 1010


def test_sample_applies_only_to_its_instrument_and_an_attachment_does_not_displace_it():
    sender, receiver = CameraClock(), CameraClock()
    sender.set_time(1000, 5, "A")
    sender.set_time(3000, 7)
    receiver.merge_sample(sender.create_sample(now=8), sent_time=68)
    times = [receiver.estimate_time(name, wall_time=5000, now=70) for name in ("A", "B", None)]
    assert times == [1005, 5000, 5000]


def test_epoch_follows_the_previous_one_after_the_clock_steps_back():
    previous_epoch = create_epoch(1.8e9, random.Random(0))
    assert create_epoch(1.8e9 - 86_400, random.Random(1), previous_epoch) > previous_epoch
