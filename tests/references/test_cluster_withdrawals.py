"""`polaris withdraw` and `polaris reprocess --supersede` on a running cluster."""

import asyncio
import json

import pytest

from polaris_relay.client.reprocessing import reprocess_image, withdraw_image
from tests.references.survey import OCEAN_LINKS, list_sources, poll_until

pytestmark = pytest.mark.slow


async def list_searched_ids(survey, **options):
    return set((await survey.subscriber.search_alerts(**options))["imageId"])


async def test_operators_withdraw_and_supersede_images_during_an_ocean_outage(start_survey):
    survey = await start_survey()
    originals = [await survey.publish_image(image_id) for image_id in ("bad", "redone", "kept")]
    await survey.add_reference("second")
    await survey.set_links(OCEAN_LINKS, "blackhole")

    results = await asyncio.gather(
        survey.read_json("withdraw", "bad", "--reason", "glint"),
        withdraw_image(survey.operator, "bad", reason="glint"),
        survey.read_json("reprocess", "redone", "--supersede", "--reference-id", "second"),
        reprocess_image(survey.operator, "redone", supersede=True, reference_id="second"),
    )
    assert [results[0]["image_id"], results[1].image_id] == ["bad+supp1"] * 2
    assert [results[2]["image_id"], results[3].image_id] == ["redone+supp1"] * 2
    withdrawal, replacement = [await survey.wait_for_batch(item) for item in ("bad+supp1", "redone+supp1")]
    assert (withdrawal.withdrawn_image_id, withdrawal.withdrawal_reason) == ("bad", "glint")
    assert (replacement.withdrawn_image_ids, replacement.reference_id) == (("redone",), "second")
    assert (withdrawal.alerts, list_sources(replacement)) == ([], list_sources(originals[1]))
    assert (await survey.subscriber.fetch_cutout(replacement.alerts[0].alert_id)).startswith(b"SIMPLE")
    assert await poll_until(lambda: list_searched_ids(survey)) == {"kept", "redone+supp1"}
    assert await list_searched_ids(survey, include_withdrawn=True) == {
        "bad",
        "redone",
        "kept",
        "redone+supp1",
    }

    await survey.set_links(OCEAN_LINKS, "up")
    output = (await survey.run_command("withdraw", "bad", "redone", "--reason", "again")).stdout
    assert "image bad: already withdrawn by bad+supp1 (glint)" in output
    assert "The alerts of redone+supp1 replace it and still stand" in output
    for arguments, expected in [
        (("withdraw", "absent", "--reason", "x"), "absent"),
        (("withdraw", "bad+supp1", "--reason", "x"), "is a withdrawal"),
        (("withdraw", "kept", "--reason", " "), "invalid withdrawal reason"),
        (("reprocess", "bad"), "is withdrawn by bad+supp1"),
        (("reprocess", "kept", "--supersede", "--reference-id", "absent"), "is retired, or unknown"),
    ]:
        assert expected in (await survey.run_command(*arguments, expected_status=1)).stderr

    options = "--start", "earliest", "--no-follow", "--json", "--filter", "snr < 0"
    lines = (await survey.run_command("subscribe", *options)).stdout.splitlines()
    envelopes = sorted((item["image_id"], item["withdrawn_image_id"]) for item in map(json.loads, lines))
    assert envelopes == [
        ("bad", None),
        ("bad+supp1", "bad"),
        ("kept", None),
        ("redone", None),
        ("redone+supp1", "redone"),
    ]
    assert (await survey.subscriber.fetch_batch("bad")).batch_digest == originals[0].batch_digest
    images = {item["image_id"]: item["withdrawn_by"] for item in await survey.read_json("images")}
    assert (images["bad"], images["kept"]) == ("bad+supp1", None)
    status = await survey.read_json("status", "bad")
    assert (status["withdrawn_by"], status["withdrawn_because"]) == ("bad+supp1", "glint")
    await survey.run_command("fetch", "bad", "--output", survey.directory / "fetched")
    assert len(list((survey.directory / "fetched").iterdir())) == len(survey.paths)
