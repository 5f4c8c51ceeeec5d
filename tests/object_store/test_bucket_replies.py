"""Replies of other servers than MinIO, and of the proxies in front of them."""

import http.server
import threading

import pytest

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.errors import RetryableError
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import UPLOAD_PART_BYTES, Bucket
from tests.object_store.test_bucket import create_file


class ObjectHandler(http.server.BaseHTTPRequestHandler):
    """Stores objects by path. Like Go's HTTP proxies, it capitalizes the names of headers."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        metadata = {name.title(): value for name, value in self.headers.items() if "-meta-" in name.lower()}
        self.server.objects[self.path] = metadata, self.rfile.read(int(self.headers["Content-Length"]))
        self.send_reply(200, {}, b"")

    def do_GET(self):
        stored = self.server.objects.get(self.path)
        self.send_reply(200 if stored else 404, *(stored or ({}, b"")))

    def do_HEAD(self):
        self.do_GET()

    def send_reply(self, status, headers, body):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler) as server:
        server.objects = {}
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture
def bucket(server, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    monkeypatch.delenv("AWS_PROFILE", raising=False)
    bucket = Bucket(ObjectStoreConfig("survey", endpoint_url=f"http://127.0.0.1:{server.server_port}"))
    yield bucket
    bucket._get_client().close()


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
        handler.send_reply(404 if handler.command == "HEAD" else 200, {}, page)

    for name in ("do_GET", "do_POST"):
        monkeypatch.setattr(ObjectHandler, name, send_page, raising=False)
    with pytest.raises(RetryableError):
        bucket.list_records(RecordKind.DAMAGE)
    with pytest.raises(RetryableError):
        bucket.upload_file(*create_file(tmp_path, UPLOAD_PART_BYTES + 1))


def test_object_is_not_corrupt_if_the_whole_service_fails(bucket, tmp_path, monkeypatch):
    monkeypatch.setattr(ObjectHandler, "do_GET", lambda handler: handler.send_reply(503, {}, b""))
    with pytest.raises(RetryableError):
        bucket.verify_file(create_file(tmp_path, 100)[0])
