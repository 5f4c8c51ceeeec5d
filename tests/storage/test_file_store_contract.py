"""One contract for a relay's file store, on disk and in the simulator."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import Share, ShareClaims, ShareRule
from polaris_relay.protocol.custody_messages import ChunkData, FileCustody, Refusal, Urgency
from polaris_relay.storage.files.digests import is_chunk_valid
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore, RelayDisk
from tests.storage.samples import SampleFile, create_manifest, flip_bit

CAPACITY_BYTES = 1_100_000
"""Space for four sample files, of which the last needs the reserve."""
SAMPLES = [SampleFile(f"{index}.fits") for index in range(5)]
MANIFEST = create_manifest(SAMPLES[:3])
SEQUENCES = SequenceSet.from_numbers([MANIFEST.sequence])
RULE = ShareRule(("relay-0", "relay-1"), (), ("relay-0", "relay-1"))
CANDIDATES = {RULE: RangeSet.from_range(0, 2)}


class SimulatedStore:
    """Gives MemoryFileStore, which holds no bytes, the interface of FileStore."""

    def __init__(self, disk):
        self._store = MemoryFileStore(disk, lambda file: None)

    def __getattr__(self, name):
        return getattr(self._store, name)

    async def write_chunk(self, chunk, data):
        return self._store.write_chunk(chunk, is_chunk_valid(chunk, data))

    async def get_custody(self, files, accepts_transit):
        return [self._store.get_custody(file, accepts_transit) for file in files]

    async def verify_file(self, file):
        return self._store.verify_file(file)

    async def confirm_share(self, *arguments):
        return self._store.confirm_share(*arguments)

    async def delete_files(self, files, evicted):
        self._store.record_evictions(evicted)
        for file in files:
            self._store.delete_file(file)


class DiskBackend:
    def __init__(self, open_store):
        self._open_store = open_store

    async def restart_store(self):
        self.store = await self._open_store(capacity_bytes=CAPACITY_BYTES)

    async def corrupt_file(self, file):
        flip_bit(await self.store.get_path(file), 10)

    async def read_chunk(self, chunk):
        """Return None if the chunk is not held, else whether its bytes match their digests."""
        data = await self.store.read_chunk(chunk)
        return data and is_chunk_valid(chunk, data)


class SimulatedBackend:
    def __init__(self):
        self._disk = RelayDisk(capacity_bytes=CAPACITY_BYTES)

    async def restart_store(self):
        self.store = SimulatedStore(self._disk)

    async def corrupt_file(self, file):
        self._disk.corrupt_files.add(file)

    async def read_chunk(self, chunk):
        return self.store.read_chunk(chunk)


@pytest.fixture(params=["disk", "simulated"])
async def backend(request, open_store):
    backend = DiskBackend(open_store) if request.param == "disk" else SimulatedBackend()
    await backend.restart_store()
    return backend


async def write_samples(store, samples, urgency=Urgency.BACKLOG):
    return [await store.write_chunk(*sample.create_chunk(urgency=urgency)) for sample in samples]


async def get_custody(store, sample, accepts_transit=False):
    return (await store.get_custody([sample.key], accepts_transit))[0]


async def test_signalled_blocks_accumulate_and_survive_a_restart(backend):
    sample = SAMPLES[0]
    assert await get_custody(backend.store, sample) == FileCustody(sample.key, EMPTY_RANGES)
    await backend.store.write_chunk(*sample.create_chunk(2, 3))
    assert list((await backend.store.write_chunk(*sample.create_chunk(0, 1))).blocks) == [0, 2]
    await backend.restart_store()
    assert list((await get_custody(backend.store, sample)).blocks) == [0, 2]
    assert await backend.read_chunk(sample.create_chunk(2, 3)[0]) is True
    assert await backend.read_chunk(sample.create_chunk(1, 3)[0]) is None
    for _ in range(2):
        assert await backend.store.write_chunk(*sample.create_chunk()) == FileCustody(
            sample.key, sample.key.all_blocks
        )


async def test_chunk_with_a_wrong_digest_is_refused_and_not_stored(backend):
    chunk, data = SAMPLES[0].create_chunk(0, 1)
    custody = await backend.store.write_chunk(chunk, ChunkData(data.block_digests, bytes(chunk.size)))
    assert custody == FileCustody(chunk.file, EMPTY_RANGES, refusal=Refusal.CHECKSUM_MISMATCH)


async def test_only_urgent_files_use_the_reserve_and_then_the_transit_cache(backend):
    store = backend.store
    custodies = await write_samples(store, SAMPLES[:4])
    assert [custody.refusal for custody in custodies] == [None, None, None, Refusal.DEPLETED_STORAGE]
    custodies = await write_samples(store, SAMPLES[3:], Urgency.FRESH)
    assert [(custody.is_complete, custody.is_durable) for custody in custodies] == [
        (True, True),
        (True, False),
    ]
    assert store.free_bytes == CAPACITY_BYTES - 4 * SAMPLES[0].key.size
    assert await backend.read_chunk(SAMPLES[4].create_chunk()[0]) is True
    assert (await get_custody(store, SAMPLES[4], accepts_transit=True)).is_complete
    assert not (await get_custody(store, SAMPLES[4])).blocks
    assert (await store.confirm_share(create_manifest(SAMPLES), False, {})).held == [0, 1, 2, 3]
    await backend.restart_store()
    assert not (await get_custody(backend.store, SAMPLES[4], accepts_transit=True)).blocks


@pytest.mark.parametrize(
    ("file_count", "expected"),
    [
        (0, ShareClaims(empty=SEQUENCES)),
        (1, ShareClaims(itemized={MANIFEST.sequence: RangeSet.from_range(0, 1)})),
        (2, ShareClaims(by_rule={RULE: SEQUENCES})),
        (3, ShareClaims(itemized={MANIFEST.sequence: RangeSet.from_range(0, 3)})),
    ],
)
async def test_claim_describes_exactly_the_complete_files_and_survives_a_restart(
    backend, file_count, expected
):
    await backend.store.write_chunk(*SAMPLES[2].create_chunk(0, 1))
    for count in range(file_count + 1):
        await write_samples(backend.store, SAMPLES[:count])
        assert await backend.store.confirm_share(MANIFEST, False, CANDIDATES) == Share(list(range(count)), [])
    assert backend.store.claims == expected
    await backend.restart_store()
    assert (backend.store.claims, backend.store.manifests) == (expected, SEQUENCES)


async def test_corruption_is_found_only_by_a_read_and_then_removes_the_file_from_the_claim(backend):
    store = backend.store
    await write_samples(store, SAMPLES[:2])
    await backend.corrupt_file(SAMPLES[0].key)
    assert await backend.read_chunk(SAMPLES[0].create_chunk()[0]) is False
    assert await store.confirm_share(MANIFEST, False, CANDIDATES) == Share([0, 1], [])
    assert await store.confirm_share(MANIFEST, True, CANDIDATES) == Share([1], [0])
    assert store.claims == ShareClaims(itemized={MANIFEST.sequence: RangeSet.from_range(1, 2)})
    assert not (await get_custody(store, SAMPLES[0])).blocks
    assert await store.confirm_share(MANIFEST, True, CANDIDATES) == Share([1], [], lost=(0,))
    await write_samples(store, SAMPLES[:1])
    assert await store.confirm_share(MANIFEST, True, CANDIDATES) == Share([0, 1], [])


async def test_quarantine_durably_revokes_every_manifest_of_the_object(backend):
    store = backend.store
    await write_samples(store, SAMPLES[:2])
    for manifest in (MANIFEST, create_manifest(SAMPLES[:3], counter=1)):
        await store.confirm_share(manifest, False, CANDIDATES)
    assert await store.verify_file(SAMPLES[0].key) and len(store.claims.stored) == 2
    await backend.corrupt_file(SAMPLES[0].key)
    assert not await store.verify_file(SAMPLES[0].key)
    await backend.restart_store()
    assert backend.store.claims == ShareClaims() and len(backend.store.manifests) == 2


async def test_file_with_other_bytes_under_the_same_name_is_not_claimed(backend):
    await write_samples(backend.store, [SampleFile("0.fits", seed=1), SAMPLES[1]])
    assert (await backend.store.confirm_share(MANIFEST, False, CANDIDATES)).held == [1]


@pytest.mark.parametrize("evicted", [EMPTY_SEQUENCES, SEQUENCES])
async def test_deletion_frees_space_and_an_eviction_is_recorded_until_the_refill(backend, evicted):
    await write_samples(backend.store, SAMPLES[:2])
    await backend.store.confirm_share(MANIFEST, False, CANDIDATES)
    await backend.store.delete_files([sample.key for sample in SAMPLES[:2]], evicted)
    await backend.restart_store()
    store = backend.store
    assert store.claims == ShareClaims(evicted=evicted) and store.free_bytes == CAPACITY_BYTES
    await store.confirm_share(MANIFEST, True, CANDIDATES)
    assert store.claims == ShareClaims(empty=SEQUENCES, evicted=evicted)
    await write_samples(store, SAMPLES[:2])
    await store.confirm_share(MANIFEST, False, CANDIDATES)
    assert store.claims == ShareClaims(by_rule={RULE: SEQUENCES})


async def test_manifest_without_files_is_claimed_by_the_rule_without_owners(backend):
    await backend.store.confirm_share(replace(MANIFEST, entries=()), True, {ShareRule(): EMPTY_RANGES})
    assert backend.store.claims == ShareClaims(by_rule={ShareRule(): SEQUENCES})


async def test_confirmation_writes_a_transit_copy_to_disk_once_there_is_space(backend):
    await write_samples(backend.store, SAMPLES, Urgency.FRESH)
    manifest = create_manifest(SAMPLES[4:])
    assert (await backend.store.confirm_share(manifest, False, {})).held == []
    await backend.store.delete_files([sample.key for sample in SAMPLES[:2]], EMPTY_SEQUENCES)
    assert (await backend.store.confirm_share(manifest, False, {})).held == [0]
    await backend.restart_store()
    assert await backend.store.confirm_share(manifest, True, {}) == Share([0], [])
    assert backend.store.take_unlisted_files() == {manifest.object_key: [item.key for item in SAMPLES[2:4]]}
