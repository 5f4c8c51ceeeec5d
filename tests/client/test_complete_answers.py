"""`fetch` and `reference list` fail if their result may lack saved data."""

import asyncio
import contextlib
import json
from unittest.mock import AsyncMock, Mock

import pytest
from blake3 import blake3

from polaris_relay.cli import fetch, reference
from polaris_relay.client.connections import UnreachableError
from polaris_relay.client.operations import download
from polaris_relay.client.operations.listing import Listing
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.watcher.simulated_summit import WatchedCluster

KEY = ObjectKey(ObjectKind.IMAGE, "image")
FIRST, VERSION, SECOND, THIRD = (
    FileKey(KEY, name, 1, blake3(bytes([index])).digest()) for index, name in enumerate("aabc")
)


def create_status(*files, abandoned_files=()):
    entries = [Mock(file=file) for file in files]
    manifests = [Mock(entries=entries, batch_entries=entries)]
    return Mock(manifests=manifests, unsealed_files=[], missing_files=[], abandoned_files=abandoned_files)


def expect_failure(is_complete, message):
    return contextlib.nullcontext() if is_complete else pytest.raises(RetryableError, match=message)


@pytest.fixture(autouse=True)
def summit_status(config, monkeypatch):
    """By default, the summit has read every site's manifests an hour ago."""
    status = Mock(manifest_merge_ages_s=dict.fromkeys(config.sites, 3600.0))
    monkeypatch.setattr(
        AsyncOperatorClient, "get_merge_ages", AsyncMock(return_value=status.manifest_merge_ages_s)
    )
    return status


@pytest.fixture
def results(config, monkeypatch):
    """Each site's status or error. By default, every site lists FIRST."""
    results = dict.fromkeys(config.sites, create_status(FIRST))
    monkeypatch.setattr(AsyncOperatorClient, "query_sites", AsyncMock(return_value=results))
    monkeypatch.setattr(download, "_download_file", AsyncMock())
    monkeypatch.setattr(fetch, "load_config", lambda path: config)
    return results


@pytest.mark.parametrize(
    ("summit_status", "is_complete"),
    [
        (create_status(SECOND, THIRD), False),
        (create_status(VERSION, SECOND), False),
        (create_status(FIRST, SECOND), True),
        (create_status(SECOND, abandoned_files=[FIRST.name]), True),
    ],
)
async def test_fetch_fails_if_it_omits_a_file_that_another_site_lists(
    config, results, tmp_path, summit_status, is_complete
):
    results["summit"] = summit_status
    async with AsyncOperatorClient(config) as client:
        with expect_failure(is_complete, "site base lists"):
            await download.download_object(client, KEY, tmp_path)
        assert SECOND in await download.download_object(client, KEY, tmp_path, allow_partial=True)
        assert list(await download.download_object(client, KEY, tmp_path, file_names={"b"})) == [SECOND]


@pytest.mark.parametrize(
    ("unreachable_sites", "is_complete"),
    [
        (["summit"], True),
        (["main", "archive"], True),
        (["summit", "base"], False),
        (["summit", "main"], False),
        (["base", "main", "archive"], False),
    ],
)
async def test_fetch_fails_if_only_unreachable_sites_may_know_a_saved_file(
    config, results, tmp_path, unreachable_sites, is_complete
):
    results |= dict.fromkeys(unreachable_sites, UnreachableError("no answer"))
    async with AsyncOperatorClient(config) as client:
        with expect_failure(is_complete, "no ledger answers"):
            await download.download_object(client, KEY, tmp_path)
        download._download_file.assert_awaited_once()
        for options in ({"allow_partial": True}, {"file_names": {FIRST.name}}):
            assert list(await download.download_object(client, KEY, tmp_path, **options)) == [FIRST]


def test_fetch_reports_the_path_of_each_version(results, tmp_path, capsys):
    results["summit"] = create_status(FIRST, VERSION)
    fetch._fetch_files(None, KEY, tmp_path, None, as_json=True, allow_partial=False)
    paths = {record["path"] for record in json.loads(capsys.readouterr().out)["files"]}
    assert paths == {str(tmp_path / "a"), str(tmp_path / "versions" / VERSION.digest.hex()[:16] / "a")}


@pytest.mark.parametrize(
    ("unreachable_sites", "is_complete"),
    [(["main", "archive"], True), (["summit"], False), (["base", "main", "archive"], False)],
)
def test_reference_list_needs_the_summit_and_a_processing_site(
    config, monkeypatch, unreachable_sites, is_complete
):
    listing = Listing([], dict.fromkeys(unreachable_sites, "no answer"))
    monkeypatch.setattr(reference, "load_config", lambda path: config)
    monkeypatch.setattr(reference, "list_cluster_objects", AsyncMock(return_value=listing))
    with expect_failure(is_complete, "references may be missing"):
        reference.list_references(None)
    reference.list_references(None, allow_partial=True)


@pytest.mark.parametrize("site", ["base", "main", "archive"])
@pytest.mark.parametrize(("merge_age_s", "is_complete"), [(None, False), (0.0, False), (3600.0, True)])
def test_summit_counts_only_if_it_had_read_the_unreachable_site_before_the_query(
    config, results, summit_status, monkeypatch, tmp_path, site, merge_age_s, is_complete
):
    summit_status.manifest_merge_ages_s.pop(site)
    summit_status.manifest_merge_ages_s |= {} if merge_age_s is None else {site: merge_age_s}
    results |= {"summit": NotFoundError("no image"), site: UnreachableError("no answer")}
    with expect_failure(is_complete, f"the summit has not read the manifests of {site}"):
        fetch._fetch_files(None, KEY, tmp_path, None, as_json=True, allow_partial=False)
    monkeypatch.setattr(reference, "load_config", lambda path: config)
    monkeypatch.setattr(reference, "list_cluster_objects", AsyncMock(return_value=Listing([], {site: ""})))
    with expect_failure(is_complete, f"the summit has not read the manifests of {site}"):
        reference.list_references(None)


async def test_emptied_summit_reports_only_the_sites_whose_manifests_it_has_read(tmp_path):
    observatory = WatchedCluster(tmp_path)

    async def list_merged_sites():
        await observatory.advance_clock(20)
        status = get_site_status(observatory.cluster.ledgers[SUMMIT].machine, observatory.now)
        assert all(0 < age_s <= observatory.now for age_s in status.manifest_merge_ages_s.values())
        return set(status.manifest_merge_ages_s)

    assert await list_merged_sites() == {"base", "main", "archive"}
    observatory.set_link_state(False)
    assert await list_merged_sites() == {"base", "main", "archive"}
    observatory.erase_summit()
    assert await list_merged_sites() == set()
    observatory.set_link_state(True)
    assert await list_merged_sites() == {"base", "main", "archive"}


def test_selected_images_share_a_client_and_one_failure_stops_no_other(
    results, monkeypatch, tmp_path, capsys
):
    clients, second_has_started = set(), asyncio.Event()

    async def download_object(client, key, directory, **options):
        clients.add(client)
        if key.object_id == "first":
            await asyncio.wait_for(second_has_started.wait(), 30)
        elif key.object_id == "second":
            second_has_started.set()
            raise RetryableError("second is not sealed")
        return {FIRST: directory / FIRST.name}

    monkeypatch.setattr(fetch, "download_object", download_object)
    with pytest.raises(RetryableError, match="1 of 3 images"):
        fetch._fetch_images(None, ["first", "second", "third"], tmp_path, None, True, False)
    output = capsys.readouterr()
    assert [json.loads(line)["image_id"] for line in output.out.splitlines()] == ["first", "third"]
    assert "second is not sealed" in output.err and len(clients) == 1
