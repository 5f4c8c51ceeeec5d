"""The procedures of docs/operations.md, on real processes, while a camera and a subscriber run."""

import contextlib
import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.file import load_config
from polaris_relay.deployment.certificates import read_certificates
from tests.client.fits_files import write_fits
from tests.deployment.loopback import TIMEOUT_S, assert_no_crash, run_deployment
from tests.deployment.observatory import run_observatory
from tests.polling import wait_until

pytestmark = pytest.mark.slow


async def test_replaced_disks_and_sites_refill(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        for names in (["base-relay-0"], ["base-ledger"], *map(deployment.list_nodes, ("main", "summit"))):
            # Only saved images survive the loss of the summit, so its procedure stops the camera.
            async with observatory.camera_lock if "summit-ledger" in names else contextlib.nullcontext():
                await deployment.stop_nodes(*names)
                for name in names:
                    shutil.rmtree(deployment.config.nodes[name].data_directory)
                await deployment.start_nodes(*names)
            await observatory.assert_promises()


async def test_nodes_are_added_and_a_relay_is_drained(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        nodes = deployment.config.nodes
        old_relay = nodes["main-relay-0"]
        data_directory = str(deployment.directory / "data/main-relay-1")
        nodes["main-relay-1"] = replace(old_relay, port=7410, http_port=8410, data_directory=data_directory)
        nodes["base-gateway-1"] = replace(
            nodes["base-gateway-0"],
            port=7410,
            http_port=8410,
            data_directory=str(deployment.directory / "data/base-gateway-1"),
        )
        await deployment.apply_config()
        await deployment.restart_each_site()
        await observatory.assert_promises()
        assert list(Path(data_directory).glob("images/*/image-000/*.fz"))

        nodes["main-relay-0"] = replace(old_relay, draining=True)
        await deployment.apply_config()
        await deployment.restart_each_site()
        await deployment.wait_for_site(
            "main",
            lambda status: {node.name: node.object_count for node in status.nodes}["main-relay-0"] == 0,
        )
        await deployment.stop_nodes("main-relay-0")
        del nodes["main-relay-0"]
        assert "main" in deployment.list_holding_sites("image-000", observatory.paths_by_image["image-000"])
        await deployment.apply_config()
        await deployment.restart_each_site()


async def test_authority_and_certificates_rotate_during_observing(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        (old_authority,) = read_certificates(deployment.config, "ca")
        subscriber = AsyncSubscriber(*get_gateway_access(deployment.config), start="earliest")
        async with subscriber, contextlib.aclosing(aiter(subscriber)) as batches:
            for step in ("add-ca", "renew", "retire-ca"):
                await deployment.run_command("certificates", step)
                await deployment.restart_each_site()
                earlier_ids = set(observatory.paths_by_image)
                while (await anext(batches)).image_id in earlier_ids:
                    pass
        assert old_authority not in read_certificates(deployment.config, "ca")


async def test_watcher_and_ingest_client_continue_through_renewal_and_a_new_authority(config_path, tmp_path):
    (watched := tmp_path / "watched").mkdir()
    bundle, notices = tmp_path / "camera-bundle", tmp_path / "saved"

    def install_bundle():
        shutil.copytree(config_path.parent / "clients/ingest", bundle, dirs_exist_ok=True)

    async def wait_for_image(image_id):
        await wait_until(lambda: list(notices.glob(f"{image_id}.*")) or watcher.restart_count, TIMEOUT_S)
        assert_no_crash(watcher)
        await client.ingest_image([config_path], f"direct-{image_id}", timeout_s=TIMEOUT_S)

    async with run_deployment(config_path) as deployment:
        install_bundle()
        options = [
            "--watch",
            watched,
            "--settle",
            0,
            "--image-id-pattern",
            ".+",
            "--saved-directory",
            notices,
        ]
        options += ["--journal-directory", tmp_path / "journal", "--config", bundle / "polaris.toml"]
        await (watcher := deployment.create_process("watcher", "ingest", *options)).start()
        async with AsyncIngestClient(load_config(bundle / "polaris.toml"), tmp_path / "direct") as client:
            write_fits(watched / "first.fits", IMAGETYP="BIAS")
            await wait_for_image("first")
            # The camera's host misses the bundle of `add-ca`, so it cannot verify the renewed nodes at first.
            for step in ("add-ca", "renew"):
                await deployment.run_command("certificates", step)
            await deployment.restart_nodes(*deployment.config.nodes)
            write_fits(watched / "renewed.fits", IMAGETYP="BIAS")
            await wait_until(lambda: "cannot verify the certificate" in watcher.log_path.read_text())
            install_bundle()
            await wait_for_image("renewed")
            await deployment.run_command("certificates", "retire-ca")
            await deployment.restart_nodes(*deployment.list_nodes("summit"))
            install_bundle()
            write_fits(watched / "retired.fits", IMAGETYP="BIAS")
            await wait_for_image("retired")


async def test_nodes_restart_one_at_a_time_as_in_an_upgrade(config_path):
    async with run_observatory(config_path) as (deployment, _):
        for name in deployment.config.nodes:
            await deployment.restart_nodes(name)
        results = json.loads(await deployment.run_command("doctor", "--json"))
        assert [result for result in results if "no answer" in result["detail"]] == []
