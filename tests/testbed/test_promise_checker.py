"""Each check passes a correct record, and fails the same record with one defect."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, NodeConfig
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.scenario.definition import Bounds
from polaris_relay.testbed.scenario.disk_monitor import DiskMonitor
from polaris_relay.testbed.scenario.frames import hash_files
from polaris_relay.testbed.scenario.record import (
    Delivery,
    DiskSample,
    DuplicateSample,
    ImageRecord,
    PathChange,
    ProcessSample,
    ProcessState,
    RunEvent,
    RunRecord,
    SubscriberRecord,
)
from polaris_relay.testbed.scenario.report import compute_goodput_mbps, create_report
from polaris_relay.testbed.scenario.timing import GroupUsage, PhaseTiming

SITES = list(STANDARD_SITES)
IMAGE_ID = get_image_key(0).object_id
DELIVERY = Delivery(IMAGE_ID, 12.0, "batch", "content", 5, False, "main")
LATE_DELIVERY = replace(DELIVERY, received_s=100.0, is_late=True)


def create_record(deliveries=(DELIVERY,), **image_values):
    """Return a run of one image. `deliveries` are those of a subscriber that stays at main."""
    image = ImageRecord(
        IMAGE_ID, 0, 10.0, 10.5, 11.0, SITES[:2], verified_sites=SITES, completeness=1, purity=1
    )
    subscribers = [
        SubscriberRecord("a", "all", "base", [DELIVERY]),
        SubscriberRecord("b", "all", "main", list(deliveries)),
    ]
    return RunRecord(
        SITES,
        60.0,
        {IMAGE_ID: replace(image, **image_values)},
        subscribers,
        [PathChange(0, ["main", "base"])],
    )


def list_failed_checks(record, expected=None):
    report = create_report(record, expected or {}, "proxy")
    names = [name.split()[0] for name, messages in report.violations.items() if messages]
    assert report.is_passed == (not names)
    return names


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({}, []),
        ({"saved_s": None}, ["P1"]),
        ({"deliveries": []}, ["P3", "P4"]),
        ({"deliveries": [DELIVERY, DELIVERY]}, ["P3"]),
        ({"deliveries": [DELIVERY, replace(DELIVERY, image_id="unknown")]}, ["P3"]),
        ({"deliveries": [replace(DELIVERY, batch_digest="other")]}, ["P3"]),
        ({"deliveries": [replace(DELIVERY, content_digest="other")]}, ["P3"]),
        ({"deliveries": [LATE_DELIVERY]}, ["P4"]),
        ({"deliveries": [replace(DELIVERY, is_late=True)]}, ["P4"]),
        ({"completeness": 0.9}, ["Alerts"]),
        ({"completeness": 0.98, "missed_count": 2}, []),
        ({"completeness": 0.98, "missed_count": 3}, ["Alerts"]),
        ({"purity": 0.98}, ["Alerts"]),
        ({"purity": None}, ["Alerts"]),
    ],
)
def test_defect_fails_exactly_its_checks(values, expected):
    assert list_failed_checks(create_record(**values)) == expected


@pytest.mark.parametrize(
    ("delivery", "outage", "reachable_sites", "expected"),
    [
        (LATE_DELIVERY, (11, 99), ["base"], []),
        (replace(LATE_DELIVERY, is_late=False), (11, 99), ["base"], ["P4"]),
        (LATE_DELIVERY, (11, 99), ["main"], ["P4"]),
        (LATE_DELIVERY, (1, 9), [], ["P4"]),
        (LATE_DELIVERY, (71, 99), [], ["P4"]),
    ],
)
def test_only_an_outage_of_its_own_path_excuses_a_late_batch(delivery, outage, reachable_sites, expected):
    record = create_record([delivery])
    record.path_changes += [PathChange(outage[0], reachable_sites), PathChange(outage[1], ["main", "base"])]
    assert list_failed_checks(record) == expected


def test_metric_outside_its_bounds_fails_the_run():
    assert list_failed_checks(create_record(), {"latency_max_s": Bounds(max=2)}) == []
    assert list_failed_checks(create_record(), {"latency_max_s": Bounds(max=1)}) == ["Scenario"]
    assert list_failed_checks(create_record(), {"goodput_mbps": Bounds(min=0)}) == ["Scenario"]


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        ([b"good", b"good", b"good", b"good"], []),
        ([b"good", b"good", b"g00d", b"good"], ["P2"]),
        ([None, b"good", b"good", None], ["P2"]),
        ([b"good", None, None, None], ["P1", "P2"]),
        ([None, b"good", None, None], ["P1", "P2"]),
    ],
)
def test_copies_are_judged_from_the_bytes_on_disk(tmp_path, contents, expected):
    (tmp_path / "a.fits").write_bytes(b"good")
    for site, content in zip(SITES, contents, strict=True):
        if content:
            directory = StoreLayout(tmp_path / site).get_object_directory(get_image_key(0))
            directory.mkdir(parents=True)
            (directory / "a.fits").write_bytes(content)
    nodes = {site: NodeConfig(site, NodeRole.RELAY, "", 1, 2, str(tmp_path / site)) for site in SITES}
    monitor = DiskMonitor(ClusterConfig(STANDARD_SITES, nodes, {}), [hash_files([tmp_path / "a.fits"])])
    record = create_record(fewest_sites=None)
    image = record.images[IMAGE_ID]
    monitor.inspect_image(image, 11.0)
    monitor.verify_image(image)
    assert list_failed_checks(record) == expected
    assert image.was_discarded_unsaved == (contents[0] is None and "P1" in expected)


def create_array_record(**values):
    """Return a run of one image of `[camera]` and 200 of an array, of which the last has `values`."""
    record = create_record()
    for index in range(200):
        image = replace(record.images[IMAGE_ID], image_id=f"fast-{index}", frame_index=1, camera_name="fast")
        record.images[image.image_id] = replace(image, **values) if index == 199 else image
        for subscriber in record.subscribers:
            subscriber.deliveries.append(replace(DELIVERY, image_id=image.image_id))
    return record


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({}, []),
        ({"detections_digest": "other"}, ["Alerts"]),
        ({"completeness": 0.94}, ["Alerts"]),
        ({"deadline_s": 0.5}, ["P4"]),
    ],
)
def test_image_of_an_array_is_judged_by_its_frame_and_its_own_deadline(values, expected):
    assert list_failed_checks(create_array_record(**values)) == expected


def test_punctual_array_does_not_hide_a_late_camera():
    record = create_array_record()
    record.subscribers[1].deliveries[0] = LATE_DELIVERY
    assert list_failed_checks(record) == ["P4"]
    rows = create_report(record, {}, "proxy").cameras
    assert [(row.name, row.p99_s, row.late_count) for row in rows] == [(None, 90.0, 1), ("fast", 2.0, 0)]


def test_timing_names_the_last_relay_and_covers_only_the_time_until_delivery():
    shares = {"main": {"main-relay-0": (10.5, 100), "main-relay-1": (11.5, 300)}}
    record = create_record(relay_shares=shares)
    # The worker computes from 10 s to 11 s, waits for the disk until 11.5 s, and computes again after 70 s.
    rows = [(10, 0, 0, 0), (11, 1, 1, 0), (11.5, 1, 0, 1), (12, 1, 0, 0), (80, 50, 1, 0)]
    record.process_samples = [
        ProcessSample(time_s, {7: ProcessState("main workers", user_s, 0.0, runnable_count, disk_count)})
        for time_s, user_s, runnable_count, disk_count in rows
    ]
    timing = create_report(record, {}, "proxy").timing
    phases = {phase.name: phase for phase in timing.phases}
    assert phases["main relays"] == PhaseTiming("main relays", 2, 0.5, 1.5, 1.5, "main-relay-1", 1.5)
    assert (phases["main workers"].last_s, phases["subscribers"].last_s) == (1.0, 2.0)
    assert timing.groups == [GroupUsage("main workers", [7], 0.5, 0.0, 0.5, 0.0, 0.5, 0.25, 0.25)]


@pytest.mark.parametrize(
    ("stored_mb", "fault_events"),
    [
        ([0, 0, 0, 0, 10, 20, 30, 40, 50], [RunEvent(2.5, "restore", True)]),
        ([0, 10, 10, 10, 10, 20, 30, 40, 50], [RunEvent(1.5, "cut", False), RunEvent(3.5, "restore", True)]),
    ],
    ids=["outage", "outage-during-an-image"],
)
def test_goodput_excludes_the_outage_before_the_catch_up(stored_mb, fault_events):
    samples = [
        DiskSample(time_s, {"base": 50 * 10**6, "main": size * 10**6}, {})
        for time_s, size in enumerate(stored_mb)
    ]
    assert compute_goodput_mbps(samples, fault_events) == 80


def test_goodput_includes_a_stall_after_the_link_returns():
    samples = [
        DiskSample(time_s, {"base": 60 * 10**6, "main": size * 10**6}, {})
        for time_s, size in enumerate([0] * 6 + [10, 20, 30, 40, 50])
    ]
    assert compute_goodput_mbps(samples, [RunEvent(0.0, "restore", True)]) == 40


def test_lost_tail_duplicates_after_one_cut_do_not_hide_a_resend_after_another():
    record = create_record(arrival_s=dict.fromkeys(SITES, 21.0))
    record.images["second"] = ImageRecord("second", 0, 40.0, arrival_s=dict.fromkeys(SITES, 51.0))
    record.fault_events = [RunEvent(time_s, "RESTORE", is_recovery=True) for time_s in (20.0, 50.0)]
    rows = [(20, 0, 0), (23, 0, 500), (50, 0, 500), (53, 300, 500)]
    record.duplicate_samples = [DuplicateSample(*row) for row in rows]
    assert create_report(record, {}, "proxy").metrics.resent_bytes == 300
