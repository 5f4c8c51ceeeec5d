"""The files that a download leaves in its directory."""

import contextlib
import signal
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from polaris_relay.client.operations.download import _download_file, _rank_status, _Source, download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError
from polaris_relay.model.http_errors import MAX_ERROR_BODY_BYTES
from polaris_relay.model.manifest import LateFilesManifest
from polaris_relay.node.relay_api import RelayApi
from tests.storage.samples import SampleFile

KILLED_DOWNLOAD = """
import os, signal, sys
from pathlib import Path
from polaris_relay.client.operations.download import _create_file

with _create_file(Path(sys.argv[1], "complete")) as descriptor:
    os.write(descriptor, b"pixels")
with _create_file(Path(sys.argv[1], "partial")) as descriptor:
    os.write(descriptor, b"pix")
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_killed_download_leaves_only_complete_files(tmp_path):
    assert subprocess.run([sys.executable, "-c", KILLED_DOWNLOAD, tmp_path]).returncode == -signal.SIGKILL
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"complete": b"pixels"}


async def test_file_that_moves_to_a_relay_already_asked_is_downloaded(config, serve_node, tmp_path):
    sample, relays, asked = SampleFile(), ["summit-relay-0", "summit-relay-1"], []

    async def get_file(request):
        asked.append(request)
        return web.Response(body=sample.content) if len(asked) == 3 else web.Response(status=404)

    for relay in relays:
        await serve_node(relay, [web.get("/v1/files/{path:.*}", get_file)])
    async with AsyncOperatorClient(config) as client:
        await _download_file(client, [_Source(relay, False) for relay in relays], sample.key, tmp_path / "a")
    assert (tmp_path / "a").read_bytes() == sample.content


@pytest.mark.parametrize("has_unnamed_files", [True, False])
@pytest.mark.parametrize("is_identical", [True, False])
async def test_file_that_appears_during_the_download_is_compared_and_kept(
    config, serve_node, tmp_path, monkeypatch, is_identical, has_unnamed_files
):
    sample, path = SampleFile(), tmp_path / "a"
    concurrent_content = sample.content if is_identical else b"another image"

    async def get_file(request):
        path.write_bytes(concurrent_content)
        return web.Response(body=sample.content)

    if not has_unnamed_files:
        monkeypatch.delattr("os.O_TMPFILE")
    await serve_node("summit-relay-0", [web.get("/v1/files/{path:.*}", get_file)])
    async with AsyncOperatorClient(config) as client:
        with contextlib.nullcontext() if is_identical else pytest.raises(ConflictError):
            await _download_file(client, [_Source("summit-relay-0", False)], sample.key, path)
    assert path.read_bytes() == concurrent_content


async def test_file_in_a_bucket_that_the_configuration_lacks_is_downloaded(config, serve_node, tmp_path):
    async def get_file(request):
        return web.Response(status=404) if "local" in request.query else web.Response(body=sample.content)

    sample = SampleFile()
    status = Mock(manifests=[], unsealed_files=[sample.key], missing_files=[], abandoned_files=[])
    await serve_node("summit-relay-0", [web.get("/v1/files/{path:.*}", get_file)])
    async with AsyncOperatorClient(config) as client:
        client.get_object_status = AsyncMock(side_effect=[status, *[NotFoundError()] * 3])
        await download_object(client, sample.key.object_key, tmp_path / "output", site="summit")
    assert (tmp_path / "output" / sample.key.name).read_bytes() == sample.content


async def test_site_that_has_not_heard_of_an_image_does_not_deny_it(config, tmp_path):
    key = SampleFile().key
    status = Mock(manifests=[], unsealed_files=[key], missing_files=[], abandoned_files=[])
    statuses = {"summit": status}

    async def get_object_status(site, object_key):
        if site not in statuses:
            raise NotFoundError(f"site {site} knows no image")
        return statuses[site]

    async with AsyncOperatorClient(config) as client:
        client.get_object_status = get_object_status
        with pytest.raises(RetryableError, match="has not reached site main"):
            await download_object(client, key.object_key, tmp_path, site="main")
        statuses.clear()
        with pytest.raises(NotFoundError):
            await download_object(client, key.object_key, tmp_path, site="main")


async def test_download_of_a_partial_image_is_retryable_unless_it_is_allowed(config, tmp_path):
    sample = SampleFile()
    (tmp_path / sample.key.name).write_bytes(sample.content)
    status = Mock(manifests=[], unsealed_files=[sample.key], missing_files=["late.fits"], abandoned_files=[])
    async with AsyncOperatorClient(config) as client:
        client.get_object_status = AsyncMock(side_effect=[status, *[NotFoundError()] * 3] * 2)
        with pytest.raises(RetryableError, match=r"late\.fits"):
            await download_object(client, sample.key.object_key, tmp_path)
        assert await download_object(client, sample.key.object_key, tmp_path, allow_partial=True)


def test_site_that_has_an_abandoned_file_is_preferred_to_one_that_knows_only_its_abandonment():
    first = Mock(entries=[SimpleNamespace(file=SimpleNamespace(name="a"))])
    late = Mock(LateFilesManifest, entries=[SimpleNamespace(file=SimpleNamespace(name="late"))])
    stale = Mock(manifests=[first], abandoned_files=["late"], unsealed_files=[])
    current = Mock(manifests=[first, late], abandoned_files=[], unsealed_files=[])
    assert _rank_status(current) > _rank_status(stale)


def test_site_that_knows_of_an_abandoned_file_is_preferred_to_one_that_still_lists_it():
    def create_status(names, abandoned_names):
        entries = [SimpleNamespace(file=SimpleNamespace(name=name)) for name in names]
        return Mock(manifests=[Mock(entries=entries)], abandoned_files=abandoned_names, unsealed_files=[])

    assert _rank_status(create_status(["a"], ["lost"])) > _rank_status(create_status(["a", "lost"], []))


async def test_relay_lacks_a_file_that_is_released_during_the_request(tmp_path, monkeypatch):
    monkeypatch.setattr("polaris_relay.node.relay_api.get_principal", Mock())
    key, api = SampleFile().key, Mock()
    api._authorizer.check_file = AsyncMock(return_value=True)
    api._store.get_path, api._driver.object_store = AsyncMock(return_value=tmp_path / "released"), None
    match_info = {"kind": key.object_key.kind, "id": key.object_key.object_id, "name": key.name}
    request = make_mocked_request(
        "GET", f"/?size={key.size}&digest={key.digest.hex()}", match_info=match_info
    )
    with pytest.raises(NotFoundError, match="does not hold"):
        await RelayApi._get_file(api, request)


@pytest.mark.parametrize(("error_bytes", "expected_count"), [(10, 1), (2 * MAX_ERROR_BODY_BYTES, 3)])
async def test_connection_is_reused_after_a_whole_not_found_reply(
    config, serve_node, tmp_path, error_bytes, expected_count
):
    """A site with eight relays answers most requests so. The rest of a longer reply is not a later one."""
    sample, addresses = SampleFile(), []

    async def get_file(request):
        addresses.append(request.transport.get_extra_info("peername"))
        if len(addresses) == 3:
            return web.Response(body=sample.content)
        return web.Response(status=404, text="x" * error_bytes)

    await serve_node("summit-relay-0", [web.get("/v1/files/{path:.*}", get_file)])
    async with AsyncOperatorClient(config) as client:
        await _download_file(client, [_Source("summit-relay-0", False)] * 2, sample.key, tmp_path / "a")
    assert (tmp_path / "a").read_bytes() == sample.content
    assert len(set(addresses)) == expected_count
