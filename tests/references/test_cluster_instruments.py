"""Several instruments on one running cluster, through the command line and the Python clients."""

import json
import time

from astropy.io import fits

from polaris_relay.client.subscriber import AsyncSubscriber
from tests.references.survey import list_sources, poll_until

TOPOLOGY = """
[instruments.north]
deadline_s = 3600
ignored_detectors = ["WAVEFRONT"]

[instruments.west]
deadline_s = 600

[instruments."south camera"]
deadline_s = 20
keywords = { field = "TILE", detector = "SLOT" }
"""
IMAGE_PROBLEM_KINDS = ("subtraction_failed", "detectors_lost", "images_partial")


def copy_files(survey, paths, name, **cards):
    """A callable card gets the file's index. The names of the copies pair with no other file."""
    (directory := survey.directory / name).mkdir()
    for index, path in enumerate(paths):
        with fits.open(path, disable_image_compression=True) as hdus:
            hdus[0].header.update(
                {key: item(index) if callable(item) else item for key, item in cards.items()}
            )
            hdus.writeto(directory / f"{name}-{index}.fits.fz")
    return sorted(directory.iterdir())


async def test_instruments_share_a_cluster(start_survey, tmp_path):
    (topology_path := tmp_path / "topology.toml").write_text(TOPOLOGY)
    survey = await start_survey(relays_per_site=1, cluster_options={"topology": topology_path})
    expected_sources = list_sources(await survey.publish_image("control"))
    journal = "--journal-directory", tmp_path / "cli-journal"

    north_references = copy_files(survey, survey.reference_paths, "north-reference", INSTRUME="north")
    await survey.run_command("reference", "add", *north_references, "--reference-id", "north-r")
    south_cards = {"INSTRUME": "south camera", "TILE": "T7", "SLOT": "slot{}".format}
    await survey.add_reference(
        "south-r", copy_files(survey, survey.reference_paths, "south-r", **south_cards)
    )
    references = await survey.read_json("reference", "list")
    assert [item["instrument"] for item in references] == [None, "north", "south camera"]

    # Each instrument has its own reference, keywords, ignored detectors and deadline.
    readout_time = time.time() - 100
    north_paths = copy_files(survey, survey.paths, "north", INSTRUME="north")
    sensor_paths = copy_files(survey, survey.paths[:1], "sensor", INSTRUME="north", DETECTOR="WAVEFRONT")
    north = await survey.publish_image("north-1", north_paths + sensor_paths, readout_time=readout_time)
    assert (north.instrument, north.reference_id, north.late) == ("north", "north-r", False)
    assert (list_sources(north), north.detector_problems) == (expected_sources, [])
    old_paths = copy_files(survey, survey.paths, "old", INSTRUME="west")
    assert (await survey.publish_image("west-1", old_paths, readout_time=time.time() - 700)).late
    south_paths = copy_files(survey, survey.paths, "south", **south_cards)
    south = await survey.publish_image("south-1", south_paths, readout_time=time.time() - 21)
    assert (south.reference_id, south.field, south.late) == ("south-r", "T7", True)
    assert south.alert_count == len(expected_sources)
    assert all(alert.detector.startswith("slot") for alert in south.alerts)

    # An instrument without a reference takes the shared one, and another's only if the operator names it.
    east_paths = copy_files(survey, survey.paths, "east", INSTRUME="east")
    assert (await survey.publish_image("east-1", east_paths)).reference_id == "first"
    east_paths = copy_files(survey, survey.paths, "east-again", INSTRUME="east", SEQUENCE=2)
    named = await survey.publish_image("east-2", east_paths, reference_id="north-r")
    assert list_sources(named) == expected_sources
    assert "INSTRUME is 'north' and the image's is 'east'" in named.detector_problems[0].reason

    focus_paths = copy_files(survey, survey.paths, "focus", INSTRUME="north", IMAGETYP="FOCUS")
    await survey.run_command(
        "ingest", *focus_paths, "--image-id", "focus", "--readout-time", "2020-01-01", *journal
    )
    fits.PrimaryHDU([1.0, 2.0, 3.0]).writeto(spectrum_path := tmp_path / "spectrum.fits")
    options = "--instrument", "spectrograph", "--archive-only", "--wait", "saved", *journal
    await survey.run_command("ingest", spectrum_path, "--image-id", "spectrum", *options)
    for image_id in ("focus", "spectrum"):
        batch = await survey.wait_for_batch(image_id)
        assert (batch.alert_count, batch.detector_problems, batch.empty_reason) == (
            0,
            [],
            "archive-only frame",
        )
    status = await survey.read_json("status")
    assert {problem["kind"] for problem in status["problems"]}.isdisjoint(IMAGE_PROBLEM_KINDS)

    # Every gateway must have the batches, because a command may ask any of them.
    for site in ("base", "main"):
        access = (
            survey.cluster.list_gateway_urls(site),
            survey.cluster.subscriber_token,
            survey.cluster.ca_path,
        )
        async with AsyncSubscriber(*access) as subscriber:
            await poll_until(lambda subscriber=subscriber: subscriber.fetch_batch("spectrum"))
            assert not (await subscriber.fetch_batch("north-1")).late
    options = "--start", "earliest", "--no-follow", "--json"
    result = await survey.run_command(
        "subscribe",
        *options,
        "--instrument",
        "south camera",
        "--instrument",
        "spectrograph",
        "--instrument",
        "north,east",
    )
    assert sorted(json.loads(line)["image_id"] for line in result.stdout.splitlines()) == [
        "south-1",
        "spectrum",
    ]
    images = await survey.read_json("images", "--since", "2000-01-01", "--instrument", "north")
    assert [(item["image_id"], item["archive_only"]) for item in images] == [
        ("focus", True),
        ("north-1", False),
    ]
    result = await survey.run_command("alerts", "--instrument", "north", "--format", "csv")
    alert_ids = [line.split(",")[0].strip('"') for line in result.stdout.splitlines()[1:]]
    assert sorted(alert_ids) == sorted(alert.alert_id for alert in north.alerts)

    async def read_report():
        options = "--since", "2000-01-01", "--instrument", "north", "--instrument", "south camera"
        report = await survey.read_json("report", *options)
        is_complete = not (report["undelivered_image_ids"] or report["unknown_image_ids"])
        return is_complete and not report["pending_image_ids"] and report

    report = await poll_until(read_report)
    assert (report["image_count"], report["late_image_ids"], report["on_time_share"]) == (3, ["south-1"], 0.5)
    deadlines = {item["instrument"]: item["deadline_s"] for item in report["instruments"]}
    assert deadlines == {"north": 3600, "south camera": 20}
