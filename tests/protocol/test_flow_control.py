import itertools
from collections import Counter

import pytest

from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import (
    INITIAL_WINDOW_IMAGES,
    MAX_WINDOW_FILES,
    MAX_WINDOW_IMAGES,
    USUAL_WINDOW_IMAGES,
    FairQueue,
    ImageWindow,
)
from polaris_relay.protocol.scheduling import SchedulingKey

INSTRUMENTS = {
    "heavy": InstrumentConfig(weight=4.0),
    "urgent": InstrumentConfig(deadline_s=20.0),
    "fast": InstrumentConfig(deadline_s=20.0, weight=13.0),
}
CONFIG = ClusterConfig({}, {}, {}, instruments=INSTRUMENTS)


def add_items(queue, instrument, count, urgency=Urgency.FRESH):
    for readout in reversed(range(count)):
        order = SchedulingKey(urgency, readout, instrument)
        queue.add_item(order, order)


def serve_items(queue, count, now=0.0):
    served = []
    for _ in range(count):
        served.append(order := queue.get_starved() or queue.get_first())
        queue.remove_item(order)
        queue.record_service(order, 1.0, now)
    return served


def test_instruments_are_served_by_weight_and_each_oldest_first():
    queue = FairQueue(CONFIG)
    add_items(queue, "light", 100)
    add_items(queue, "heavy", 100)
    served = serve_items(queue, 50)
    assert [order.readout_monotonic for order in served if order.instrument == "light"] == list(range(10))


def test_new_instrument_is_served_next_and_has_saved_no_share():
    queue = FairQueue(CONFIG)
    add_items(queue, "burst", 1000)
    serve_items(queue, 500)
    add_items(queue, "other", 100)
    served = [order.instrument for order in serve_items(queue, 20)]
    assert served[0] == "other" and served.count("other") == 10


def test_each_of_many_instruments_is_served_before_a_burst_is_served_twice():
    queue = FairQueue(CONFIG)
    add_items(queue, "burst", 1000)
    for index in range(1250):
        add_items(queue, f"camera-{index}", 1)
    assert len({order.instrument for order in serve_items(queue, 1251)}) == 1251


def test_backlog_of_many_instruments_delays_no_image_of_one_that_is_within_its_share():
    """K506. The other instruments have one image each, and those arrive twice as fast as they are served."""
    queue, names = FairQueue(CONFIG), map(str, itertools.count())
    for _ in range(10):
        for name in itertools.islice(names, 200):
            add_items(queue, name, 1)
        add_items(queue, "fast", 1)
        assert serve_items(queue, 100)[0].instrument == "fast"


def test_short_deadline_gives_an_instrument_the_first_turn_but_no_larger_share():
    queue = FairQueue(CONFIG)
    for instrument in ("first", "second", "urgent"):
        add_items(queue, instrument, 100)
    served = [order.instrument for order in serve_items(queue, 90)]
    assert served[0] == "urgent" and set(Counter(served).values()) == {30}


def test_late_work_of_an_instrument_is_displaced_only_for_its_own_deadline():
    queue = FairQueue(CONFIG)
    add_items(queue, "urgent", 100, Urgency.UNPROCESSED)
    add_items(queue, "fresh", 1000)
    shares = [Counter(order.instrument for order in serve_items(queue, 100, now)) for now in (0, 19, 20)]
    assert [share["urgent"] for share in shares] == [0, 0, 20]


def test_late_work_gets_a_fifth_once_fresh_work_has_displaced_it_for_a_deadline():
    queue = FairQueue(CONFIG)
    add_items(queue, "late", 100, Urgency.UNPROCESSED)
    add_items(queue, "fresh", 1000)
    shares = [Counter(order.instrument for order in serve_items(queue, 100, now)) for now in (0, 59, 60)]
    assert [share["late"] for share in shares] == [0, 0, 20]


def fill_window(window, instruments, file_count=1):
    """Return the number of images that `window` admits."""
    for count, instrument in enumerate(instruments):
        if not window.has_room(instrument):
            return count
        window.add_files((instrument, count), instrument, file_count)
    raise AssertionError("the window admits every image")


def test_window_keeps_room_for_other_instruments_and_is_bounded_for_any_number_of_them():
    window = ImageWindow()
    assert fill_window(window, itertools.repeat("burst")) == USUAL_WINDOW_IMAGES
    assert fill_window(window, map(str, itertools.count())) == USUAL_WINDOW_IMAGES


def test_window_admits_one_image_of_any_size_and_the_next_after_it():
    window = ImageWindow()
    assert fill_window(window, itertools.repeat("mosaic"), 20 * MAX_WINDOW_FILES) == 1
    window.remove_image(("mosaic", 0))
    assert window.load == 0 and window.has_room("mosaic")


def test_window_grows_with_prompt_batches_and_shrinks_with_slow_ones():
    window = ImageWindow()
    window.add_files("image", "camera", 1)
    for deadline_share, expected_count in ((0.01, MAX_WINDOW_IMAGES), (0.5, USUAL_WINDOW_IMAGES)):
        for _ in range(2 * MAX_WINDOW_IMAGES):
            window.record_batch("image", deadline_share)
        assert window.max_image_count == expected_count


def test_window_keeps_room_for_others_beside_an_instrument_that_exceeds_it_twice():
    window = ImageWindow()
    fill_window(window, itertools.repeat("mosaic"), 20 * MAX_WINDOW_FILES)
    assert fill_window(window, map(str, itertools.count())) == USUAL_WINDOW_IMAGES


@pytest.mark.parametrize("is_busy", [False, True])
def test_slow_batches_shrink_only_the_window_of_a_busy_stage(is_busy):
    window = ImageWindow()
    fill_window(window, itertools.repeat("camera"))
    window.adapt_limit(False, 1.0, is_busy=is_busy)
    for _ in range(MAX_WINDOW_IMAGES):
        window.record_batch(("camera", 0), 0.5)
    assert window.max_image_count == (INITIAL_WINDOW_IMAGES if is_busy else USUAL_WINDOW_IMAGES)


def test_queue_passes_over_a_refused_instrument_which_keeps_its_items():
    """K785."""
    queue = FairQueue(CONFIG)
    for instrument, urgency in (("full", Urgency.FRESH), ("a", Urgency.FRESH), ("b", Urgency.BACKLOG)):
        queue.add_item(instrument, SchedulingKey(urgency, 0.0, instrument))
    for expected in ("a", "b", None):
        assert queue.find_first_accepted(lambda instrument: instrument != "full") == expected
        queue.remove_item(expected)
    assert queue.get_first() == "full"
