import pytest
from msgspec.structs import replace

from polaris_relay.cli.report import _print_instruments
from polaris_relay.cli.time_range import parse_time_range
from polaris_relay.client.operations.listing import Listing, merge_summaries
from polaris_relay.client.operations.report import create_report, select_late_logs
from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.api import BatchSummary, CopyState, ObjectSummary
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.outages import LinkOutage
from polaris_relay.model.times import format_time, parse_time
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.protocol.network import LinkEstimate, NetworkView
from polaris_relay.protocol.publication_messages import AcceptReply, BatchTransfer
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN, Scope
from tests.publication.recording import RecordingCluster

SITES = ["summit", "base", "main", "archive"]


def create_summary(image_id: str, readout_time: float, latency_s: float | None) -> ObjectSummary:
    batch = None
    if latency_s is not None:
        delivery = Delivery(latency_s, is_on_time=latency_s < 60)
        batch = BatchSummary("00", 10, "main", readout_time + latency_s, delivery=delivery)
    copies = dict.fromkeys(SITES, CopyState.HELD)
    return ObjectSummary(
        ObjectKey(ObjectKind.IMAGE, image_id), Exposure(readout_time), 5, copies, True, batch
    )


def test_overdue_image_lowers_the_on_time_share_and_a_fresh_one_does_not(config):
    images = [("on-time", 100, 2), ("late", 200, 61), ("overdue", 300, None), ("fresh", 990, None)]
    listing = Listing([create_summary(*image) for image in images], {})
    report = create_report(config, listing, [], since=0, until=1000, wall_time=1000)
    assert report.on_time_share == pytest.approx(1 / 3)
    assert (report.late_image_ids, report.pending_image_ids) == (["late"], ["overdue", "fresh"])
    assert report.latency_s == {"p50": 2, "p99": 61, "max": 61}


def test_report_names_the_site_whose_ledger_has_lost_its_outage_records():
    """K893."""
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.scheduler.advance_clock(100.0)
    cluster.restart_ledger(MAIN)
    cluster.lose_disk(BASE)
    statuses = (get_site_status(item.machine, cluster.scheduler.now) for item in cluster.ledgers.values())
    start_times = {status.site: status.outage_log_start_time for status in statuses}
    assert list(select_late_logs(start_times, 0.0)) == ["base"]
    assert not select_late_logs(start_times, start_times["base"] + 1)


def test_withdrawn_alerts_are_counted_apart(config):
    """K806."""
    images = [create_summary(image_id, 100, 2) for image_id in ("E1", "E2", "E2+supp1")]
    outcome = BatchOutcome(1, 1, withdrawal=Withdrawal(("E2",), "bad"))
    images[-1].batch = replace(images[-1].batch, alert_count=7, outcome=outcome)
    report = create_report(config, Listing(images, {}), [], since=0, until=1000, wall_time=1000)
    assert (report.batch_count, report.alert_count, report.timeliness.withdrawn_alert_count) == (2, 17, 10)


def test_each_instrument_has_its_own_deadline_and_the_worst_are_printed_first(config, capsys):
    config = replace(config, instruments={"fast": InstrumentConfig(deadline_s=20)})
    latencies_s = {f"camera-{index}": 30 for index in range(1248)} | {"mosaic": 50, "fast": 30}
    images = [
        replace(create_summary(name, 1, latency_s), exposure=Exposure(1, instrument=name))
        for name, latency_s in latencies_s.items()
    ]
    images[-1].batch = replace(images[-1].batch, delivery=Delivery(30))  # Its gateway knew the deadline.
    report = create_report(config, Listing(images, {}), [], since=0, until=100, wall_time=100)
    assert (report.late_image_ids, report.deadline_s, len(report.instruments)) == (["fast"], None, 1250)
    _print_instruments(report)
    _, first, second, *others = capsys.readouterr().out.splitlines()
    assert first.split()[:4] + second.split()[:4] == [
        "fast",
        "20",
        "s",
        "30.00",
        "mosaic",
        "60",
        "s",
        "50.00",
    ]
    assert len(others) < 20 and "1,235 more" in others[-1]


def test_batch_that_waited_for_a_quorum_is_late_whatever_the_clock_of_its_site():
    cluster = RecordingCluster()
    for ledger in (BASE, MAIN):
        cluster.ledgers[ledger].clock_error_s = -3600
    replies = cluster.network.add_filter(AcceptReply)
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(70)
    cluster.network.filters.remove(replies)
    cluster.wait_for_convergence()
    cluster.scheduler.advance_clock(60)
    cluster.lose_disk(ARCHIVE)
    cluster.wait_for_convergence()
    summary = create_summary(image_id, cluster.checker.published[image_id].readout_time, None)
    for holder in cluster.batch_holders:
        summary.batch = holder.batches.get_summary(image_id)
        report = create_report(
            cluster.config, Listing([summary], {}), [], since=0, until=1e10, wall_time=1e10
        )
        assert report.late_image_ids == [image_id] and 70 <= report.latency_s["max"] < 100


def test_latency_metric_counts_a_batch_that_waited_across_a_restart():
    cluster = RecordingCluster(Scope.SYSTEM)
    replies = cluster.network.add_filter(AcceptReply)
    cluster.submit_object()
    cluster.scheduler.advance_clock(70)
    cluster.restart_ledger(BASE)
    cluster.advance_past_failover()
    cluster.network.filters.remove(replies)
    cluster.wait_for_convergence()
    ((latency_s, _),) = cluster.ledgers[BASE].machine.commit_latencies
    assert latency_s > 70


@pytest.mark.parametrize("ledger", [BASE, MAIN, ARCHIVE])
def test_latency_metric_of_an_emptied_ledger_counts_only_new_commits(ledger):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.submit_object()
    cluster.wait_for_convergence()
    cluster.scheduler.advance_clock(5)
    transfers = cluster.network.add_filter(BatchTransfer)
    cluster.lose_disk(ledger)
    cluster.scheduler.advance_clock(3)
    cluster.network.filters.remove(transfers)
    cluster.submit_object()
    cluster.wait_for_convergence()
    assert len(cluster.ledgers[ledger].machine.commit_latencies) == 1


def test_earliest_known_commit_time_counts():
    summaries = {site: create_summary("a", 0, None) for site in SITES[:3]}
    for summary, commit_time in zip(summaries.values(), (None, 90, 3), strict=True):
        summary.batch = BatchSummary("00", 10, "main", 1, commit_time)
    assert merge_summaries(summaries, SITES, {}).batch.availability_time == 3


def test_outage_seen_from_both_ends_is_reported_once(config):
    outages = [("ocean", 1, 5), ("ocean", 20, 30), ("ocean", 21, 32), ("ocean", 50, None), ("ocean", 51, 60)]
    recorded = [LinkOutage(*outage) for outage in outages]
    report = create_report(config, Listing([], {}), recorded, since=10, until=100, wall_time=100)
    assert report.outages == [LinkOutage("ocean", 20, 32), LinkOutage("ocean", 50, None)]
    assert report.on_time_share is None


def test_link_that_fails_again_at_once_has_one_outage(config):
    intervals = [(2.06, 10.14), (10.16, 10.41), (18.06, 26.17), (26.21, 26.51)]
    recorded = [LinkOutage("summit-base", *interval) for interval in intervals]
    report = create_report(config, Listing([], {}), recorded, since=0, until=100, wall_time=100)
    assert [(item.start_time, item.end_time) for item in report.outages] == [(2.06, 10.41), (18.06, 26.51)]


def test_link_that_flaps_while_the_cluster_starts_has_no_outage(config, tmp_path):
    down, up = NetworkView(), NetworkView(live_links={"summit-base": LinkEstimate(None, 0.002)})
    catalog = SqliteCatalog(tmp_path)
    log = OutageLog(config, "summit", catalog, 100)
    for wall_time, view in [(101, up), (101.3, down), (104, up), (140, up)]:
        log.record_view(view, wall_time)
    catalog.close()
    assert log.list_outages() == []


@pytest.mark.parametrize(("delay_s", "expected_count"), [(10, 0), (40, 1)])
def test_gateways_that_start_just_after_a_new_ledger_have_no_outage(delay_s, expected_count):
    cluster = RecordingCluster(Scope.SYSTEM)
    gateways = [process for name, process in cluster.processes.items() if "gateway" in name]
    for gateway in gateways:
        gateway.crash_process()
    cluster.scheduler.advance_clock(1)
    cluster.lose_disk(MAIN)
    cluster.scheduler.advance_clock(delay_s)
    for gateway in gateways:
        gateway.start_process()
    cluster.scheduler.advance_clock(10)
    outages = cluster.ledgers[MAIN].machine.outages.list_outages()
    assert len(outages) == expected_count


@pytest.mark.parametrize("new_deadline_s", [10, 120])
def test_past_night_keeps_its_deadline(config, new_deadline_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = cluster.submit_object().key.object_id
    cluster.wait_for_convergence()
    recorded = cluster.ledgers[MAIN].machine.batches.get_summary(image_id).delivery
    summaries = [create_summary("on-time", 100, 30), create_summary("late", 200, 70)]
    for summary in summaries:
        delivery = replace(summary.batch.delivery, deadline_s=recorded.deadline_s)
        summary.batch = replace(summary.batch, delivery=delivery)
    config = replace(config, settings=replace(config.settings, deadline_s=new_deadline_s))
    report = create_report(config, Listing(summaries, {}), [], since=0, until=1000, wall_time=1000)
    assert (report.on_time_share, report.late_image_ids) == (0.5, ["late"])
    assert report.deadline_s == report.instruments[0].deadline_s == cluster.config.settings.deadline_s


def test_outage_continues_across_a_ledger_restart_and_startup_is_no_outage(config, tmp_path):
    down, up = NetworkView(), NetworkView(live_links={"summit-base": LinkEstimate(None, 0.002)})
    catalog = SqliteCatalog(tmp_path)
    log = OutageLog(config, "summit", catalog, 100)
    for wall_time, view in [(101, down), (102, up), (110, down)]:
        log.record_view(view, wall_time)
    catalog.commit()
    restarted_log = OutageLog(config, "summit", catalog, 120)
    restarted_log.record_view(up, 125)
    catalog.close()
    assert restarted_log.list_outages() == [LinkOutage("summit-base", 110, 125)]


@pytest.mark.parametrize(
    ("older", "newer"),
    [
        ({}, {"total_bytes": 9, "saved": False}),
        ({}, {"partial": True, "missing_file_count": 1, "saved": False}),
        ({"partial": True, "missing_file_count": 1, "saved": False}, {"partial": True}),
        ({"saved": False}, {}),
    ],
    ids=["late files", "declared files", "abandoned files", "second copy"],
)
def test_only_a_site_that_knows_every_file_decides_that_an_image_is_saved(older, newer):
    summaries = [replace(create_summary("a", 0, None), **fields) for fields in (older, newer)]
    for order in (summaries, summaries[::-1]):
        merged = merge_summaries(dict(zip(SITES, order, strict=False)), SITES, {})
        assert replace(merged, copies=summaries[1].copies) == summaries[1]


def test_copy_counts_as_held_only_on_the_sites_own_report():
    merged = merge_summaries({"summit": create_summary("a", 0, None)}, SITES[:3], {"main": "timeout"})
    assert merged.copies == {"summit": "held", "base": "missing", "main": "unknown"}


@pytest.mark.parametrize("text", ["2027-01-08T03:00:00Z", " 2027-01-08 03:00", "2027-01-08t00:00-03:00"])
def test_time_without_an_offset_is_utc(text):
    assert format_time(parse_time(text, "--since")) == "2027-01-08T03:00:00.000Z"


def test_night_runs_from_noon_to_noon():
    bounds = [format_time(bound) for bound in parse_time_range("2027-01-07", None, None)]
    assert bounds == ["2027-01-07T12:00:00.000Z", "2027-01-08T12:00:00.000Z"]
    with pytest.raises(InvalidInputError, match="--night 'tonight'"):
        parse_time_range("tonight", None, None)


@pytest.mark.parametrize(
    "text", ["2027-01-08.12", "2027-01-08T03.5", "2027-01-08T03:15.5", "20270108011500Z", "2027-01-08+02:00"]
)
def test_time_that_the_standard_library_misreads_is_refused(text):
    with pytest.raises(InvalidInputError, match="--since"):
        parse_time(text, "--since")


@pytest.mark.parametrize("text", ["20270108T030000Z", "2027-01-08T03", "2027-W01-5T05:00:00,000+0200"])
def test_other_iso_8601_forms(text):
    assert format_time(parse_time(text, "--since")) == "2027-01-08T03:00:00.000Z"
