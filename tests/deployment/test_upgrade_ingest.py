"""Abandonments and contested IDs between clients and nodes of release 0.5.0 and of this release."""

import os
import time

import pytest
from msgspec.structs import replace

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone
from tests.deployment.loopback import TIMEOUT_S, run_deployment, write_loopback_config
from tests.deployment.test_upgrade import upgrade_nodes
from tests.node.test_sealing import SKY, create_key

pytestmark = pytest.mark.slow


async def test_abandonments_and_contested_ids_work_across_releases(tmp_path, release_0_5_environment):
    async def upload_first_file(client, image_id, files):
        declaration = create_declaration(create_key(image_id), files, readout_time=time.time() - 3600)
        await client.upload_files(await client.declare_object(declaration), files[:1])

    async def run_old_camera(*arguments, **options):
        return await deployment.run_command(
            *arguments,
            *("--wait", "saved", "--timeout", TIMEOUT_S, "--journal-directory", tmp_path / "old-journal"),
            environment=release_0_5_environment,
            **options,
        )

    paths, other_paths = (SKY.write_exposure(tmp_path / str(index), index).paths for index in range(2))
    async with (
        run_deployment(
            write_loopback_config(tmp_path, relays_per_site=1), release_0_5_environment
        ) as deployment,
        AsyncIngestClient(deployment.config, tmp_path / "journal") as camera,
        AsyncIngestClient(deployment.config, tmp_path / "other-journal") as other_camera,
    ):
        await upload_first_file(camera, "old-ledger", paths)
        await camera.abandon_files("old-ledger")
        status = await camera.wait_for_milestone(
            create_key("old-ledger"), Milestone.SAVED, timeout_s=TIMEOUT_S
        )
        assert status.abandoned_files == sorted(path.name for path in paths[1:])
        await upload_first_file(camera, "old-client", paths)
        await upload_first_file(camera, "contested", paths)
        await upload_first_file(other_camera, "contested", other_paths)

        deployment.environment = os.environ
        summit_nodes = {name for name, node in deployment.config.nodes.items() if node.site == "summit"}
        await upgrade_nodes(deployment, *summit_nodes)
        await run_old_camera("abandon", "old-client")
        assert "several exposures" in await run_old_camera("abandon", "contested", expected_status=1)
        await deployment.run_command(
            *("abandon", "contested", "--force", "--wait", "saved", "--timeout", TIMEOUT_S),
            *("--journal-directory", tmp_path / "journal"),
        )
        loser = create_declaration(create_key("old-winner"), other_paths)
        await other_camera.declare_object(replace(loser, is_single_host=True))
        await run_old_camera("ingest", *paths, "--image-id", "old-winner")

        await upgrade_nodes(deployment, *(deployment.config.nodes.keys() - summit_nodes))
        await deployment.wait_for_recovery()
        await deployment.wait_for_site("summit", lambda status: status.batch_count == 4)
        assert (await camera.get_object_status(create_key("contested"))).has_other_exposures
