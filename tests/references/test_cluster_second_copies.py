"""Second copies of images, and references that cutouts fetch, on a running cluster."""

import shutil

import pytest

from polaris_relay.model.api import Milestone
from tests.references.survey import OCEAN_LINKS, poll_until

pytestmark = pytest.mark.slow


def list_files(survey, target, pattern):
    directories = survey.cluster.list_data_directories(target)
    return [path for directory in directories for path in directory.glob(pattern)]


async def test_saved_image_survives_a_dead_host_at_every_site_in_an_ocean_outage(start_survey):
    survey = await start_survey()
    await survey.set_links(OCEAN_LINKS, "down")
    await survey.ingest_image("image", wait=Milestone.SAVED)

    async def has_second_copy():
        return (await survey.operator.get_site_status("summit")).second_copy_count

    await poll_until(has_second_copy)
    for site in survey.cluster.config.sites:
        await survey.cluster.kill_nodes(f"{site}-relay-0")
    for site in survey.cluster.config.sites:
        shutil.rmtree(*survey.cluster.list_data_directories(f"{site}-relay-0"))

    async def is_repaired():
        return len(list_files(survey, "base", "images/*/image/*")) == len(survey.paths)

    await poll_until(is_repaired)
    stored = {path.name: path.read_bytes() for path in list_files(survey, "base", "images/*/image/*")}
    assert stored == {path.name: path.read_bytes() for path in survey.paths}


async def test_cutouts_fetch_a_reference_that_is_on_another_relay(start_survey):
    survey = await start_survey(relays_per_site=3)
    await survey.ingest_image("image", survey.paths[::-1][:5], field="new")
    await survey.wait_for_batch("image")
    await survey.add_reference("field-reference", field="new")
    await survey.run_command("reprocess", "image")
    alerts = {alert.detector: alert for alert in (await survey.wait_for_batch("image+supp1")).alerts}

    async def has_released_fetched_references():
        for site in ("base", "main"):
            await survey.operator.verify_site(site)
            if len(list_files(survey, site, "references/*/field-reference/*")) != 2 * len(survey.paths):
                return False
        return True

    await poll_until(has_released_fetched_references)
    assert len(alerts) == 5
    for alert in alerts.values():
        assert (await survey.subscriber.fetch_cutout(alert.alert_id)).startswith(b"SIMPLE")


async def test_verification_reports_a_deleted_copy_of_a_file_on_two_hosts(start_survey):
    survey = await start_survey(scrub_mb_per_s=1e-4)
    await survey.set_links(OCEAN_LINKS, "down")
    await survey.ingest_image("image", wait=Milestone.SAVED)

    async def has_second_copy():
        return (await survey.operator.get_site_status("summit")).second_copy_count

    await poll_until(has_second_copy)
    (path := list_files(survey, "summit-relay-0", "images/*/image/*")[0]).unlink()
    report = await survey.operator.verify_site("summit", image_id="image")
    assert [(item.problem, item.file_names) for item in report.problems if item.subject == "image/image"] == [
        ("missing", [path.name])
    ]
