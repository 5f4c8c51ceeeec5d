"""Sites whose images are in a MinIO bucket."""

import shutil
import signal

import pytest

from polaris_relay.model.api import Milestone
from polaris_relay.testbed.sky import PROFILES
from tests.references.survey import OCEAN_LINKS, list_sources, poll_until

pytestmark = pytest.mark.slow


@pytest.fixture
def start_sites(start_survey, minio, tmp_path):
    async def start(sites, keys="local_retention_days = 0", site_keys="", **options):
        tables = (
            f"[sites.{site}]\n{site_keys}\n[sites.{site}.object_store]\n"
            f'bucket = "survey"\nprefix = "{site}"\nendpoint_url = "{minio.endpoint_url}"\n{keys}\n'
            for site in sites
        )
        (topology := tmp_path / "topology.toml").write_text("".join(tables))
        cluster_options = {"topology": topology, "network": "proxy", "environments": {"*": minio.environment}}
        return await start_survey(cluster_options=cluster_options, **options)

    return start


def list_local_files(survey, site, image_id="*"):
    directories = survey.cluster.list_data_directories(site)
    return [path for directory in directories for path in directory.glob(f"images/*/{image_id}/*")]


async def wait_for_site(survey, site, is_expected):
    async def check_status():
        return is_expected(await survey.operator.get_site_status(site))

    await poll_until(check_status)


async def wait_for_offload(survey, site, image_count):
    def is_offloaded(status):
        counts = {status.held_count, status.object_store_count, status.batch_count}
        return counts == {image_count} and not list_local_files(survey, site)

    await wait_for_site(survey, site, is_offloaded)


async def fetch_files(survey, image_id, site):
    directory = survey.directory / f"fetched-{site}-{image_id}"
    await survey.run_command("fetch", image_id, "--site", site, "--output", directory)
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def read_files(survey):
    return {path.name: path.read_bytes() for path in survey.paths}


def read_objects(minio, site, image_id):
    keys = minio.list_keys("survey", prefix := f"{site}/images/{image_id}/")
    return {key.removeprefix(prefix): minio.read_object("survey", key) for key in keys}


@pytest.mark.parametrize("settings", [{}, {"scrub_mb_per_s": 1e-6}], ids=["scrubber", "no scrubber"])
async def test_lost_and_altered_objects_are_repaired_and_the_bucket_alone_rebuilds_a_site(
    start_sites, minio, settings
):
    survey = await start_sites(["archive"], ledgers_per_site=3, **settings)
    digests = [(await survey.publish_image(image_id)).batch_digest for image_id in ("first", "second")]
    await wait_for_offload(survey, "archive", 2)
    assert read_objects(minio, "archive", "first") == read_files(survey)
    await wait_for_site(survey, "summit", lambda status: not status.single_host_count)
    await survey.run_command("verify")

    names = [path.name for path in survey.paths]
    minio.alter_object("survey", f"archive/images/first/{names[0]}")
    minio.client.delete_object(Bucket="survey", Key=f"archive/images/first/{names[1]}")
    batch_key = minio.list_keys("survey", "archive/batches/")[-1]
    batch_content = minio.read_object("survey", batch_key)
    minio.alter_object("survey", batch_key)
    problems = (await survey.operator.verify_site("archive")).problems
    found = sorted((problem.subject, problem.problem, problem.file_names) for problem in problems)
    expected = [
        ("batch/second", "corrupt", []),
        ("image/first", "corrupt", [names[0]]),
        ("image/first", "missing", [names[1]]),
    ]
    if settings:
        assert found == expected
    else:  # The scrubber may have found a fault first.
        assert {subject for subject, *_ in found} <= {subject for subject, *_ in expected}
    await wait_for_site(
        survey, "archive", lambda _: read_objects(minio, "archive", "first") == read_files(survey)
    )
    await wait_for_offload(survey, "archive", 2)
    assert minio.read_object("survey", batch_key) == batch_content
    assert not minio.list_keys("survey", "archive/damaged/")

    await survey.set_links(["main-archive", "base-archive"], "down")
    await survey.replace_disks("archive")
    await wait_for_offload(survey, "archive", 2)
    statuses = [await survey.get_status("archive", image_id) for image_id in ("first", "second")]
    assert [status.summary.batch.digest for status in statuses] == digests
    assert await fetch_files(survey, "first", "archive") == read_files(survey)
    report = await survey.operator.verify_site("archive")
    assert (report.batch_count, [problem.problem for problem in report.problems]) == (2, ["unreachable"])

    # The bucket is now the only copy, and refills the other sites.
    for site in ("summit", "base", "main"):
        await survey.cluster.kill_nodes(site)
        for directory in survey.cluster.list_data_directories(site):
            shutil.rmtree(directory / "images", ignore_errors=True)
    for site in ("summit", "base", "main"):
        await survey.cluster.start_nodes(site)
    await survey.set_links(["main-archive", "base-archive"], "up")
    await wait_for_site(survey, "summit", lambda _: len(list_local_files(survey, "summit")) >= 2 * len(names))
    assert await fetch_files(survey, "second", "summit") == read_files(survey)


async def test_cutouts_and_reprocessing_use_the_bucket_and_a_silent_bucket_delays_no_batch(
    start_sites, minio
):
    survey = await start_sites(["base"])
    await survey.set_links(OCEAN_LINKS, "down")
    control = await survey.publish_image("control")
    await survey.publish_image("skipped", field="new")
    await wait_for_offload(survey, "base", 2)
    for directory in survey.cluster.list_data_directories("summit"):
        shutil.rmtree(directory / "images", ignore_errors=True)
    await survey.add_reference("field-reference", field="new", wait=Milestone.DISTRIBUTED)
    await survey.run_command("reprocess", "skipped")
    assert list_sources(await survey.wait_for_batch("skipped+supp1")) == list_sources(control)
    await wait_for_offload(survey, "base", 3)
    assert (await survey.subscriber.fetch_cutout(control.alerts[0].alert_id)).startswith(b"SIMPLE")

    minio.process.send_signal(signal.SIGSTOP)
    await survey.ingest_image("first", wait=Milestone.SAVED)
    await wait_for_site(survey, "base", lambda status: status.object_store_error and status.held_count < 3)
    batch = await survey.publish_image("second", wait=Milestone.SAVED)
    assert not batch.late and (await survey.subscriber.fetch_cutout(batch.alerts[0].alert_id))
    assert "object_store_failing" in [
        problem["kind"] for problem in (await survey.read_json("status"))["problems"]
    ]
    assert list_local_files(survey, "base", "first")
    minio.process.send_signal(signal.SIGCONT)
    await wait_for_offload(survey, "base", 5)


async def test_small_disks_release_old_images_and_a_damaged_or_emptied_bucket_is_refilled(start_sites, minio):
    image_count = 8
    survey = await start_sites(["archive"], "", f"capacity_gb = {3 * PROFILES['tiny'].frame_bytes / 1e9}")
    for index in range(image_count):
        await survey.ingest_image(f"image-{index}")
    await wait_for_site(survey, "archive", lambda status: status.object_store_count == image_count)
    assert not list_local_files(survey, "archive", "image-0")
    assert list_local_files(survey, "archive")
    minio.alter_object("survey", minio.list_keys("survey", "archive/images/image-0/")[0])
    await wait_for_site(
        survey, "archive", lambda _: read_objects(minio, "archive", "image-0") == read_files(survey)
    )

    def list_image_and_batch_keys():
        return minio.list_keys("survey", "archive/images/") + minio.list_keys("survey", "archive/batches/")

    expected_count = image_count * (len(survey.paths) + 1)
    await wait_for_site(survey, "archive", lambda _: len(list_image_and_batch_keys()) == expected_count)
    await survey.cluster.kill_nodes("archive-ledger")
    for key in minio.list_keys("survey"):
        minio.client.delete_object(Bucket="survey", Key=key)
    await survey.cluster.start_nodes("archive-ledger")
    await wait_for_site(survey, "archive", lambda _: len(list_image_and_batch_keys()) == expected_count)
