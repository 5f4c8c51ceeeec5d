"""What a relay's store finds after its catalog has lost commits, or everything."""

import os
import shutil

from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.storage.files.maintenance import Maintenance
from tests.polling import wait_until
from tests.storage.samples import list_claimed_indexes, store_image
from tests.storage.test_file_store_corruption import delete_catalog

DAY_S = 86_400


async def test_catalog_that_has_lost_its_last_commits_claims_no_deleted_file(
    open_store, tmp_path, tmp_path_factory, monkeypatch
):
    """SQLite ignores a corrupt log. The audit of the rows reaches an old object only after days."""
    monkeypatch.setattr(Maintenance, "_audit_rows", lambda maintenance: 0)
    samples, manifest = await store_image(await open_store())
    await open_store(other_directory := tmp_path_factory.mktemp("other"))
    checkpoint_path = shutil.copy(tmp_path / "catalog.sqlite", other_directory / "checkpoint")
    store = await open_store()
    assert list_claimed_indexes(store, manifest) == [0, 1, 2]
    await store.delete_files([samples[1].key])
    await open_store(other_directory)
    shutil.copy(checkpoint_path, tmp_path / "catalog.sqlite")
    store = await open_store()
    assert 1 not in list_claimed_indexes(store, manifest)
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    assert list_claimed_indexes(await open_store(), manifest) == [0, 2]


async def test_orphan_is_found_with_its_age_after_the_loss_of_the_catalog(
    open_store, tmp_path, tmp_path_factory
):
    store = await open_store()
    samples, manifest = await store_image(store)
    key, content = replace(manifest.object_key, object_id="aborted"), bytes(1000)
    orphan = replace(samples[0].key, object_key=key, size=len(content), digest=blake3(content).digest())
    assert await store.write_files([(orphan, content)]) == [None]
    path = await store.get_path(orphan)
    await open_store(tmp_path_factory.mktemp("other"))
    os.utime(path, (0, path.stat().st_mtime - DAY_S))
    delete_catalog(tmp_path)
    store = await open_store()
    await store.confirm_share(manifest, False, {})
    await wait_until(lambda: store.take_unlisted_files().get(key) == [orphan])
    assert DAY_S <= store.get_unlisted_age_s(key) < 2 * DAY_S
