"""A watcher of this release follows one of release 0.6, with its journal and without it."""

import contextlib
import json
import os
import re
import sqlite3

import pytest

from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import TIMEOUT_S, run_deployment, write_loopback_config
from tests.polling import wait_until

pytestmark = pytest.mark.slow

SKY = SyntheticSky(PROFILES["tiny"], seed=1)


async def start_watcher(deployment, name, journal_name, *options):
    arguments = ["--watch", deployment.directory / "camera", "--settle=0", "--json", *options]
    arguments += [
        "--journal-directory",
        deployment.directory / journal_name,
        "--config",
        deployment.config_path,
    ]
    await (process := deployment.create_process(name, "ingest", *arguments)).start()
    return process


async def wait_for_reported_ids(watcher, image_id=""):
    message = re.compile(rf"{image_id}( is|: \d+ files?) saved")  # Of release 0.6.0, or of this one.
    await wait_until(lambda: message.search(watcher.log_path.read_text()), TIMEOUT_S)
    await watcher.kill()
    return [
        json.loads(line)["image_id"]
        for line in watcher.log_path.read_text().splitlines()
        if line.startswith("{")
    ]


def write_exposure(deployment, name, index):
    paths = SKY.write_exposure(deployment.directory / "staging", index).paths
    return paths[0].parent.rename(deployment.directory / "camera" / name)


async def test_renamed_files_of_release_0_6_are_not_published_again(tmp_path, release_0_6_environment):
    async with run_deployment(write_loopback_config(tmp_path), release_0_6_environment) as deployment:
        paths = SKY.write_reference(deployment.directory / "reference")
        await deployment.run_command("reference", "add", *paths, "--reference-id=reference")
        (deployment.directory / "camera").mkdir()
        directory = write_exposure(deployment, "original", 0)
        watcher = await start_watcher(deployment, "old", "journal")
        await wait_until(lambda: "is saved" in watcher.log_path.read_text(), TIMEOUT_S)
        with contextlib.closing(sqlite3.connect(next(tmp_path.glob("journal/*.sqlite")))) as database:
            await wait_until(lambda: database.execute("SELECT 1 FROM saved_contents").fetchall(), TIMEOUT_S)
        assert await wait_for_reported_ids(watcher) == ["original"]
        directory.rename(directory.with_name("renamed"))
        deployment.environment = os.environ
        await deployment.restart_nodes(*deployment.config.nodes)

        watcher = await start_watcher(deployment, "imported", "journal", "--image-id-pattern=.+")
        await wait_until(
            lambda: re.search(r"original: \d+ files? saved", watcher.log_path.read_text()), TIMEOUT_S
        )
        write_exposure(deployment, "fresh", 1)
        assert await wait_for_reported_ids(watcher, "fresh") == ["fresh"]
        assert json.loads(await deployment.run_command("status", "fresh", "--json"))["withheld_files"] == []

        (deployment.directory / "camera" / "fresh").rename(deployment.directory / "removed")
        (image_id,) = await wait_for_reported_ids(await start_watcher(deployment, "new", "new-journal"))
        status = json.loads(await deployment.run_command("status", image_id, "--json"))
        assert sorted(status["withheld_files"]) == [f"{path.name} (predates_keys)" for path in sorted(paths)]
