"""Histories and light curves at a real gateway equal a brute-force search."""

import asyncio
import contextlib
import os
import signal
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import pytest
import pytest_asyncio
from astropy import units
from mocpy import MOC

from polaris_relay.client import AsyncSubscriber, RetryableError
from polaris_relay.model.times import format_time
from polaris_relay.publication.epoch_terms import EpochTerms
from polaris_relay.search import history_files
from polaris_relay.security.tokens import issue_token
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_random_batch
from tests.gateway.conftest import gateway as gateway
from tests.gateway.session import list_processes
from tests.polling import wait_until
from tests.search.test_alert_search import get_data_directory, list_index_files
from tests.search.visits import (
    CENTERS,
    PROGRAM,
    START_TIME,
    BruteForce,
    create_visits,
    list_sources,
    list_visible,
)

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

NJY_PER_COUNT = 10 ** (0.4 * 1.4)


def create_subscriber(gateway, has_program=False, **options):
    programs = [PROGRAM] * has_program
    token = issue_token(gateway.harness.config, "test", programs=programs, requests_per_s=10_000)
    return AsyncSubscriber(gateway.url, token, gateway.ca_path, **options)


def find_query_pid(gateway):
    (pid,) = (
        pid
        for pid, parent_pid in list_processes().items()
        if parent_pid == gateway.process.pid
        and b"gateway_queries" in Path(f"/proc/{pid}/cmdline").read_bytes()
    )
    return pid


async def commit_visits(gateway, visits):
    for visit in visits:
        gateway.harness.commit_batch(visit.committed, None)
    async with create_subscriber(gateway, True, start="earliest", filter="FALSE") as subscriber:
        pending = {visit.batch.image_id for visit in visits}
        async for batch in subscriber:
            pending.discard(batch.image_id)
            if not pending:
                break


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def visits(gateway):
    """They commit in a random order, as after an outage. The last five are outside the index."""
    visits = create_visits()
    shuffled = [visits[index] for index in np.random.default_rng(2).permutation(len(visits))]
    for part in shuffled[:20], shuffled[20:-5]:
        file_count = len(list_index_files(gateway))
        await commit_visits(gateway, part)
        await gateway.wait_for_status(200, "/v1/alerts", limit=1)
        await wait_until(lambda file_count=file_count: len(list_index_files(gateway)) > file_count)
    await commit_visits(gateway, shuffled[-5:])
    return visits


def compute_histories(visits, has_program):
    search = BruteForce(visits, has_program)
    return {
        alert.alert_id: search.find_history(visit, alert) for visit in search.visits for alert in visit.alerts
    }


@pytest.fixture(scope="module")
def histories(visits):
    return [compute_histories(visits, has_program) for has_program in (False, True)]


async def read_alert_ids(gateway, has_program, condition):
    options = {"start": "earliest", "follow": False, "filter": condition}
    async with create_subscriber(gateway, has_program, **options) as subscriber:
        return {alert.alert_id async for batch in subscriber for alert in batch.alerts}


def list_conditions(histories):
    """Return conditions that determine each count and each first time, and the magnitude within 0.1."""
    ids_by_condition = defaultdict(set)
    for alert_id, (count, first_mjd, *magnitudes) in histories.items():
        ids_by_condition["history.count " + ("IS NULL" if count is None else f"= {count}")].add(alert_id)
        ids_by_condition["history.firstMjd " + (f"= {first_mjd!r}" if count else "IS NULL")].add(alert_id)
        names = "history.previousMagnitude", "history.previousBandMagnitude"
        for name, magnitude in zip(names, magnitudes, strict=True):
            condition = f"{name} IS NULL"
            if magnitude is not None:
                bin_index = int(magnitude * 8)
                condition = f"{name} >= {bin_index / 8} AND {name} < {(bin_index + 1) / 8}"
            ids_by_condition[condition].add(alert_id)
    return ids_by_condition


@pytest.mark.parametrize("step", [1, -1])
async def test_hidden_epochs_do_not_depend_on_which_visit_a_gateway_stores_first(tmp_path, step):
    """K1060. The public visits arrive first if `step` is 1, and last if it is -1."""
    visits = sorted(create_visits(), key=lambda visit: step * bool(visit.exposure.program))
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        terms = EpochTerms(store)
        for visit in visits:
            store.put_batch(visit.committed)
            hidden_epochs = frozenset().union(*terms.get_program_epochs().values())
            assert (visit.committed.manifest.sequence.epoch in hidden_epochs) == bool(visit.exposure.program)


@pytest.mark.parametrize("has_program", [False, True])
async def test_streams_have_the_histories_of_a_brute_force_search(gateway, histories, has_program):
    assert max(count or 0 for count, *_ in histories[has_program].values()) > 5
    assert any(histories[True][alert_id] != history for alert_id, history in histories[False].items())
    for condition, expected_ids in list_conditions(histories[has_program]).items():
        assert await read_alert_ids(gateway, has_program, condition) == expected_ids, condition


async def assert_search_has_histories(gateway, visits, histories):
    withdrawn = {alert.alert_id for visit in visits if visit.is_withdrawn for alert in visit.alerts}
    async with create_subscriber(gateway) as subscriber:
        for count in range(3):
            table = await subscriber.search_alerts(filter=f"history.count = {count}")
            expected_ids = {alert_id for alert_id, row in histories[False].items() if row[0] == count}
            assert set(table["alertId"]) - withdrawn == expected_ids - withdrawn


async def test_damaged_history_files_are_replaced_and_change_no_result(gateway, visits, histories):
    await assert_search_has_histories(gateway, visits, histories)
    directory = get_data_directory(gateway) / history_files.DIRECTORY_NAME
    paths = [directory / path.stem for path in list_index_files(gateway)]
    await wait_until(lambda: all(map(Path.exists, paths)))
    contents = [path.read_bytes() for path in paths]
    paths[0].write_bytes(contents[0][:100] + bytes(len(contents[0]) - 100))
    paths[1].write_bytes(b"")
    await assert_search_has_histories(gateway, visits, histories)
    await wait_until(lambda: [path.exists() and path.read_bytes() for path in paths] == contents)


@pytest.mark.parametrize("has_program", [False, True])
async def test_light_curves_equal_a_brute_force_search(gateway, visits, has_program):
    search, statuses = BruteForce(visits, has_program), Counter()
    async with create_subscriber(gateway, has_program) as subscriber:
        positions = [
            *CENTERS,
            (-0.0001, 0.0),
            *(row for center in CENTERS for row in list_sources(center)[:9]),
        ]
        for index, (ra, dec) in enumerate(positions):
            radius_arcsec = 1.5 if index % 3 else 0.7
            points = await subscriber.list_light_curve_points(ra, dec, radius_arcsec=radius_arcsec)
            found = {
                point.image_id: (
                    point.status,
                    point.alert_id,
                    point.limiting_flux and round(point.limiting_flux / NJY_PER_COUNT, 3),
                )
                for point in points
            }
            assert found == search.find_light_curve(ra, dec, radius_arcsec), (ra, dec)
            times = [point.midpoint_mjd_tai for point in points]
            assert len(found) == len(points) and times == sorted(times)
            statuses.update(point.status for point in points)
    assert len(statuses) == 3 and min(statuses.values()) > 20


async def test_light_curve_takes_an_instrument_and_a_time_range(gateway, visits):
    async with create_subscriber(gateway, True, instrument="camera-0") as subscriber:
        time_range = format_time(START_TIME + 12), format_time(START_TIME + 42)
        table = await subscriber.fetch_light_curve(0, 0, *time_range, radius_arcsec=60)
        assert sorted(table["image_id"]) == ["visit-12", "visit-22", "visit-32"]
        assert (table["flux"].unit, table.meta["is_complete"]) == (units.nJy, True)
        assert len(await subscriber.fetch_light_curve(100, 20)) == 0


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ({"dec": 0}, "invalid ra ''"),
        ({"ra": "nan", "dec": 0}, "invalid ra 'nan'"),
        ({"ra": 0, "dec": 91}, "invalid dec '91': expected -90 to 90 degrees"),
        ({"ra": 0, "dec": 0, "radius_arcsec": 61}, "invalid radius_arcsec '61'"),
    ],
)
async def test_invalid_position_is_refused(gateway, query, message):
    status, body = await gateway.fetch_json("/v1/lightcurve", **query)
    assert status == 400 and message in body["error"]


@pytest.mark.parametrize("has_program", [False, True])
async def test_coverage_lists_the_visible_exposures_of_a_region(gateway, visits, has_program):
    region = MOC.from_cone(lon=0 * units.deg, lat=90 * units.deg, radius=30 * units.arcsec, max_depth=20)
    async with create_subscriber(gateway, has_program) as subscriber:
        images = await subscriber.list_covering_images(region, allow_partial=True)
    polar = [visit for visit in list_visible(visits, has_program) if visit.wcs.wcs.crval[1] == 90]
    assert [image.image_id for image in images] == list(dict.fromkeys(visit.exposure_id for visit in polar))
    assert [image.image_id for image in images if not image.probability] == [
        visit.exposure_id for visit in polar if not visit.batch.results
    ]


async def test_gateway_that_is_cut_off_refuses_a_light_curve(gateway, visits):
    gateway.harness.is_partitioned = True
    try:
        await gateway.wait_for_status(503, "/v1/lightcurve", ra=0, dec=0)
        async with create_subscriber(gateway) as subscriber:
            with pytest.raises(RetryableError, match="would be incomplete"):
                await subscriber.fetch_light_curve(0, 0)
            table = await subscriber.fetch_light_curve(0, 0, allow_partial=True)
            assert len(table) and not table.meta["is_complete"]
    finally:
        gateway.harness.is_partitioned = False
    await gateway.wait_for_status(200, "/v1/lightcurve", ra=0, dec=0)


async def test_stopped_query_process_delays_only_the_streams_with_a_history(gateway, visits):
    """All streams have the same token, and those that replay would occupy its bulk slot."""
    pid = find_query_pid(gateway)
    async with gateway.open_stream(filter="history.count = 0") as waiting, gateway.open_stream() as plain:
        os.kill(pid, signal.SIGSTOP)
        try:
            await gateway.commit_image("fresh", 2000)
            assert await plain.read_image_ids(1) == ["fresh"]
            async with (
                gateway.open_stream(start="earliest", filter="history.count = 1"),
                gateway.open_stream(start="earliest", filter="history.count = 2"),
                gateway.open_stream(start="earliest") as replay,
            ):
                await replay.read_image_ids(len(list_visible(visits, False)) + 1)
            assert (await asyncio.wait_for(waiting.read_event(), 30))[0] == "heartbeat"
        finally:
            os.kill(pid, signal.SIGCONT)
        assert (await waiting.read_until("batch"))["alert_count"] == 2000


async def test_stalled_reader_resumes_its_batch_although_the_history_has_changed(gateway, visits):
    """The batches have equal positions and times, and the later ones displace the cached payload."""
    stall_count = (await gateway.fetch_counters()).get("polaris_stalled_deliveries_total", 0)
    batches = [create_random_batch(f"large-{index}", 40_000, 5) for index in range(3)]
    condition = "history.firstMjd IS NULL OR history.firstMjd < midpointMjdTai"
    async with gateway.open_stream(filter=condition) as stalled:
        await gateway.commit_batch(batches[0])
        await gateway.wait_for_counter("polaris_stalled_deliveries_total", stall_count + 1)
        async with gateway.open_stream() as other:
            for batch in batches[1:]:
                await gateway.commit_batch(batch, readout_time=START_TIME)
            await other.read_image_ids(2)
        assert len((await stalled.read_until("batch", image_id="large-0"))["alerts"]) == 40_000
    _, batch = await gateway.fetch_json("/v1/images/large-0/batch", filter=condition)
    assert len(batch["alerts"]) < 100  # Only those that coincide with an alert of another test.
