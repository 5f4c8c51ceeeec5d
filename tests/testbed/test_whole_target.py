"""The checks of benchmarks/whole_target_report.py can fail."""

import asyncio
import importlib
from collections import defaultdict
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.gateway_api.stream import BatchDelivery, BatchEnvelope
from polaris_relay.model.records import encode_record
from polaris_relay.testbed.gateway_batches import create_random_batch
from polaris_relay.testbed.scenario.definition import LoadTable, load_scenario
from polaris_relay.testbed.subscriber_load.mix import LoadFilter
from polaris_relay.testbed.subscriber_load.oracle import BatchOracle
from polaris_relay.testbed.subscriber_load.worker import SubscriberLog

FILTER = LoadFilter("snr", (10, 30))


def create_delivery(oracle, load_filter=FILTER):
    batch_digest, alerts_digest, _ = oracle.compute_digests(load_filter)
    values = oracle.batch.image_id, batch_digest, "", "", False, "main", 0, 0, alerts_digest, [], None
    return BatchDelivery(BatchEnvelope(*values), b"", "", 0)


@pytest.mark.parametrize(
    ("indexes", "is_right"),
    [([0, 1, 2], True), ([2, 0, 1], True), ([0, 1], False), ([0, 1, 1, 2], False), ([0, 1, 3], False)],
    ids=["ordered", "reordered", "gap", "repetition", "wrong-alerts"],
)
def test_checksum_needs_each_batch_once_with_its_alerts(monkeypatch, indexes, is_right):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    tally, report = map(importlib.import_module, ("whole_target_tally", "whole_target_report"))
    oracles = [BatchOracle(encode_record(create_random_batch(f"i-{n}", 10, n, 1))) for n in range(3)]
    deliveries = [*map(create_delivery, oracles), create_delivery(oracles[2], LoadFilter())]
    worker, log = tally.TallyWorker(), SubscriberLog(FILTER)
    worker._logs.append(log)
    for index in indexes:
        worker._record_delivery(log, deliveries[index])
    ((_, checksum, *_),) = asyncio.run(worker.list_checksums())
    records = defaultdict(list, tallies=[{"checksums": [(0, checksum, 1)], "errors": {}}])
    for oracle in oracles:
        records["batches"].append(
            {"rows": [], "checksums": tally.compute_expected_checksums(oracle, [FILTER])}
        )
    scenario = replace(load_scenario("target"), load=LoadTable(1))
    assert list(report.evaluate_checks(scenario, [], records).values()) == [is_right]
