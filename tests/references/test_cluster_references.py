"""References on a running cluster: outages, rollbacks and retirement."""

import pytest

from polaris_relay.model.api import CopyState
from polaris_relay.model.errors import ConflictError, NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.references.survey import OCEAN_LINKS, list_sources, poll_until

pytestmark = pytest.mark.slow


async def test_base_publishes_with_a_reference_that_is_added_during_an_ocean_outage(start_survey):
    survey = await start_survey()
    expected_sources = list_sources(await survey.publish_image("control"))
    assert expected_sources
    await survey.set_links(OCEAN_LINKS, "blackhole")
    directory = survey.reference_paths[0].parent
    result = await survey.run_command(
        "reference", "add", directory, "--reference-id", "new", "--field", "new"
    )
    assert "site main is not answering" in result.stderr

    for image_id, reference_id in (("by-field", None), ("by-id", "new")):
        batch = await survey.publish_image(image_id, field="new", reference_id=reference_id)
        assert (batch.processing_site, list_sources(batch)) == ("base", expected_sources)
        assert await survey.wait_for_reference_id("base", image_id) == "new"

    async def is_reference_at_main():
        status = await survey.operator.get_object_status("main", ObjectKey(ObjectKind.REFERENCE, "new"))
        return status.summary.copies["main"] is CopyState.HELD

    await survey.set_links(OCEAN_LINKS, "up")
    await poll_until(is_reference_at_main)


@pytest.mark.parametrize("ledgers_per_site", [1, 3])
async def test_rolled_back_summit_takes_images_and_their_batches_use_the_new_reference(
    start_survey, ledgers_per_site
):
    """The camera's journal never sees the new reference, and only the relays of base remember it."""
    survey = await start_survey(ledgers_per_site)
    expected_sources = list_sources(await survey.publish_image("control"))
    await survey.save_snapshot("summit")
    await survey.run_command("reference", "add", survey.reference_paths[0].parent, "--reference-id", "second")
    await survey.set_links(["summit-base", *OCEAN_LINKS], "down")
    await survey.replace_disks("summit")
    for ledger in survey.cluster.config.list_ledgers("base"):
        await survey.cluster.kill_nodes(ledger)
    for ledger in survey.cluster.config.list_ledgers("base"):
        await survey.replace_disks(ledger)

    assert (await survey.ingest_image("by-field")).manifests[0].reference_id == "first"
    await survey.ingest_image("by-id", reference_id="second")
    await survey.set_links(["summit-base", *OCEAN_LINKS], "up")
    for image_id in ("by-field", "by-id"):
        assert list_sources(await survey.wait_for_batch(image_id)) == expected_sources
        for site in ("summit", "base"):
            assert await survey.wait_for_reference_id(site, image_id) == "second"


async def test_retired_reference_is_not_used_even_after_a_rollback_of_the_summit(start_survey):
    survey = await start_survey()
    await survey.add_reference(
        "mistake", survey.sky.write_reference(survey.directory / "other", field_index=1), field="field-0"
    )
    await survey.save_snapshot("summit")
    assert (await survey.publish_image("before")).alert_count == 0
    with pytest.raises(NotFoundError, match="unknown reference ID 'typo'"):
        await survey.ingest_image("typo", reference_id="typo")

    for _ in range(2):
        assert (await survey.read_json("reference", "retire", "mistake"))["pending_sites"] == []
    assert (
        "no reference 'typo'"
        in (await survey.run_command("reference", "retire", "typo", expected_status=1)).stderr
    )
    listing = await survey.read_json("reference", "list")
    assert {row["reference_id"]: row["retired"] for row in listing} == {"first": False, "mistake": True}
    with pytest.raises(ConflictError, match="is retired"):
        await survey.add_reference("mistake")

    await survey.set_links(["summit-base"], "down")
    await survey.replace_disks("summit")
    assert (await survey.ingest_image("after")).manifests[0].reference_id == "mistake"
    await survey.ingest_image("named", reference_id="mistake")
    await survey.set_links(["summit-base"], "up")
    expected_sources = list_sources(await survey.wait_for_batch("after"))
    assert expected_sources
    assert await survey.wait_for_reference_id("base", "after") == "first"
    assert (await survey.wait_for_batch("named")).empty_reason == "reference mistake is retired"

    for image_id in ("before", "named"):
        assert (await survey.read_json("reprocess", image_id))["reference_id"] == "first"
        assert list_sources(await survey.wait_for_batch(f"{image_id}+supp1")) == expected_sources


async def test_retirement_names_waiting_images_while_a_proposer_is_silent(start_survey):
    survey = await start_survey()
    await survey.publish_image("published")
    await survey.wait_for_reference_id("summit", "published")
    await survey.wait_for_reference_id("archive", "published")
    # Rule 10 of docs/commit.md: after its restart, the summit commits no resubmission until `main` returns.
    await survey.cluster.kill_nodes("main-ledger")
    await survey.cluster.kill_nodes("summit-ledger")
    await survey.cluster.start_nodes("summit-ledger")
    await survey.ingest_image("waiting", resubmit=True)
    retirement = await survey.read_json("reference", "retire", "first")
    assert (retirement["pending_sites"], retirement["affected_image_ids"]) == (["main"], ["waiting"])
    assert "published with it: waiting" in (await survey.run_command("reference", "retire", "first")).stderr
    assert (await survey.get_status("summit", "waiting")).committed_sequence is None
