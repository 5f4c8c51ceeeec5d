import contextlib

from msgspec.structs import replace

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import FileEntry
from polaris_relay.storage.catalog import SqliteCatalog
from tests.expected_failures import parametrize_trigger
from tests.storage.samples import SampleFile, create_manifest


def create_paired_manifest(counter):
    entry = FileEntry(SampleFile(size=10, seed=counter).key, 3, "R22_S11", SampleFile(size=20).key)
    return replace(create_manifest([], counter), entries=(entry,))


def test_added_manifests_are_loaded_unchanged(tmp_path):
    expected = [create_paired_manifest(counter) for counter in range(2)]
    with contextlib.closing(SqliteCatalog(tmp_path)) as catalog:
        first_index = ManifestIndex(catalog, DurableSets(catalog))
        for manifest in expected:
            first_index.add_manifest(manifest)
        for index in (first_index, ManifestIndex(catalog, DurableSets(catalog))):
            manifests = [index.get_manifest(manifest.sequence) for manifest in expected]
            assert manifests == expected


def test_sequences_of_a_key_include_a_manifest_added_after_a_look_up(tmp_path):
    manifests = [create_paired_manifest(counter) for counter in (1, 0)]
    key = manifests[0].object_key
    with contextlib.closing(SqliteCatalog(tmp_path)) as catalog:
        index = ManifestIndex(catalog, DurableSets(catalog))
        for manifest in manifests:
            assert manifest.sequence not in index.list_sequences(key)
            index.add_manifest(manifest)
        assert index.list_sequences(key) == sorted(manifest.sequence for manifest in manifests)


@parametrize_trigger("stored_instrument", "north", None, "K894: the first copy of a manifest is kept")
def test_manifest_regains_the_instrument_that_release_0_6_dropped(tmp_path, stored_instrument):
    manifest = create_paired_manifest(0)
    with contextlib.closing(SqliteCatalog(tmp_path)) as catalog:
        index = ManifestIndex(catalog, DurableSets(catalog))
        for instrument in (stored_instrument, "north"):  # The second copy is the summit's.
            index.add_manifest(replace(manifest, exposure=replace(manifest.exposure, instrument=instrument)))
        assert index.get_manifest(manifest.sequence).exposure.instrument == "north"
