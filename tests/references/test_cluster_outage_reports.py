"""What the operator's commands say about images that one side of an outage has not heard of."""

import asyncio
import time

import pytest

from polaris_relay.client import Declaration, DeclaredFile, Exposure, Milestone, ObjectKey, ObjectKind
from tests.references.survey import OCEAN_LINKS, poll_until

pytestmark = pytest.mark.slow


async def test_commands_do_not_trust_the_sites_behind_an_ocean_outage(start_survey):
    survey = await start_survey(relays_per_site=1)

    async def is_held(site, image_id, file_count):
        status = await survey.get_status(site, image_id)
        entries = [entry for manifest in status.manifests for entry in manifest.entries]
        return status.summary.copies[site] == "held" and len(entries) == file_count

    async def list_problems(site, *options):
        report = (await survey.read_json("verify", *options, expected_status=1))["sites"][site]
        return {(problem["subject"], problem["problem"]) for problem in report["problems"]}

    await survey.publish_image("extended", survey.paths[:-1])
    await poll_until(lambda: is_held("main", "extended", len(survey.paths) - 1))
    await survey.set_links(OCEAN_LINKS, "down")
    for image_id in ("extended", "new"):
        await survey.ingest_image(image_id)
    await poll_until(lambda: is_held("base", "extended", len(survey.paths)))

    expected = {("image/extended", "missing"), ("image/new", "missing")}
    assert await list_problems("main", "--site", "main") >= expected
    assert await list_problems("archive") >= expected
    assert ("image/extended", "missing") in await list_problems("main", "--image", "extended")
    copies = (await survey.read_json("status", "extended"))["copies"]
    assert copies == {"summit": "held", "base": "held", "main": "missing", "archive": "missing"}

    await survey.run_command("status", "absent", expected_status=1)
    for ledger in ("summit-ledger", "base-ledger"):
        await survey.cluster.kill_nodes(ledger)
    await asyncio.gather(
        survey.run_command("status", "new", expected_status=75),
        survey.run_command("fetch", "new", "--output", survey.directory / "new", expected_status=75),
        survey.run_command("reprocess", "new", "--timeout", "2", expected_status=75),
    )
    assert await list_problems("summit", "--site", "main") == {("site/summit", "unreachable")}


async def test_listing_has_the_pending_images_of_an_ocean_outage_while_the_gateway_link_is_up(start_survey):
    survey = await start_survey(relays_per_site=1)

    async def is_main_cut_off():
        return {"summit", "base"} <= set((await survey.operator.get_site_status("main")).unreachable_sites)

    key = ObjectKey(ObjectKind.REFERENCE, "incomplete")
    await survey.camera.declare_object(Declaration(key, Exposure(time.time()), [DeclaredFile("D000.fits")]))
    await survey.set_links(["public-internet"], "up")
    await survey.set_links(OCEAN_LINKS, "down")
    await survey.ingest_image("pending", reference_id="incomplete", wait=Milestone.SAVED)
    await poll_until(is_main_cut_off)
    assert [image["image_id"] for image in await survey.read_json("images")] == ["pending"]


async def test_commands_do_not_deny_an_image_that_a_cut_off_summit_holds(start_survey):
    survey = await start_survey(relays_per_site=1)

    async def is_summit_cut_off():
        statuses = await asyncio.gather(*map(survey.operator.get_site_status, ("base", "main")))
        return all("summit" in status.unreachable_sites for status in statuses)

    await survey.publish_image("published")
    await survey.set_links(["summit-base"], "down")
    await survey.ingest_image("held")
    await poll_until(is_summit_cut_off)
    listing = await survey.run_command("images", expected_status=75)
    assert "published" in listing.stdout and "the summit is unreachable" in listing.stderr
    output = "--output", survey.directory / "fetched"
    await survey.run_command("fetch", "--since", "2000-01-01", *output, expected_status=75)
    await survey.run_command("fetch", "held", "--batch", expected_status=75)
    await survey.run_command("fetch", "published", "--batch")
    await survey.run_command("fetch", "held", *output)
    assert "main-ledger: attested" in (await survey.run_command("attest", "--yes", "--site", "main")).stdout
