"""Recovery from a kill or a power loss before each system call that changes the disk."""

import contextlib
import os
import shutil
import stat
from pathlib import Path

import pytest

from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.shares import confirm_shares
from polaris_relay.storage.files.staging import StagedFile, WholeFile, WholeFileWriter
from tests.publication.samples import create_batch
from tests.storage.samples import SampleFile, create_manifest, read_content

SAMPLES = [
    SampleFile("chunked", 140_000),
    SampleFile("whole", 1000),
    SampleFile("ingested", 1000),
    SampleFile("grouped"),
]
MANIFESTS = [
    create_manifest(SAMPLES, 0),
    create_manifest(SAMPLES[:1], 1),
    create_manifest(SAMPLES[:2], 1000),
    create_manifest([SampleFile(str(index), 8) for index in range(40)], 2),
]
"""Two share a table, one is in another table, and the last is too large for a slot."""
BATCH = [
    SampleFile(name, 1000, object_key=ObjectKey(ObjectKind.IMAGE, image_id))
    for image_id, name in (("first", "a"), ("first", "b"), ("second", "a"))
]


class CrashRecorder:
    """Writes the disk state that a crash would leave, with what the store had acknowledged by then.

    `names` and `contents` say whether the "current" or only the "synced" state of each survives.
    """

    def __init__(self, root: Path, names: str, contents: str) -> None:
        self.root = root
        self.acknowledged = {}
        self.snapshots = []
        self._names, self._contents = names, contents
        self._synced = {}
        self._descriptors = []

    def wrap_system_call(self, name):
        original = getattr(os, name)

        def call(*arguments, **options):
            self.take_snapshot()
            result = original(*arguments, **options)
            if name.endswith("sync"):
                self._record_sync(arguments[0])
            return result

        return call

    def take_snapshot(self):
        destination = self.root.with_name(f"snapshot-{len(self.snapshots)}")
        self._copy_directory(self.root, self.root.stat().st_ino, destination)
        self.snapshots.append((destination, dict(self.acknowledged)))

    def close(self):
        for descriptor in self._descriptors:
            os.close(descriptor)

    def _record_sync(self, descriptor):
        self._descriptors.append(os.dup(descriptor))  # Prevents reuse of the inode number.
        path = Path(f"/proc/self/fd/{descriptor}")
        self._synced[path.stat().st_ino] = self._list_entries(path) if path.is_dir() else path.read_bytes()

    def _list_entries(self, directory):
        return {path.name: path.stat() for path in directory.iterdir()}

    def _copy_directory(self, source, inode, destination):
        destination.mkdir()
        entries = self._list_entries(source) if self._names == "current" else self._synced.get(inode, {})
        for name, status in entries.items():
            if stat.S_ISDIR(status.st_mode):
                self._copy_directory(source / name, status.st_ino, destination / name)
            elif self._contents == "current":
                shutil.copy2(source / name, destination / name)
            else:
                (destination / name).write_bytes(self._synced.get(status.st_ino, b""))


def run_workload(recorder):
    store = ChunkStore(recorder.root, None)
    chunked, whole, ingested, grouped = SAMPLES
    for index in (2, 0, 1):
        recorder.acknowledged[chunked.key] = store.write_chunks([chunked.create_chunk(index, index + 1)])[
            0
        ].blocks
    recorder.acknowledged[whole.key] = WholeFileWriter(store).write_chunks([whole.create_chunk()])[0].blocks
    for indexes in ((3, 0), (1, 2)):
        writes = [grouped.create_chunk(index, index + 1) for index in indexes]
        recorder.acknowledged[grouped.key] = store.write_chunks(writes)[0].blocks
    StagedFile(store, ingested.key).finish_file(ingested.content)
    recorder.acknowledged[ingested.key] = ingested.key.all_blocks
    files = [WholeFile(sample.key, sample.content) for sample in BATCH]
    assert WholeFileWriter(store).write_files(files) == [None] * len(BATCH)
    recorder.acknowledged |= {sample.key: sample.key.all_blocks for sample in BATCH}
    for manifests in (MANIFESTS[:1], MANIFESTS[1:]):
        shares = confirm_shares([(manifest, {}) for manifest in manifests], store, False)
        assert not any(share.faults for share in shares)
        recorder.acknowledged |= {manifest.sequence: manifest for manifest in manifests}
    recorder.take_snapshot()
    store.close()


@pytest.mark.skipif(not Path("/proc/self/fd").exists(), reason="the recorder reads descriptors through /proc")
@pytest.mark.parametrize(
    ("names", "contents"), [("current", "current"), ("current", "synced"), ("synced", "synced")]
)
async def test_acknowledged_data_survives_a_crash_at_any_point(open_store, tmp_path, names, contents):
    recorder = CrashRecorder(tmp_path / "data", names, contents)
    recorder.root.mkdir()
    with pytest.MonkeyPatch.context() as patch:
        for name in ("pwrite", "ftruncate", "rename", "replace", "unlink", "fsync", "fdatasync"):
            patch.setattr(os, name, recorder.wrap_system_call(name))
        run_workload(recorder)
    recorder.close()
    assert len(recorder.snapshots) > 30

    for directory, acknowledged in recorder.snapshots:
        store = await open_store(directory)
        for manifest in (manifest for manifest in MANIFESTS if manifest.sequence in acknowledged):
            assert manifest.sequence in store.manifests
            assert await store.get_manifest(manifest.sequence) == manifest
        for sample in SAMPLES + BATCH:
            (custody,) = await store.get_custody([sample.key])
            assert not acknowledged.get(sample.key, EMPTY_RANGES) - custody.blocks, directory.name
            for start_block, stop_block in (sample.key.all_blocks - custody.blocks).ranges:
                await store.write_chunk(*sample.create_chunk(start_block, stop_block))
            assert await read_content(store, sample) == sample.content, directory.name
        await store.close()
        shutil.rmtree(directory)


@pytest.mark.skipif(not Path("/proc/self/fd").exists(), reason="the recorder reads descriptors through /proc")
@pytest.mark.parametrize(
    ("names", "contents"), [("current", "current"), ("current", "synced"), ("synced", "synced")]
)
def test_durable_batches_survive_a_crash_at_any_point(tmp_path, names, contents):
    """The groups create a segment, append to it twice, and write a file. The recorder cannot see SQLite."""
    recorder, batches = CrashRecorder(tmp_path / "data", names, contents), list(map(create_batch, range(13)))
    recorder.root.mkdir()
    with contextlib.closing(FileBatchStore(recorder.root)) as store, pytest.MonkeyPatch.context() as patch:
        for name in ("pwrite", "rename", "replace", "fsync", "fdatasync"):
            patch.setattr(os, name, recorder.wrap_system_call(name))
        for start in range(0, len(batches), 4):
            for batch in batches[start : start + 4]:
                store.put_batch(batch)
            store.commit()
            recorder.acknowledged = dict(zip(store.durable, batches[: start + 4], strict=True))
            recorder.take_snapshot()
    recorder.close()
    assert len(list(recorder.root.glob("batches/*/*.batch"))) == 1

    for directory, acknowledged in recorder.snapshots:
        for path in directory.glob(f"{INDEX_FILE_NAME}*"):
            path.unlink()
        with contextlib.closing(FileBatchStore(directory)) as store:
            assert {key: store.get_batch(key) for key in acknowledged} == acknowledged, directory.name
