"""A watcher that has lost its journal finds renamed files, which the summit cannot look up at first."""

import asyncio
import json
import os
import shutil

import pytest

from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import TIMEOUT_S, run_deployment, write_loopback_config
from tests.polling import wait_until

pytestmark = pytest.mark.slow

SKY = SyntheticSky(PROFILES["tiny"], seed=1)


async def start_watcher(deployment, name):
    """Each `name` has a journal of its own."""
    arguments = ["--watch", deployment.directory / "camera", "--settle=0", "--json"]
    arguments += ["--journal-directory", deployment.directory / name, "--config", deployment.config_path]
    await (process := deployment.create_process(name, "ingest", *arguments)).start()
    return process


def list_reported_ids(watcher):
    lines = watcher.log_path.read_text().split("\n")[:-1]
    return [json.loads(line)["image_id"] for line in lines if line.startswith("{")]


def write_exposure(deployment, name, index):
    paths = SKY.write_exposure(deployment.directory / "staging", index).paths
    return paths[0].parent.rename(deployment.directory / "camera" / name)


async def save_and_rename_exposure(deployment):
    paths = SKY.write_reference(deployment.directory / "reference")
    await deployment.run_command("reference", "add", *paths, "--reference-id=reference")
    (deployment.directory / "camera").mkdir()
    directory = write_exposure(deployment, "original", 0)
    watcher = await start_watcher(deployment, "lost-journal")
    await deployment.wait_for_copies({"original": list(directory.glob("*.fz"))})
    await watcher.kill()
    directory.rename(directory.with_name("renamed"))


async def test_renamed_files_of_release_0_5_are_recognized(tmp_path, release_0_5_environment):
    async with run_deployment(write_loopback_config(tmp_path), release_0_5_environment) as deployment:
        await save_and_rename_exposure(deployment)
        deployment.environment = os.environ
        await deployment.restart_nodes(*deployment.config.nodes)
        watcher = await start_watcher(deployment, "new-journal")
        await wait_until(lambda: "is saved" in watcher.log_path.read_text(), TIMEOUT_S)
        assert list_reported_ids(watcher) == ["original"]


async def test_only_files_that_predate_the_journal_wait_for_an_emptied_and_isolated_summit(tmp_path):
    async with run_deployment(write_loopback_config(tmp_path)) as deployment:
        await save_and_rename_exposure(deployment)
        nodes, summit_nodes = deployment.config.nodes, deployment.list_nodes("summit")
        await deployment.stop_nodes(*nodes)
        for name in summit_nodes:
            await asyncio.to_thread(shutil.rmtree, nodes[name].data_directory)
        await deployment.launch_nodes(*summit_nodes)
        await deployment.wait_for_readiness(*summit_nodes)
        watcher = await start_watcher(deployment, "new-journal")
        await wait_until(lambda: any(tmp_path.glob("new-journal/*.lock")), TIMEOUT_S)
        write_exposure(deployment, "fresh", 1)
        await wait_until(lambda: "fresh" in list_reported_ids(watcher), TIMEOUT_S)
        await deployment.start_nodes(*nodes.keys() - summit_nodes)
        await wait_until(lambda: len(list_reported_ids(watcher)) == 2, TIMEOUT_S)
        assert list_reported_ids(watcher) == ["fresh", "original"]
