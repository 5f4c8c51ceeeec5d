"""K639: every form of a withdrawn image's batch says that it is withdrawn."""

import json

import fastavro

from tests.polling import block_until


def test_fetched_batch_names_its_withdrawal(cluster, tmp_path):
    before = cluster.run_command("fetch", "first", "--batch", "--json")
    assert "withdrawn_by" not in json.loads(before.stdout) and b"withdrawn" not in before.stderr
    packets = (
        "fetch",
        "--packets",
        "--since",
        "2000-01-01",
        "--problems",
        "none",
        "--output",
        tmp_path / "packets",
    )
    cluster.read_output(*packets)
    cluster.read_output("withdraw", "first", "--reason", "test")
    block_until(lambda: cluster.read_json("fetch", "first", "--batch").get("withdrawn_by"), timeout_s=30)
    for selection in (["first"], ["--since", "2000-01-01"]):
        result = cluster.run_command("fetch", *selection, "--batch", "--json")
        batch, *withdrawals = sorted(map(json.loads, result.stdout.splitlines()), key=lambda b: b["image_id"])
        assert (batch["withdrawn_by"], batch["alerts"]) == (
            "first+supp1",
            json.loads(before.stdout)["alerts"],
        )
        assert not any("withdrawn_by" in item for item in withdrawals)
        assert result.stderr.count(b"Warning: image first is withdrawn by first+supp1") == 1
    assert "WITHDRAWN by first+supp1" in cluster.read_output("fetch", "first", "--batch")
    cluster.read_output("fetch", "first", "--batch", "--format", "avro", "--output", tmp_path)
    with (tmp_path / "first.avro").open("rb") as stream:
        envelope = json.loads(fastavro.reader(stream).metadata["polaris.envelope"])
    assert envelope["withdrawn_by"] == "first+supp1"
    cluster.read_output(*packets)  # K874
    assert [path.name for path in (tmp_path / "packets").iterdir()] == ["first.packets.avro.withdrawn"]
