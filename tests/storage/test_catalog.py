import contextlib
import sqlite3

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.summaries import list_object_rows
from polaris_relay.model.errors import ConfigError
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.pixel_sample import PixelSample, encode_sample
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.database import DatabaseLostError, open_database
from tests.storage.samples import IMAGE_KEY, SampleFile, create_manifest

MANIFEST = create_manifest([SampleFile(size=10)])


def create_catalog(directory, kind, exposures):
    catalog = SqliteCatalog(directory)
    for counter, exposure in enumerate(exposures):
        sequence, key = SequenceNumber(1, counter), ObjectKey(kind, f"object-{counter}")
        catalog.put_manifest(replace(MANIFEST, sequence=sequence, object_key=key, exposure=exposure))
    return catalog


def list_counters(rows):
    return [row.sequence.counter for row in rows]


def test_only_committed_writes_survive_a_restart(tmp_path):
    catalog = SqliteCatalog(tmp_path)
    catalog.put_manifest(MANIFEST)
    for key in ("a/1", "a/2", "b/1"):
        catalog.put_state(key, key.encode())
    catalog.commit()
    catalog.delete_state("a/1")
    assert catalog.list_state("a/") == {"a/2": b"a/2"}
    catalog.close()
    catalog = SqliteCatalog(tmp_path)
    assert list(catalog.list_state("a/")) == ["a/1", "a/2"]
    assert catalog.get_manifest(MANIFEST.sequence) == MANIFEST
    assert catalog.list_sequences(IMAGE_KEY) == [MANIFEST.sequence]


def test_objects_are_listed_by_readout_time_and_summed_by_sequence(tmp_path):
    catalog = create_catalog(tmp_path, ObjectKind.IMAGE, [Exposure(time) for time in (30, 10, 20, 40)])
    assert list_counters(catalog.list_objects(ObjectKind.IMAGE, None, None, 3)) == [3, 0, 2]
    assert list_counters(catalog.list_objects(ObjectKind.IMAGE, 20, 40, None)) == [0, 2]
    assert catalog.list_objects(ObjectKind.REFERENCE, None, None, None) == []
    assert catalog.sum_bytes(SequenceSet.from_numbers(SequenceNumber(1, n) for n in (0, 2, 3, 9))) == 30


def test_references_match_field_and_band_exactly(tmp_path):
    labels = [("f1", "r"), ("f1", "g"), (None, "r"), ("f1", "r")]
    catalog = create_catalog(tmp_path, ObjectKind.REFERENCE, [Exposure(0, *pair) for pair in labels])
    assert list_counters(catalog.find_references("f1", "r", None)) == [3, 0]
    assert list_counters(catalog.find_references(None, "r", None)) == [2]


def test_corrupt_row_reads_as_absent(tmp_path):
    catalog = create_catalog(tmp_path, ObjectKind.IMAGE, [Exposure(0)])
    catalog.commit()
    catalog.close()
    connection = sqlite3.connect(tmp_path / "catalog.sqlite")
    connection.executescript("UPDATE manifests SET record = x'0102'")
    connection.close()
    assert SqliteCatalog(tmp_path).get_manifest(MANIFEST.sequence) is None


def test_corrupt_file_is_moved_aside(tmp_path):
    (tmp_path / "catalog.sqlite").write_bytes(b"x" * 5000)
    assert SqliteCatalog(tmp_path).list_state("") == {}
    assert (tmp_path / "catalog.sqlite.corrupt").read_bytes() == b"x" * 5000


def test_commit_to_a_deleted_file_is_not_reported_as_durable(tmp_path):
    catalog = create_catalog(tmp_path, ObjectKind.IMAGE, [Exposure(0)])
    (tmp_path / "catalog.sqlite").unlink()
    with pytest.raises(DatabaseLostError):
        catalog.commit()
    assert SqliteCatalog(tmp_path).get_manifest(MANIFEST.sequence) is None


def test_other_schema_version_is_refused(tmp_path):
    open_database(tmp_path / "database", "CREATE TABLE a (b)", 2).close()
    with pytest.raises(ConfigError, match="version=2 expected=1"):
        open_database(tmp_path / "database", "CREATE TABLE a (b)", 1)


def test_limit_of_a_listing_counts_objects_and_not_their_manifests(tmp_path):
    catalog = create_catalog(tmp_path, ObjectKind.IMAGE, [Exposure(time) for time in (10, 20, 30)])
    for counter in range(5):
        catalog.put_manifest(replace(MANIFEST, sequence=SequenceNumber(2, counter), exposure=Exposure(40)))
    rows = list_object_rows(catalog, ObjectKind.IMAGE, None, None, 3)
    assert [row.exposure.readout_time for row in rows] == [40, 30, 20]


def test_references_are_found_by_instrument(tmp_path):
    exposures = [Exposure(0, "f1", "r", instrument=name) for name in ("south", None, "north", "south")]
    catalog = create_catalog(
        tmp_path, ObjectKind.REFERENCE, [*exposures, Exposure(0, "f2", instrument="east")]
    )
    assert list_counters(catalog.find_references("f1", "r", "south")) == [3, 0]
    assert list_counters(catalog.find_references("f1", "r", None)) == [1]
    assert catalog.list_reference_instruments("f1", "r") == ["north", "south"]


def test_pixels_belong_to_the_first_image_that_does_not_withhold_them(tmp_path):
    sample = PixelSample(tuple(map(float, range(64))))
    quantized = PixelSample(tuple(value + 0.4 for value in sample.values), 1.0, is_tiled=True)
    origin = FileOrigin(data_digest=b"data", sample=encode_sample(sample))
    origins = [
        replace(origin, withheld=WithheldReason.REPEATED_PIXELS),
        origin,
        origin,
        FileOrigin(data_digest=b"tiles", sample=encode_sample(quantized)),
        FileOrigin(data_digest=b"invalid", sample=b"\xff" * 99),
    ]
    catalog = SqliteCatalog(tmp_path)
    for index, item in enumerate(origins):
        manifest = replace(MANIFEST, exposure=Exposure(1, key=str(index)), sequence=SequenceNumber(1, index))
        key, entries = ObjectKey(ObjectKind.IMAGE, str(index)), (replace(MANIFEST.entries[0], origin=item),)
        catalog.put_manifest(replace(manifest, object_key=key, entries=entries))
    catalog.commit()
    catalog.close()
    catalog = SqliteCatalog(tmp_path)
    assert [catalog.find_digest_image(item) for item in (b"data", b"tiles", b"")] == ["1", "3", None]
    assert catalog.find_sample_image(sample, "1", None, None) == "1"
    assert catalog.find_sample_image(quantized, "3", None, None) == "1"
    assert catalog.find_sample_image(quantized, "new", None, 1.0) == "1"
    assert catalog.find_sample_image(quantized, "new", None, 1e6) == "new"
    assert catalog.find_sample_image(quantized, "new", "other", None) == "1"
    assert catalog.find_sample_image(replace(quantized, quantization_step=0.5), "new", None, None) == "3"
    assert (
        catalog.find_sample_image(replace(quantized, values=(*quantized.values[:-1], 0)), "new", None, None)
        == "new"
    )


def test_catalog_of_version_1_keeps_its_rows_and_gains_instruments(tmp_path):
    old_exposure, exposure = Exposure(1, "f1", "r"), Exposure(2, "f1", "r", False, "north", "key", True)
    catalog = create_catalog(tmp_path, ObjectKind.REFERENCE, [old_exposure])
    catalog.put_manifest(replace(MANIFEST, sequence=SequenceNumber(1, 1), exposure=old_exposure))
    catalog.commit()
    catalog.close()
    with contextlib.closing(sqlite3.connect(tmp_path / "catalog.sqlite")) as connection:
        connection.executescript(
            "DROP INDEX references_by_labels; DROP TABLE digest_images; DROP TABLE pixel_samples"
        )
        for column in (
            "instrument",
            "exposure_key",
            "is_archive_only",
            "has_detectors",
            "program",
            "program_terms",
        ):
            connection.execute(f"ALTER TABLE manifests DROP COLUMN {column}")
        connection.execute("PRAGMA user_version=1")
    catalog = SqliteCatalog(tmp_path)
    assert catalog.find_digest_image(MANIFEST.entries[0].file.digest) == MANIFEST.object_id
    catalog.put_manifest(replace(MANIFEST, sequence=SequenceNumber(2, 0), exposure=exposure))
    assert [row.exposure for row in catalog.find_references("f1", "r", None)] == [old_exposure]
    assert [row.exposure for row in catalog.list_objects(ObjectKind.IMAGE, None, None, None)] == [
        exposure,
        old_exposure,
    ]
