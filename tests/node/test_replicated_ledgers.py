"""Running clusters commit every image while hosts fail and ledgers restart in an outage."""

import asyncio
import shutil
from pathlib import Path

import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.deployment.topology import OCEAN_LINKS
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.network.conditions import LinkChange
from tests.deployment.loopback import run_polaris
from tests.node.test_site_faults import TIMEOUT_S, run_survey

pytestmark = pytest.mark.slow


async def change_links(cluster, names, state):
    for name in names:
        await cluster.change_link(name, LinkChange(state=state))


async def wait_for_status(cluster, site, predicate):
    """Return the first status of `site` for which `predicate` holds."""
    async with AsyncOperatorClient(cluster.config) as operator, asyncio.timeout(TIMEOUT_S):
        while True:
            status = (await operator.query_sites(operator.get_site_status, [site]))[site]
            if not isinstance(status, Exception) and predicate(status):
                return status
            await asyncio.sleep(0.1)


async def wait_for_ledger(cluster, ledger, predicate):
    async with AsyncOperatorClient(cluster.config) as operator, asyncio.timeout(TIMEOUT_S):
        await cluster.wait_until_ready(ledger)
        while not predicate(await operator.get_ledger_status(ledger)):
            await asyncio.sleep(0.1)


async def wait_for_attestation_hint(cluster, *image_ids):
    def has_hints(status):
        return all("`polaris attest --yes`" in status.commit_waits.get(item, "") for item in image_ids)

    await wait_for_status(cluster, "summit", has_hints)


async def receive_batches(survey, image_count):
    batches = [await asyncio.wait_for(anext(survey.batches), TIMEOUT_S) for _ in range(image_count)]
    assert all(batch.alert_count > 0 and not batch.detector_problems for batch in batches)
    return {batch.image_id for batch in batches}


async def find_active_host(cluster, site):
    """Return the active ledger of `site`, with the relay and the gateway at the same index."""
    status = await wait_for_status(cluster, site, lambda status: status.is_recovered)
    index = cluster.config.list_ledgers(site).index(status.active_ledger)
    return [name for role in NodeRole for name in cluster.config.list_nodes(site, role)[index : index + 1]]


async def test_images_commit_after_restarts_while_main_is_unreachable(tiny_cluster):
    cluster = tiny_cluster
    async with run_survey(cluster) as survey:
        await survey.observe_image()
        await cluster.kill_nodes("main")
        await wait_for_status(cluster, "summit", lambda status: "main" in status.unreachable_sites)

        await change_links(cluster, ["summit-base"], "blackhole")
        for _ in range(2):
            await survey.submit_image(wait=Milestone.HELD)
        await cluster.kill_nodes("summit-ledger")
        await cluster.start_nodes("summit-ledger")
        await change_links(cluster, ["summit-base"], "up")
        await survey.observe_image()
        await wait_for_attestation_hint(cluster, "image-1", "image-2")
        output = await asyncio.to_thread(run_polaris, "status", "image-1", "--config", cluster.config_path)
        assert "polaris attest --yes" in " ".join(output.split())
        arguments = "attest", "--config", cluster.config_path
        assert "two batches" in await asyncio.to_thread(run_polaris, *arguments, expected_status=2)
        await wait_for_attestation_hint(cluster, "image-1", "image-2")
        assert "summit-ledger: attested" in await asyncio.to_thread(run_polaris, *arguments, "--yes")
        assert await receive_batches(survey, 2) == {"image-1", "image-2"}

        await cluster.kill_nodes("base-ledger")
        for _ in range(2):
            await survey.submit_image()
        shutil.rmtree(*cluster.list_data_directories("base-ledger"))
        await cluster.start_nodes("base-ledger")
        assert await receive_batches(survey, 2) == {"image-4", "image-5"}
        for site in ("summit", "base"):
            assert not (await wait_for_status(cluster, site, lambda status: True)).is_recovered


async def test_summit_with_a_new_vote_log_commits_after_an_attestation_of_new_ids(tiny_cluster):
    """K63."""
    cluster = tiny_cluster
    async with run_survey(cluster) as survey:
        await survey.observe_image()
        await cluster.kill_nodes("main")
        await cluster.kill_nodes("summit-ledger")
        shutil.rmtree(*cluster.list_data_directories("summit-ledger"))
        for path in Path(cluster.config.settings.credentials_directory).rglob("summit-ledger.votes-*"):
            path.unlink()
        await cluster.start_nodes("summit-ledger")
        await survey.submit_image()
        await wait_for_status(
            cluster, "summit", lambda status: "attest --new-ids" in status.commit_waits.get("image-1", "")
        )
        arguments = "attest", "--config", cluster.config_path, "--yes"
        assert "--new-ids" in await asyncio.to_thread(run_polaris, *arguments, expected_status=1)
        assert "summit-ledger: attested" in await asyncio.to_thread(run_polaris, *arguments, "--new-ids")
        assert await receive_batches(survey, 1) == {"image-1"}
        await survey.observe_image()


async def test_alerts_continue_while_one_host_of_each_site_fails(start_cluster):
    cluster = await start_cluster(ledgers_per_site=3, relays_per_site=3)

    async def observe_with_fault(site, inject_fault):
        host = await find_active_host(cluster, site)
        submission = asyncio.create_task(survey.submit_image())
        await asyncio.sleep(0)
        await asyncio.gather(*map(inject_fault, host))
        await survey.receive_batch(await submission)
        return host

    async def empty_node(name):
        await cluster.kill_nodes(name)
        shutil.rmtree(*cluster.list_data_directories(name))
        await cluster.start_nodes(name)

    async with run_survey(cluster) as survey:
        await survey.observe_image()
        await observe_with_fault("main", cluster.kill_nodes)
        await change_links(cluster, OCEAN_LINKS, "blackhole")
        paused_host = await observe_with_fault("summit", cluster.pause_nodes)
        await asyncio.gather(*map(cluster.resume_nodes, paused_host))
        await observe_with_fault("summit", cluster.kill_nodes)
        await observe_with_fault("base", empty_node)
        assert (await survey.observe_image()).processing_site == "base"
        await change_links(cluster, OCEAN_LINKS, "up")
        image_count = len(survey.inspector.originals)
        await wait_for_status(cluster, "main", lambda status: status.batch_count == image_count)
        await survey.observe_image()


async def test_destroyed_summit_and_destroyed_base_are_rebuilt_in_an_ocean_outage(start_cluster):
    cluster = await start_cluster(ledgers_per_site=3)
    async with run_survey(cluster) as survey:
        await survey.observe_image()
        await change_links(cluster, OCEAN_LINKS, "blackhole")
        for site, other_site in (("summit", "base"), ("base", "summit")):
            await cluster.kill_nodes(cluster.config.list_ledgers(other_site)[0])
            await asyncio.gather(*map(cluster.kill_nodes, cluster.config.list_ledgers(site)[:2]))
            image = await survey.submit_image()
            await cluster.kill_nodes(site)
            image_id = image.summary.object_key.object_id
            status = await wait_for_status(cluster, other_site, lambda status: status.commit_waits)
            assert status.commit_waits[image_id].startswith("its partner is base; it waits for a")
            assert "`polaris hosts replace" in status.commit_waits[image_id]

            for directory in cluster.list_data_directories(site):
                shutil.rmtree(directory)
            await cluster.start_nodes(site)
            ledgers = cluster.config.list_ledgers(site)
            if site == "base":
                await survey.receive_batch(image)
            for ledger in ledgers:
                await wait_for_ledger(cluster, ledger, lambda status: status.unrecovered_sites == ["main"])
            await survey.observe_image()
            if site == "summit":  # It has lost its votes, so only main knows whether the image has a batch.
                await wait_for_attestation_hint(cluster, image_id)
                await change_links(cluster, OCEAN_LINKS, "up")
                await survey.receive_batch(image)
                for ledger in ledgers:
                    await wait_for_ledger(cluster, ledger, lambda status: status.is_recovered)
                await change_links(cluster, OCEAN_LINKS, "blackhole")
