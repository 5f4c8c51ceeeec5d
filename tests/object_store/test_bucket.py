"""The bucket's keys and checksums, against MinIO."""

import random

import pytest
from blake3 import blake3

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.errors import CorruptDataError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import READ_BYTES, UPLOAD_PART_BYTES, Bucket
from polaris_relay.storage.s3_client import ServiceError
from tests.storage.samples import flip_bit


@pytest.fixture
def bucket(minio):
    return Bucket(ObjectStoreConfig("survey", "/main/", minio.endpoint_url))


def create_file(directory, size, name="D0.fits", seed=0):
    content, path = random.Random(seed).randbytes(size), directory / f"content-{size}-{seed}"
    path.write_bytes(content)
    return FileKey(ObjectKey(ObjectKind.IMAGE, f"E+{size}"), name, size, blake3(content).digest()), path


def test_files_of_any_size_and_name_are_plain_objects(minio, bucket, tmp_path):
    for size in (0, 1, READ_BYTES, UPLOAD_PART_BYTES, UPLOAD_PART_BYTES + 1):
        file, path = create_file(tmp_path, size, "ü 50%+?#&.fits")
        bucket.upload_file(file, path)
        assert minio.read_object("survey", f"main/images/E+{size}/{file.name}") == path.read_bytes()
        assert b"".join(bucket.read_file(file)) == path.read_bytes()


@pytest.mark.parametrize("size", [100, UPLOAD_PART_BYTES + 100])
def test_local_file_that_has_changed_is_not_stored(minio, bucket, tmp_path, size):
    file, _ = create_file(tmp_path, size)
    with pytest.raises(CorruptDataError):
        bucket.upload_file(file, create_file(tmp_path, size, seed=1)[1])
    assert not minio.list_keys("survey")
    assert not minio.client.list_multipart_uploads(Bucket="survey").get("Uploads")


def test_altered_object_is_never_read_to_its_end_and_is_replaced(minio, bucket, tmp_path):
    file, path = create_file(tmp_path, 2 * READ_BYTES)
    bucket.upload_file(file, path)
    (key,) = minio.list_keys("survey")
    for content in (None, b"short", path.read_bytes() + b"x"):
        if content is None:
            minio.alter_object("survey", key)
        else:
            minio.client.put_object(Bucket="survey", Key=key, Body=content)
        parts = []
        with pytest.raises(CorruptDataError):
            parts.extend(bucket.read_file(file))
        assert sum(map(len, parts)) < file.size
        bucket.upload_file(file, path)
        assert minio.read_object("survey", key) == path.read_bytes()


@pytest.mark.parametrize("first_seed", [0, 1])
def test_upload_succeeds_after_a_concurrent_upload_of_its_name(bucket, tmp_path, monkeypatch, first_seed):
    first, second = (create_file(tmp_path, 100, seed=seed) for seed in (first_seed, 0))
    put_object = bucket._put_object

    def put_after_other_upload(*arguments, **parameters):
        monkeypatch.undo()
        bucket.upload_file(*first)
        put_object(*arguments, **parameters)

    monkeypatch.setattr(bucket, "_put_object", put_after_other_upload)
    bucket.upload_file(*second)
    for file, path in (first, second):
        assert b"".join(bucket.read_file(file)) == path.read_bytes()


def test_other_bytes_under_one_name_are_both_kept(bucket, tmp_path):
    first, second = (create_file(tmp_path, 100, seed=seed) for seed in range(2))
    bucket.upload_file(*first)
    with pytest.raises(NotFoundError):
        bucket.verify_file(second[0])
    bucket.upload_file(*second)
    assert [b"".join(bucket.read_file(file)) for file, _ in (first, second)] == [
        path.read_bytes() for _, path in (first, second)
    ]


def test_listing_finds_each_record_and_ignores_other_keys(minio, bucket):
    sequences = SequenceSet.from_numbers(SequenceNumber(*pair) for pair in ((1, 5), (1, 1000), (2**62, 0)))
    for sequence in sequences:
        bucket.write_record(RecordKind.DAMAGE, sequence, None)
    for key in ("main/damaged/notes.txt", "main/damaged/ffffffffffffffff-0/ffffffffffffffff-0"):
        minio.client.put_object(Bucket="survey", Key=key, Body=b"")
    assert bucket.list_records(RecordKind.DAMAGE) == sequences
    assert bucket.list_groups(RecordKind.DAMAGE) == [(1, 0), (1, 1), (2**62, 0)]
    assert list(bucket.list_records(RecordKind.DAMAGE, (1, 1))) == [SequenceNumber(1, 1000)]


def test_wrong_bucket_or_credentials_are_errors_and_not_missing_files(minio, tmp_path, monkeypatch):
    file, path = create_file(tmp_path, 100)
    absent_bucket = Bucket(ObjectStoreConfig("other", endpoint_url=minio.endpoint_url))
    for operation in (lambda: absent_bucket.verify_file(file), lambda: absent_bucket.upload_file(file, path)):
        with pytest.raises(RetryableError, match=r"s3://other/.*NoSuchBucket"):
            operation()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(RetryableError, match="SignatureDoesNotMatch"):
        Bucket(ObjectStoreConfig("survey", endpoint_url=minio.endpoint_url)).verify_file(file)


def corrupt_backend_file(minio, key):
    """Flip a bit in MinIO's own copy of `key`. A small object is inside its metadata file."""
    paths = (path for path in (minio.directory / "data/survey" / key).rglob("*") if path.is_file())
    path = max(paths, key=lambda path: path.stat().st_size)
    flip_bit(path, path.stat().st_size // 2)


@pytest.mark.parametrize("size", [1, 50_000, 3 * READ_BYTES], ids=["metadata", "first part", "later part"])
def test_object_that_rots_inside_the_service_is_corrupt_and_is_replaced(minio, bucket, tmp_path, size):
    file, path = create_file(tmp_path, size)
    bucket.upload_file(file, path)
    corrupt_backend_file(minio, *minio.list_keys("survey"))
    with pytest.raises((CorruptDataError, NotFoundError)):
        bucket.verify_file(file)
    bucket.upload_file(file, path)
    assert b"".join(bucket.read_file(file)) == path.read_bytes()


def test_upload_never_replaces_another_file_that_it_cannot_read(bucket, tmp_path, monkeypatch):
    files = [create_file(tmp_path, 100, seed=seed) for seed in range(2)]
    bucket.upload_file(*files[0])
    send_request = bucket._s3.send_request

    def refuse_primary_reads(operation, **parameters):
        if operation == "get_object" and "alternates/" not in parameters["Key"]:
            raise ServiceError("InternalError")
        return send_request(operation, **parameters)

    with monkeypatch.context() as patch:
        patch.setattr(bucket._s3, "send_request", refuse_primary_reads)
        bucket.upload_file(*files[1])
        bucket.verify_file(files[1][0])
    for file, path in files:
        assert b"".join(bucket.read_file(file)) == path.read_bytes()


@pytest.mark.slow
def test_name_that_minio_takes_for_a_relative_path_is_stored(bucket, tmp_path):
    for name in (" ..", ". ", " ", "..."):
        for seed in range(2):
            file, path = create_file(tmp_path, 100, name, seed)
            with pytest.raises(NotFoundError):
                bucket.verify_file(file)
            bucket.upload_file(file, path)
            bucket.upload_file(file, path)
            assert bucket.has_file(file)
            assert b"".join(bucket.read_file(file)) == path.read_bytes()
