"""A plug-in's extra fields on a running cluster, through the CLI, Python, HTTP and Kafka."""

import io
import json
import shutil
import ssl
import urllib.request
from pathlib import Path

import fastavro
import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client import ALERT_SCHEMA, Subscriber
from tests.end_to_end.cli_cluster import CliCluster
from tests.end_to_end.test_subscribe_commands import consume_messages, kafka_address  # noqa: F401
from tests.extra_fields.extra_plugin import EXPECTED, EXPECTED_JSON
from tests.polling import block_until

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cli = CliCluster(directory := tmp_path_factory.mktemp("extras"))
    (metadata := directory / "plugins/extra_plugin-1.dist-info").mkdir(parents=True)
    (metadata / "METADATA").write_text("Metadata-Version: 2.1\nName: extra-plugin\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text(
        "[polaris_relay.pipelines]\nextra-1 = extra_plugin:detect_changes"
    )
    shutil.copy(Path(__file__).with_name("extra_plugin.py"), metadata.parent)
    cli.environment["PYTHONPATH"] = str(metadata.parent)
    options = ("--profile", "tiny", "--network", "proxy", "--relays-per-site", 1)
    with cli.start_command("cluster", "up", *options) as process:
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        fits.writeto(path := directory / "frame.fits", np.random.default_rng(0).random((100, 100), "f4"))
        cli.read_output("reference", "add", path, "--reference-id", "sky")
        cli.read_output("pipeline", "activate", "extra-1")
        cli.read_output("ingest", path, "--image-id", "first")
        cli.wait_for_archive("first")
        cli.broker_token = cli.read_output("token", "issue", "broker", "--broker").strip()
        yield cli


def get_access(cluster):
    description = cluster.description
    return (
        description["sites"]["base"]["gateway_urls"][0],
        cluster.broker_token,
        description["ca_certificate"],
    )


def fetch_body(cluster, path):
    url, token, ca_path = get_access(cluster)
    request = urllib.request.Request(url + path, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=ca_path)) as response:
        return response.read()


def test_python_subscriber_gets_extra_fields_only_on_request(cluster):
    options = {"start": "earliest", "follow": False}
    with Subscriber(*get_access(cluster), extras="*", **options) as subscriber:
        (batch,) = subscriber
    assert [alert.extras for alert in batch.alerts] == EXPECTED
    assert batch.to_table()["extras.gaiaId"].tolist() == [row["gaiaId"] for row in EXPECTED]
    with Subscriber(*get_access(cluster), extras=["LABEL"], filter="snr < 25", **options) as subscriber:
        assert [packet.extras for packet in subscriber.stream_packets()] == [
            {"label": "é, star"},
            {"label": None},
        ]
    with Subscriber(*get_access(cluster), filter="extras.isStar", **options) as subscriber:
        (plain,) = subscriber
    assert (plain.batch_digest, plain.schema_version) == (batch.batch_digest, 4)
    assert [(alert.snr, hasattr(alert, "extras")) for alert in plain.alerts] == [(20, False)]


def test_http_formats(cluster):
    path = "/v1/images/first/batch"
    alerts = json.loads(fetch_body(cluster, f"{path}?extras=*"))["alerts"]
    record, _ = fastavro.reader(io.BytesIO(fetch_body(cluster, f"{path}?extras=*&format=avro")))
    assert [alert["extras"] for alert in alerts] == EXPECTED_JSON
    alerts[1]["extras"] = EXPECTED[1]
    assert record["alerts"] == alerts
    assert [alert.pop("extras") for alert in alerts] == EXPECTED
    assert json.loads(fetch_body(cluster, path))["alerts"] == alerts


def test_commands(cluster):
    command = ("fetch", "first", "--batch", "--extras")
    assert [alert["extras"] for alert in cluster.read_json(*command, "*")["alerts"]] == EXPECTED_JSON
    text = cluster.read_output(*command, "gaiaId,fwhn")
    assert "4295806720038848001" in text and "lacks extras.fwhn" in text
    output = cluster.run_command(
        "subscribe", "--start", "earliest", "--count", 1, "--format", "avro", "--extras", "*"
    )
    assert [record["extras"] for record in fastavro.reader(io.BytesIO(output.stdout))] == EXPECTED


@pytest.mark.parametrize("name", ["alert", "packet"])
def test_kafka_messages_decode_with_the_served_schema_and_the_plain_one(cluster, kafka_address, name):  # noqa: F811
    options = (
        "--no-follow",
        "--extras",
        "*",
        "--token",
        cluster.broker_token,
        *["--packets"] * (name == "packet"),
    )
    cluster.read_output("export", "kafka", "--bootstrap-servers", kafka_address, *options)
    schema = json.loads(fetch_body(cluster, f"/v1/schemas/{name}?extras=*"))
    messages = sorted(consume_messages(kafka_address), key=lambda message: message.key())
    for message, expected in zip(messages, EXPECTED, strict=True):
        record = fastavro.schemaless_reader(io.BytesIO(message.value()), schema)
        assert record["extras"] == expected
        assert fastavro.schemaless_reader(io.BytesIO(message.value()), ALERT_SCHEMA).items() <= record.items()
