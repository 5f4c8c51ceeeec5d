"""Replies of other servers than MinIO, and of the proxies in front of them."""

import http.server
import random
import threading
from urllib.parse import quote, unquote

import pytest

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import UPLOAD_PART_BYTES, Bucket
from tests.object_store.test_bucket import create_file
from tests.publication.samples import create_manifest


def format_error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


def format_listing(is_truncated, items=""):
    return f"<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{items}</ListBucketResult>".encode()


class ObjectHandler(http.server.BaseHTTPRequestHandler):
    """Stores objects by path. Like Go's HTTP proxies, it capitalizes the names of headers."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        metadata = {name.title(): value for name, value in self.headers.items() if "-meta-" in name.lower()}
        content = self.rfile.read(int(self.headers["Content-Length"]))
        headers = {"ETag": f'"{random.getrandbits(64):x}"'}  # Under SSE-KMS it is no MD5 digest.
        self.server.objects[self.path] = metadata | headers, content
        self.send_reply(200, headers, b"")

    def do_GET(self):
        if self.server.override_reply(self):
            return
        if "list-type" in self.path:
            items = (
                f"<Contents><Key>{key}</Key><ETag>{headers['ETag']}</ETag><Size>{len(content)}</Size></Contents>"
                for path, (headers, content) in self.server.objects.items()
                for key in [unquote(path).split("/", 2)[2]]
            )
            self.send_reply(200, {}, format_listing("false", "".join(items)))
        elif stored := self.server.objects.get(self.path):
            is_range = "Range" in self.headers
            self.send_reply(206 if is_range else 200, stored[0], stored[1][:1] if is_range else stored[1])
        else:
            self.send_reply(404, {}, format_error("NoSuchKey"))

    def send_reply(self, status, headers, body, sent_bytes=None):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body[:sent_bytes])
        self.close_connection = sent_bytes is not None
        return True

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler) as server:
        server.objects, server.override_reply = {}, lambda handler: False
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def bucket(server, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    monkeypatch.delenv("AWS_PROFILE", raising=False)
    monkeypatch.setattr("polaris_relay.storage.bucket.READ_RETRY_DELAY_S", 0.0)
    bucket = Bucket(ObjectStoreConfig("survey", endpoint_url=f"http://127.0.0.1:{server.server_port}"))
    yield bucket
    bucket._s3._get_client().close()


def test_file_is_not_overwritten_if_the_server_capitalizes_metadata_names(bucket, tmp_path):
    files = [create_file(tmp_path, 100, seed=seed) for seed in range(2)]
    for file, path in files:
        bucket.upload_file(file, path)
    for file, path in files:
        assert b"".join(bucket.read_file(file)) == path.read_bytes()


@pytest.mark.parametrize("page", [b"", b"<html><body>Down for maintenance</body></html>", b"<p>Sign in"])
def test_web_page_in_place_of_a_reply_is_a_retryable_error(bucket, tmp_path, monkeypatch, page):
    def send_page(handler):
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        handler.send_reply(200, {}, page)

    for name in ("do_POST", "do_GET"):
        monkeypatch.setattr(ObjectHandler, name, send_page, raising=False)
        with pytest.raises(RetryableError):
            bucket.upload_file(*create_file(tmp_path, UPLOAD_PART_BYTES + 1))
    with pytest.raises(RetryableError):
        bucket.list_records(RecordKind.DAMAGE)


def test_object_is_not_corrupt_if_the_whole_service_fails(bucket, tmp_path, monkeypatch):
    monkeypatch.setattr(ObjectHandler, "do_GET", lambda handler: handler.send_reply(503, {}, b""))
    with pytest.raises(RetryableError):
        bucket.verify_file(create_file(tmp_path, 100)[0])


@pytest.mark.parametrize(
    ("status", "body"),
    [
        (404, b"no route"),
        (404, b"<html><body>Not Found</body></html>"),
        (502, b"Bad Gateway"),
        (503, format_error("SlowDown")),
        (503, format_error("ServiceUnavailable")),
        (200, b"<html><body>Sign in</body></html>"),
    ],
)
def test_proxy_or_throttle_of_object_reads_is_an_outage(server, bucket, tmp_path, status, body):
    (file, path), manifest = create_file(tmp_path, 100), create_manifest()
    bucket.upload_file(file, path)
    bucket.write_record(RecordKind.MANIFEST, manifest.sequence, manifest)
    server.override_reply = lambda handler: (
        "list-type" not in handler.path and handler.send_reply(status, {"ETag": '"page"'}, body)
    )
    with pytest.raises(RetryableError):
        bucket.verify_file(file)
    with pytest.raises(RetryableError):
        bucket.read_record(RecordKind.MANIFEST, manifest.sequence)


def test_proxy_that_cuts_long_replies_is_an_outage(server, bucket, tmp_path):
    file, path = create_file(tmp_path, 10_000)
    bucket.upload_file(file, path)
    server.override_reply = lambda handler: (
        "Range" not in handler.headers
        and handler.path in server.objects
        and handler.send_reply(200, *server.objects[handler.path], sent_bytes=5000)
    )
    with pytest.raises(RetryableError):
        bucket.verify_file(file)


def test_proxy_that_cuts_a_reply_without_a_content_length_is_an_outage(server, bucket, tmp_path):
    def send_half(handler):
        headers, content = server.objects[handler.path]
        handler.send_response(200)
        for name, value in {**headers, "Connection": "close"}.items():
            handler.send_header(name, value)
        handler.end_headers()
        return handler.wfile.write(content[: len(content) // 2])

    (file, path), manifest = create_file(tmp_path, 10_000), create_manifest()
    bucket.upload_file(file, path)
    bucket.write_record(RecordKind.MANIFEST, manifest.sequence, manifest)
    server.override_reply = lambda handler: handler.path in server.objects and send_half(handler)
    with pytest.raises(RetryableError):
        bucket.verify_file(file)
    with pytest.raises(RetryableError):
        bucket.read_record(RecordKind.MANIFEST, manifest.sequence)


@pytest.mark.parametrize("size", [0, 5000, 20_000])
def test_stored_object_of_another_size_is_corrupt(server, bucket, tmp_path, size):
    file, path = create_file(tmp_path, 10_000)
    bucket.upload_file(file, path)
    server.objects = {key: (headers, bytes(size)) for key, (headers, _) in server.objects.items()}
    with pytest.raises(CorruptDataError):
        bucket.verify_file(file)


def test_write_that_a_proxy_answers_is_not_stored(bucket, tmp_path, monkeypatch):
    def send_page(handler):
        handler.rfile.read(int(handler.headers["Content-Length"]))
        handler.send_reply(200, {}, b"<html><body>Down for maintenance</body></html>")

    monkeypatch.setattr(ObjectHandler, "do_PUT", send_page)
    with pytest.raises(RetryableError, match="not from S3"):
        bucket.upload_file(*create_file(tmp_path, 100))
    with pytest.raises(RetryableError, match="not from S3"):
        bucket.write_record(RecordKind.DAMAGE, SequenceNumber(1, 1), None)


@pytest.mark.parametrize(
    "listing",
    [
        format_listing("true"),
        format_listing("true", "<NextContinuationToken>same</NextContinuationToken>"),
        format_listing("false", "<Contents><Size>1</Size></Contents>"),
        format_listing("false", "<Contents><Key>key</Key><Size>large</Size></Contents>"),
        format_listing("false", "<Prefix>manifests/</Prefix>"),
        format_listing("false", "<Contents><Key>manifests/0000000000000001-1</Key></Contents>"),
    ],
)
def test_malformed_listing_is_an_outage(server, bucket, listing):
    server.override_reply = lambda handler: handler.send_reply(200, {}, listing)
    with pytest.raises(RetryableError):
        bucket.list_records(RecordKind.DAMAGE)


def test_unreadable_object_is_repaired_if_etags_are_not_md5_digests(server, bucket, tmp_path):
    file, path = create_file(tmp_path, 100)
    bucket.upload_file(file, path)
    server.override_reply = lambda handler: (
        handler.path.startswith("/survey/images/")
        and handler.send_reply(500, {}, format_error("InternalError"))
    )
    with pytest.raises(CorruptDataError):
        bucket.verify_file(file)
    bucket.upload_file(file, path)
    assert b"".join(bucket.read_file(file)) == path.read_bytes()


@pytest.mark.parametrize(("status", "code"), [(403, "InvalidAccessKeyId"), (400, "ExpiredToken")])
def test_rotated_credentials_file_is_read_again(server, bucket, tmp_path, monkeypatch, status, code):
    def rotate_key(key_id):
        path.write_text(f"[default]\naws_access_key_id = {key_id}\naws_secret_access_key = secret\n")
        server.override_reply = lambda handler: (
            f"={key_id}/" not in handler.headers["Authorization"]
            and handler.send_reply(status, {}, format_error(code))
        )

    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
    rotate_key("first")
    assert not bucket.list_records(RecordKind.DAMAGE)
    rotate_key("second")
    with pytest.raises(RetryableError, match=code):
        bucket.list_records(RecordKind.DAMAGE)
    assert not bucket.list_records(RecordKind.DAMAGE)


def test_bucket_of_a_ceph_tenant_is_addressed_by_path(server, bucket, tmp_path):
    config = ObjectStoreConfig("tenant:survey", endpoint_url=f"http://127.0.0.1:{server.server_port}")
    Bucket(config).upload_file(*create_file(tmp_path, 100))
    assert [path.split("/")[1] for path in server.objects] == ["tenant%3Asurvey"]


def test_one_key_that_answers_slow_down_is_repaired(server, bucket, tmp_path):
    file, path = create_file(tmp_path, 100)
    bucket.upload_file(file, path)
    (rotted_path,) = server.objects
    server.override_reply = lambda handler: (
        handler.path == rotted_path and handler.send_reply(503, {}, format_error("SlowDown"))
    )
    with pytest.raises(CorruptDataError):
        bucket.verify_file(file)
    bucket.upload_file(file, path)
    assert b"".join(bucket.read_file(file)) == path.read_bytes()


@pytest.mark.parametrize("key", ["images/J1234+5678/file", "images/image/a%20b"])
def test_listing_may_echo_its_prefix_unencoded_and_must_not_be_cached(server, bucket, key):
    items = f"<EncodingType>url</EncodingType><Prefix>{key}</Prefix>"
    items += f"<Contents><Key>{quote(key)}</Key></Contents>"
    server.override_reply = lambda handler: (
        handler.headers["Cache-Control"] == "no-cache"
        and handler.send_reply(200, {}, format_listing("false", items))
    )
    assert bucket._s3.get_listed_object(key)
