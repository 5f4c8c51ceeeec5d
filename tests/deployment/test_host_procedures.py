"""Hosts are replaced and sites grow, on real processes, while a camera and a subscriber run."""

import asyncio
import json
import shutil

import pytest
from msgspec.structs import replace

from polaris_relay.client.connections import UnreachableError
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.bundles import group_nodes_by_host
from polaris_relay.model.errors import RetryableError
from tests.deployment.loopback import TIMEOUT_S, run_polaris, write_loopback_config
from tests.deployment.observatory import run_observatory
from tests.deployment.releases import RELEASE_0_4_COMMIT, extract_release
from tests.polling import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]


def get_spare_address(deployment, index):
    return f"{deployment.config.nodes['base-ledger'].host.rpartition('.')[0]}.{100 + index}"


async def run_hosts_command(deployment, *arguments):
    await deployment.run_command("hosts", *arguments)
    deployment.config = load_config(deployment.config_path)


async def replace_hosts(deployment, names, new_address=None):
    """All hosts share a file system here, so the new host's empty disk needs a path of its own."""
    nodes = deployment.config.nodes
    for name in names:
        nodes[name] = replace(nodes[name], data_directory=f"{nodes[name].data_directory}-new")
    write_config(deployment.config, deployment.config_path)
    hosts = {nodes[name].host for name in names}
    await run_hosts_command(
        deployment, "replace", *(f"{host}={new_address}" if new_address else host for host in hosts)
    )


def take_host_processes(deployment, ledger):
    names = group_nodes_by_host(deployment.config)[deployment.config.nodes[ledger].host]
    return {name: deployment.processes.pop(name) for name in names}


async def wait_for_refusal(old_processes):
    """Wait until each node has learned of its replacement, and refuses to start again."""
    for name, process in old_processes.items():
        message = f"Error: {name} has been replaced"
        await wait_until(lambda: message in process.log_path.read_text(), TIMEOUT_S)  # noqa: B023
        await process.kill()


async def wait_for_images(observatory, image_count=2):
    expected_count = len(observatory.paths_by_image) + image_count
    await wait_until(lambda: len(observatory.paths_by_image) >= expected_count, TIMEOUT_S)


async def restart_hosts(deployment, excluded_names, first_site=None):
    """Install each host's bundle and restart its nodes, without waiting for the ledgers' recovery."""
    nodes = deployment.config.nodes
    for names in sorted(
        group_nodes_by_host(deployment.config).values(), key=lambda names: nodes[names[0]].site != first_site
    ):
        names = [name for name in names if name not in excluded_names]
        await deployment.stop_nodes(*names)
        await deployment.launch_nodes(*names)
        await deployment.wait_for_readiness(*names)


async def assert_ledgers_hold_every_batch(deployment, observatory, site):
    async with observatory.camera_lock, AsyncOperatorClient(deployment.config) as client:
        await deployment.wait_for_readiness(*deployment.config.list_ledgers(site))
        await deployment.wait_for_recovery()
        async with asyncio.timeout(TIMEOUT_S):
            for ledger in deployment.config.list_ledgers(site):
                while (await client.get_ledger_status(ledger)).batch_count != len(observatory.paths_by_image):
                    await asyncio.sleep(0.1)


@pytest.mark.parametrize("ledger", ["base-ledger-2", "main-ledger"])
async def test_dead_host_is_replaced_without_other_restarts_and_cannot_return(tmp_path, ledger):
    async with run_observatory(write_loopback_config(tmp_path, {"base": 3})) as (deployment, observatory):
        site = deployment.config.nodes[ledger].site
        old_processes = take_host_processes(deployment, ledger)
        assert [deployment.config.nodes[name].role for name in old_processes] == [
            "ledger",
            "relay",
            "gateway",
        ]
        await asyncio.gather(*(process.kill() for process in old_processes.values()))
        await wait_for_images(observatory)

        await replace_hosts(deployment, list(old_processes))
        await deployment.start_nodes(*old_processes)
        await assert_ledgers_hold_every_batch(deployment, observatory, site)
        await observatory.assert_promises()

        # The other hosts keep their old bundles, and those of base also lose their ledgers' data.
        for name in (name for name in deployment.list_nodes("base") if name not in old_processes):
            await deployment.stop_nodes(name)
            if name in deployment.config.list_ledgers("base"):
                shutil.rmtree(deployment.config.nodes[name].data_directory)
            await deployment.start_nodes(name, install_bundle=False)
        await deployment.stop_nodes(*old_processes)
        await asyncio.gather(*(process.start() for process in old_processes.values()))
        # At main, only the relay and the gateway have a connection to another host.
        await wait_for_refusal({name: old_processes[name] for name in old_processes if name != "main-ledger"})
        await wait_for_images(observatory)
        async with AsyncOperatorClient(deployment.config) as client:
            with pytest.raises(UnreachableError):
                await client.get_ledger_status(ledger)
        await asyncio.gather(*(process.kill() for process in old_processes.values()))
        await deployment.start_nodes(*old_processes)


async def test_replacement_votes_in_place_of_a_sibling_that_dies_next(tmp_path):
    async with run_observatory(write_loopback_config(tmp_path, {"summit": 3})) as (deployment, observatory):
        await wait_for_images(observatory)
        old_processes = take_host_processes(deployment, "summit-ledger-2")
        async with observatory.camera_lock:  # The host's relay must not take the only copy of a file with it.
            await asyncio.gather(*(process.kill() for process in old_processes.values()))
        await replace_hosts(deployment, list(old_processes))
        await deployment.start_nodes(*old_processes)
        log_path = deployment.processes["summit-ledger-2"].log_path
        await wait_until(lambda: log_path.read_text().count("joined site") == 2, TIMEOUT_S)
        await deployment.stop_nodes("summit-ledger-1")
        await wait_for_images(observatory)
        image_ids = set(observatory.paths_by_image)
        async with AsyncOperatorClient(deployment.config) as client, asyncio.timeout(TIMEOUT_S):
            while (await client.get_ledger_status("summit-ledger-2")).batch_count < len(image_ids):
                await asyncio.sleep(0.1)
        await deployment.start_nodes("summit-ledger-1")


@pytest.mark.parametrize("ledger", ["summit-ledger", "base-ledger-2"])
async def test_paused_host_is_replaced_at_another_address_and_then_resumes(tmp_path, ledger):
    site = ledger.partition("-")[0]
    async with run_observatory(write_loopback_config(tmp_path, {site: 3})) as (deployment, observatory):
        old_processes = take_host_processes(deployment, ledger)
        for process in old_processes.values():
            process.pause()
        await wait_for_images(observatory)

        await replace_hosts(deployment, list(old_processes), get_spare_address(deployment, 0))
        await deployment.launch_nodes(*old_processes)
        await restart_hosts(deployment, old_processes, first_site=site)
        await assert_ledgers_hold_every_batch(deployment, observatory, site)
        for process in old_processes.values():
            process.resume()
        await wait_for_refusal(old_processes)


async def test_all_hosts_of_a_site_are_replaced_with_one_command(tmp_path):
    async with run_observatory(write_loopback_config(tmp_path, {"main": 3})) as (deployment, observatory):
        names = deployment.list_nodes("main")
        await asyncio.gather(*(deployment.processes.pop(name).kill() for name in names))
        await wait_for_images(observatory)
        await replace_hosts(deployment, names)
        await deployment.start_nodes(*names)
        await assert_ledgers_hold_every_batch(deployment, observatory, "main")


async def assert_ledgers_wait(deployment, names):
    async with AsyncOperatorClient(deployment.config) as client:
        for name in names:
            log_path = deployment.processes[name].log_path
            await wait_until(lambda: "this new ledger joins when" in log_path.read_text(), TIMEOUT_S)  # noqa: B023
            with pytest.raises(RetryableError, match="is not admitted"):
                await client.get_ledger_status(name)


async def test_sites_of_release_0_4_grow_to_three_ledgers(tmp_path):
    config_path = write_loopback_config(tmp_path, {"base": 3}, ledgers_per_site=1)
    first_environment = extract_release(RELEASE_0_4_COMMIT, tmp_path / "release")
    async with run_observatory(config_path, first_environment) as (deployment, observatory):
        old_bundle = shutil.copytree(
            deployment.get_installed_directory("base-ledger"), tmp_path / "old-bundle"
        )

        for site, host_indexes in (("base", []), ("summit", [0, 1])):
            await run_hosts_command(
                deployment, "grow", site, *(get_spare_address(deployment, index) for index in host_indexes)
            )
            first, *added = deployment.config.list_ledgers(site)
            await deployment.launch_nodes(*added)
            await restart_hosts(deployment, [first, *added])
            await wait_for_images(observatory)
            await assert_ledgers_wait(deployment, added)
            problems = json.loads(await deployment.run_command("status", "--json"))["problems"]
            kinds = {problem["subject"]: problem["kind"] for problem in problems}
            assert [kinds[name] for name in added] == ["node_waiting"] * 2
            assert "ledger_majority_lost" not in kinds.values()
            await deployment.restart_nodes(first)
            await assert_ledgers_hold_every_batch(deployment, observatory, site)

        await deployment.stop_nodes("base-ledger", "summit-ledger")
        await wait_for_images(observatory)
        installed = shutil.copytree(
            old_bundle, deployment.get_installed_directory("base-ledger"), dirs_exist_ok=True
        )
        arguments = ["node", "base-ledger", "--config", installed / "polaris.toml"]
        output = await asyncio.to_thread(run_polaris, *arguments, expected_status=1)
        assert "base-ledger has been one of three ledgers" in output
        await deployment.start_nodes("base-ledger", "summit-ledger")


async def test_site_grows_while_every_other_node_has_the_old_configuration(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        await run_hosts_command(
            deployment, "grow", "main", *(get_spare_address(deployment, i) for i in (0, 1))
        )
        ledgers = deployment.config.list_ledgers("main")
        await deployment.stop_nodes("main-ledger")
        await deployment.launch_nodes(*ledgers)
        await deployment.wait_for_readiness("main-ledger")
        await wait_for_images(observatory, 3)
        await restart_hosts(deployment, ledgers)
        await assert_ledgers_hold_every_batch(deployment, observatory, "main")
