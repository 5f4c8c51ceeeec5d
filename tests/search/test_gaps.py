"""A search of a position names the images in which a detector there has no result."""

import contextlib

import pytest
from astropy.table import Table
from msgspec.structs import replace

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.batch import Batch, DetectorResult, DetectorStatus, Footprint
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry, SupplementaryManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search import gap_warnings
from polaris_relay.search.alert_query import parse_alert_query
from polaris_relay.search.index import MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.search.results import ResultSet
from polaris_relay.search.scan import AlertScanner
from polaris_relay.search.sources import SourceReader
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.gateway.conftest import gateway as gateway
from tests.search.batches import create_batch

OK, FAILED, MISSING = DetectorStatus.OK, DetectorStatus.FAILED, DetectorStatus.MISSING


def create_result(detector, status, ra=None, dec=0.0):
    """The detector is 0.2 degrees wide and high, and has no corners without `ra`."""
    corners = ra is not None and tuple(
        ((ra + x) % 360, dec + y) for x, y in ((-0.1, -0.1), (0.1, -0.1), (0.1, 0.1), (-0.1, 0.1))
    )
    return DetectorResult(
        detector, status, "cause", footprints=(Footprint(None, corners),) if corners else ()
    )


POLAR_CORNERS = tuple((ra, -89.9) for ra in (0.0, 90.0, 180.0, 270.0))
RESULTS = {
    "at-origin": (create_result("D0", FAILED, 0), create_result("D1", OK, 0.2)),
    "at-pole": (DetectorResult("D0", FAILED, footprints=(Footprint(None, POLAR_CORNERS),)),),
    "incomplete": (create_result("D0", OK, 40), create_result("D1.fits", MISSING)),
    "repaired": (create_result("D0", FAILED, 80), create_result("D1", FAILED, 80.2)),
    "unknown": (create_result("D0", FAILED),),
}
UNKNOWN_TIME = list(RESULTS).index("unknown")


def create_entries(committed, names):
    files = (FileKey(committed.manifest.object_key, f"{name}.fits", 1, bytes(32)) for name in names)
    return tuple(FileEntry(file, 0, name, file) for file, name in zip(files, names, strict=True))


def list_batches():
    for index, (image_id, results) in enumerate(RESULTS.items()):
        committed = create_committed_batch(
            Batch(image_id=image_id, results=results), SequenceNumber(1, index), index
        )
        entries = create_entries(
            committed, [result.detector for result in results if result.status is not MISSING]
        )
        yield replace(committed, manifest=replace(committed.manifest, entries=entries))
    batch = Batch(
        image_id="repaired+supp1", results=(create_result("D0", OK, 80),), parent_image_id="repaired"
    )
    committed = create_committed_batch(batch, SequenceNumber(2, 0), 3)
    fields = {name: getattr(committed.manifest, name) for name in ("sequence", "object_key", "exposure")}
    manifest = SupplementaryManifest(
        **fields, parent_image_id="repaired", parent_entries=create_entries(committed, ["D0"])
    )
    yield replace(committed, manifest=manifest)


@pytest.fixture(scope="module", params=["unindexed", "indexed", "merged"])
def search(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("gaps")
    index = AlertIndex(directory)
    with contextlib.closing(FileBatchStore(directory)) as store:
        for committed in list_batches():
            store.put_batch(committed)
        for counter in range(MIN_BATCHES_PER_FILE * (8 if request.param == "merged" else 1)):
            store.put_batch(
                create_committed_batch(create_batch(9 * counter, 9), SequenceNumber(3, counter), 0)
            )
            store.commit()
            while request.param != "unindexed" and index.update_files(store.durable):
                pass
        assert len(index.files) == (request.param != "unindexed")

        def find_alerts(expression, until=UNKNOWN_TIME):
            query = {"filter": expression, "format": "json", "until": f"1970-01-01T00:00:{until:02}"}
            results = ResultSet(None, False, set())
            list(
                AlertScanner(SourceReader(directory, index)).find_alerts(
                    parse_alert_query(query), None, None, store.durable, results
                )
            )
            assert results.join_tables()["detector"].null_count == 0
            return results.warnings

        yield find_alerts


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("cone(359.95, 0.05, 0.0005)", "at-origin (detector D0 failed)"),
        ("cone(0, 0, 0) AND snr > 5", "at-origin (detector D0 failed)"),
        ("cone(0.3, 0, 0.25)", "at-origin (detector D0 failed)"),
        ("cone(123, -89.99, 0.001)", "at-pole (detector D0 failed)"),
        ("cone(80.2, 0, 0.001) OR cone(200, 0, 0.001)", "repaired (detector D1 failed)"),
    ],
)
def test_detector_at_the_position_is_named(search, expression, expected):
    assert search(expression) == [
        f"alerts are absent where a detector covers the searched sky in 1 image: {expected}"
    ]


@pytest.mark.parametrize(
    "expression",
    [
        "",
        "snr > 5",
        "cone(0.11, 0, 0.001)",
        "cone(0.3, 0, 0.18)",
        "cone(40, 0, 0.01)",
        "cone(80, 0, 0.01)",
        "cone(45, 0, 1)",
    ],
)
def test_search_of_other_or_repaired_sky_has_no_warning(search, expression):
    assert search(expression) == []


def test_detector_with_unknown_corners_is_named_wherever_it_may_be(search):
    assert "may be absent" in (warning := search("cone(40.2, 0, 0.001)")[0])
    assert warning.endswith("1 image: incomplete (detector D1.fits missing)")
    (warning,) = search("cone(200, 50, 0.001)", until=UNKNOWN_TIME + 1)
    assert warning.endswith("1 image: unknown (detector D0 failed)")


def test_gaps_beyond_the_limit_are_counted(search, monkeypatch):
    assert "in 3 images" in search("cone(0, 0, 180)")[0]
    monkeypatch.setattr(gap_warnings, "MAX_EXAMINED_GAPS", 1)
    assert search("cone(0, 0, 180)")[-1].startswith("4 more detectors without a result are not examined")


@pytest.mark.slow
@pytest.mark.asyncio(loop_scope="module")
async def test_warning_reaches_the_client_and_the_cone_search(gateway):
    await gateway.commit_batch(Batch(image_id="at-origin", results=RESULTS["at-origin"]))
    watchlist = Table({"ra": [0.05], "dec": [0.0], "radius_deg": [0.001]})
    async with AsyncSubscriber(*gateway.harness.access, watchlist=watchlist) as subscriber:
        table = await subscriber.search_alerts()
    assert len(table) == 0 and table.meta["warnings"][0].endswith("at-origin (detector D0 failed)")
    async with gateway.send_request("/v1/scs", RA="0", DEC="0", SR="0.001") as response:
        assert '<INFO name="warning" value="alerts are absent' in await response.text()
