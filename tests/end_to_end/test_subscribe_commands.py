import io
import json
import select
import shutil
import signal
import subprocess

import fastavro
import pytest
from astropy.io import fits
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

from polaris_relay.model.alerts import ALERT_SCHEMA
from tests.end_to_end.cli_cluster import TIMEOUT_S
from tests.polling import block_until

REPLAY = ("subscribe", "--start", "earliest", "--no-follow")


def read_batches(cluster, *arguments) -> list[dict]:
    return [json.loads(line) for line in cluster.read_output(*REPLAY, "--json", *arguments).splitlines()]


def index_alerts(batches: list[dict]) -> dict[str, dict]:
    return {alert["alertId"]: alert for batch in batches for alert in batch["alerts"]}


def test_scientist_with_url_and_token_gets_the_filtered_alerts_as_avro(cluster):
    description = cluster.description
    access = (
        *("--url", description["sites"]["base"]["gateway_urls"][0]),
        *("--token", description["subscriber_token"]),
        *("--ca-certificate", description["ca_certificate"]),
    )
    output = cluster.run_command(*REPLAY, *access, "--format", "avro", "--filter", "snr > 20").stdout
    alerts = index_alerts(read_batches(cluster))
    expected = {alert_id: alert for alert_id, alert in alerts.items() if alert["snr"] > 20}
    assert 0 < len(expected) < len(alerts)
    assert {alert["alertId"]: alert for alert in fastavro.reader(io.BytesIO(output))} == expected


def test_subscriber_resumes_from_its_cursor_file_and_leaves_a_paused_gateway(cluster, tmp_path):
    cursor_option = ("--cursor-file", tmp_path / "cursor")
    assert "first" in [batch["image_id"] for batch in read_batches(cluster, *cursor_option)]
    cluster.read_output("ingest", cluster.write_exposure(10), "--image-id", "before-pause")
    with cluster.start_command("subscribe", "--json", "--count", 2, *cursor_option) as subscriber:
        assert json.loads(subscriber.stdout.readline())["image_id"] == "before-pause"
        cluster.read_output("cluster", "pause", "main-gateway-0")
        try:
            cluster.read_output("ingest", cluster.write_exposure(11), "--image-id", "after-pause")
            assert [json.loads(line)["image_id"] for line in subscriber.stdout] == ["after-pause"]
        finally:
            cluster.read_output("cluster", "resume", "main-gateway-0")
    cluster.wait_for_archive("after-pause")
    assert read_batches(cluster, *cursor_option) == []


def test_difference_cutout_shows_the_change_at_its_center(cluster, tmp_path):
    alert = max(cluster.read_json("fetch", "first", "--batch")["alerts"], key=lambda alert: alert["snr"])
    paths = cluster.read_json("fetch", alert["alertId"], "--output", tmp_path)
    pixels = fits.getdata(paths["difference"])
    assert (pixels[pixels.shape[0] // 2, pixels.shape[1] // 2] < 0) == alert["isNegative"]


@pytest.fixture(scope="module")
def image_ids(cluster):
    """The images of the field "limited"."""
    image_ids = [f"limited-{index}" for index in range(4)]
    for image_id in image_ids:
        cluster.read_output(
            "ingest", cluster.frames_directory / "0", "--image-id", image_id, "--field", "limited"
        )
    for image_id in image_ids:
        cluster.wait_for_archive(image_id)
    return image_ids


def test_fetch_writes_one_avro_container_for_all_batches(cluster, image_ids):
    command = "fetch", "--since", "2000-01-01", "--batch"
    batches = map(json.loads, cluster.read_output(*command, "--json").splitlines())
    alerts = fastavro.reader(io.BytesIO(cluster.run_command(*command, "--format", "avro").stdout))
    assert [alert["alertId"] for alert in alerts] == [
        alert["alertId"] for batch in batches for alert in batch["alerts"]
    ]


def test_cursor_does_not_pass_a_batch_that_is_unread_in_a_pipe(cluster, tmp_path):
    command = *REPLAY, "--json", "--filter", "FALSE", "--cursor-file", tmp_path / "cursor"
    process = subprocess.Popen(cluster.create_command(command), stdout=subprocess.PIPE)
    assert select.select([process.stdout], [], [], TIMEOUT_S)[0]
    process.stdout.close()
    assert process.wait(TIMEOUT_S) != 0
    lines = cluster.read_output(*command).splitlines()
    assert "first" in [json.loads(line)["image_id"] for line in lines]


def test_fetch_waits_for_the_rate_limit_of_its_token(cluster, image_ids):
    token = cluster.read_output("token", "issue", "slow", "--requests-per-s", 1, "--max-streams", 1).strip()
    access = "--token", token, "--url", cluster.description["sites"]["main"]["gateway_urls"][0]
    access += "--config", cluster.description["config"]
    lines = cluster.read_output("fetch", "--field", "limited", "--batch", "--json", *access).splitlines()
    assert [json.loads(line)["image_id"] for line in lines] == image_ids


@pytest.fixture
def kafka_address():
    """librdkafka's mock cluster. It lacks CreateTopics, so metadata requests create the topics."""
    host = Producer({"test.mock.num.brokers": 1})
    for topic in ("polaris-alerts", "polaris-alerts.cursor"):
        (broker,) = host.list_topics(topic, timeout=TIMEOUT_S).brokers.values()
    yield f"{broker.host}:{broker.port}"
    host.flush()


def consume_messages(address: str, topic: str = "polaris-alerts") -> list:
    consumer = Consumer({"bootstrap.servers": address, "group.id": "test", "enable.partition.eof": True})
    unfinished = set(consumer.list_topics().topics[topic].partitions)
    consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in unfinished])
    messages = []
    while unfinished:
        if (message := consumer.poll(TIMEOUT_S)).error():
            unfinished.discard(message.partition())
        else:
            messages.append(message)
    consumer.close()
    return messages


def test_kafka_export_writes_each_alert_once_across_restarts(cluster, kafka_address):
    export = ("export", "kafka", "--bootstrap-servers", kafka_address, "--no-follow")
    cluster.read_output(*export)
    cluster.read_output("ingest", cluster.write_exposure(12), "--image-id", "exported")
    block_until(lambda: "exported" in cluster.read_output(*export))
    messages = consume_messages(kafka_address)
    alerts = {
        message.key().decode(): fastavro.schemaless_reader(io.BytesIO(message.value()), ALERT_SCHEMA)
        for message in messages
    }
    assert len(alerts) == len(messages)
    batches = read_batches(cluster)
    assert alerts == index_alerts(batches)
    messages = consume_messages(kafka_address, "polaris-alerts.batches")
    envelopes = {message.key().decode(): json.loads(message.value()) for message in messages}
    assert len(envelopes) == len(messages) == len(batches)
    for batch in batches:
        for name in ("batch_digest", "alert_count", "detector_problems", "empty_reason", "parent_image_id"):
            assert envelopes[batch["image_id"]][name] == batch[name]


def test_kafka_export_keeps_the_start_time_of_a_run_that_exported_nothing(cluster, kafka_address):
    export = ("export", "kafka", "--bootstrap-servers", kafka_address, "--no-follow")
    assert not cluster.read_output(*export, "--start", "2999-01-01")
    assert not cluster.read_output(*export)
    assert not consume_messages(kafka_address)


@pytest.mark.skipif(shutil.which("kcat") is None, reason="kcat is not installed")
def test_kcat_reads_the_exported_keys(cluster, kafka_address):
    cluster.read_output("export", "kafka", "--bootstrap-servers", kafka_address, "--no-follow")
    command = ["kcat", "-C", "-e", "-b", kafka_address, "-t", "polaris-alerts", "-f", r"%k\n"]
    keys = subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines()
    assert sorted(keys) == sorted(index_alerts(read_batches(cluster)))


def test_exported_packets_name_their_watchlist_matches(cluster, kafka_address, tmp_path):
    target = index_alerts(read_batches(cluster))["first:D000:0"]
    (path := tmp_path / "list.csv").write_text(f"name,ra,dec\ntarget,{target['ra']},{target['dec']}\n")
    token = cluster.read_output("token", "issue", "watcher", "--broker").strip()
    options = ("--packets", "--token", token, "--no-follow", "--watchlist", path, "--watchlist-radius", 1e-6)
    cluster.read_output("export", "kafka", "--bootstrap-servers", kafka_address, *options)
    (message,) = consume_messages(kafka_address)
    (match,) = json.loads(dict(message.headers())["matches"])
    assert (message.key().decode(), match["name"]) == (target["alertId"], "target")


def test_self_describing_packets_decode_without_a_schema(cluster, kafka_address):
    token = cluster.read_output("token", "issue", "broker", "--broker").strip()
    options = ("--packets", "--self-describing", "--token", token, "--no-follow")
    cluster.read_output("export", "kafka", "--bootstrap-servers", kafka_address, *options)
    alerts = {}
    for message in consume_messages(kafka_address):
        assert dict(message.headers())["_format"] == b"avro"
        (packet,) = fastavro.reader(io.BytesIO(message.value()))
        for name in ("cutoutScience", "cutoutTemplate", "cutoutDifference"):
            assert fits.getdata(io.BytesIO(packet.pop(name))).ndim == 2
        assert alerts.setdefault(message.key().decode(), packet) is packet
    assert alerts
    assert alerts == index_alerts(read_batches(cluster))


@pytest.mark.parametrize("failure", ["exit 3", "kill -9 $PPID"])
def test_failure_within_a_group_repeats_no_batch_whose_command_succeeded(
    cluster, image_ids, tmp_path, failure
):
    log_path = tmp_path / "log"
    log_path.touch()
    options = *REPLAY, "--cursor-file", tmp_path / "cursor", "--exec"
    result = cluster.run_command(*options, f"[ $(wc -l < {log_path}) = 2 ] && {failure} || cat >> {log_path}")
    assert result.returncode in (1, -signal.SIGKILL)
    assert (b"exited with status 3 for image" in result.stderr) == (failure == "exit 3")
    result = cluster.run_command(*options, f"cat >> {log_path}")
    assert (result.returncode, result.stdout, result.stderr) == (0, b"", b"")
    batches = list(map(json.loads, log_path.read_text().splitlines()))
    expected = read_batches(cluster)
    assert sorted(batch["image_id"] for batch in batches) == sorted(batch["image_id"] for batch in expected)
    assert index_alerts(batches) == index_alerts(expected)
    cluster.read_output(*options, "exit 3")


def test_termination_during_a_command_saves_its_cursor(cluster, image_ids, tmp_path):
    options = *REPLAY, "--cursor-file", tmp_path / "cursor", "--exec"
    result = cluster.run_command(*options, "kill $PPID; sleep 0.1; echo $POLARIS_IMAGE_ID")
    assert result.returncode == -signal.SIGTERM
    (first_id,) = result.stdout.decode().split()
    later_ids = cluster.read_output(*options, "echo $POLARIS_IMAGE_ID").split()
    assert sorted([first_id, *later_ids]) == sorted(batch["image_id"] for batch in read_batches(cluster))


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("subscribe", "--exec", " "), "--exec needs a command"),
        (("subscribe", "--exec", "cat", "--no-follow"), "add --cursor-file or --start"),
        (("fetch", "first", "--packets", "--format", "png"), "--packets writes Avro files"),
    ],
)
def test_invalid_combination_is_refused(cluster, arguments, expected):
    assert expected in cluster.read_error(*arguments)


def read_packets(directory):
    packets = {}
    for path in directory.glob("*.avro"):
        with path.open("rb") as stream:
            packets |= {packet["alertId"]: packet for packet in fastavro.reader(stream)}
    return packets


def publish_field(cluster, field, image_ids):
    for image_id in image_ids:
        options = "--image-id", image_id, "--field", field, "--reference-id", "sky"
        cluster.read_output("ingest", cluster.frames_directory / "0", *options)
    assert all(cluster.wait_for_archive(image_id)["alerts"] for image_id in image_ids)


def test_packet_download_has_every_alert_and_resumes(cluster, tmp_path):
    publish_field(cluster, "packets", image_ids := [f"packets-{index}" for index in range(3)])
    command = "fetch", "--field", "packets", "--packets", "--output", (directory := tmp_path / "night")
    assert [item["state"] for item in cluster.read_json(*command)] == ["downloaded"] * len(image_ids)
    packets = read_packets(directory)
    alerts = index_alerts([batch for batch in read_batches(cluster) if batch["image_id"] in image_ids])
    assert packets.keys() == alerts.keys()
    assert all(alert.items() <= packets[alert_id].items() for alert_id, alert in alerts.items())
    alert_id = max(alerts)
    paths = cluster.read_json("fetch", alert_id, "--output", tmp_path)
    for kind, name in {"science": "Science", "reference": "Template", "difference": "Difference"}.items():
        assert packets[alert_id][f"cutout{name}"] == (tmp_path / paths[kind]).read_bytes()

    absent, truncated = (directory / f"{image_id}.packets.avro" for image_id in image_ids[:2])
    absent.rename(f"{absent}.tmp")
    truncated.write_bytes(truncated.read_bytes()[:-100])
    states = [item["state"] for item in cluster.read_json(*command)]
    assert states == ["downloaded", "downloaded", "present"]
    assert "has another selection" in cluster.read_error(*command, "--filter", "snr > 20")
    assert (read_packets(directory), len(list(directory.iterdir()))) == (packets, len(image_ids))


def test_withdrawal_reaches_cron_kafka_and_a_packet_download(cluster, kafka_address, tmp_path):
    publish_field(cluster, "wrong", ["wrong"])
    download = "fetch", "--field", "wrong", "--packets", "--output", tmp_path / "night"
    cluster.read_output(*download)
    cron_line = (
        *("subscribe", "--no-follow", "--cursor-file", tmp_path / "cursor", "--skip-empty"),
        *("--filter", "FALSE", "--exec", 'echo "$POLARIS_IMAGE_ID $POLARIS_WITHDRAWN_IMAGE_ID"'),
    )
    assert cluster.read_output(*cron_line, "--start", "earliest") == ""
    cluster.read_output("withdraw", "wrong", "--reason", "$(false) clouds")
    cluster.wait_for_archive("wrong+supp1")
    assert [cluster.read_output(*cron_line) for _ in range(2)] == ["wrong+supp1 wrong\n", ""]

    cluster.read_output(
        "export", "kafka", "--bootstrap-servers", kafka_address, "--no-follow", "--filter", "FALSE"
    )
    envelopes = [
        json.loads(item.value()) for item in consume_messages(kafka_address, "polaris-alerts.batches")
    ]
    (envelope,) = (envelope for envelope in envelopes if envelope["withdrawn_image_id"])
    assert (envelope["withdrawn_image_ids"], envelope["withdrawal_reason"]) == (["wrong"], "$(false) clouds")

    cluster.read_output(*download)
    names = sorted(path.name for path in (tmp_path / "night").iterdir())
    assert names == ["wrong+supp1.packets.avro", "wrong.packets.avro.withdrawn"]
    with (tmp_path / "night" / names[0]).open("rb") as stream:
        assert (
            json.loads(fastavro.reader(stream).metadata["polaris.envelope"])["withdrawn_image_id"] == "wrong"
        )
