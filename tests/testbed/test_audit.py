"""Each check of the promise audit passes a correct record, and fails the same record with one defect."""

import random
import time

import pytest
from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.testbed.audit.checks import CHECKS
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.corruption import flip_bit
from polaris_relay.testbed.audit.record import (
    AuditRecord,
    BatchRecord,
    CopyReport,
    InjectedFault,
    NodeRecord,
    ReferenceRecord,
)
from polaris_relay.testbed.audit.schedule import Fault, FaultKind, draw_faults
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.scenario.camera import get_image_key
from tests.testbed.test_promise_checker import DELIVERY, IMAGE_ID, LATE_DELIVERY, SITES, create_record

CONFIG = plan_cluster(ClusterOptions()).config
BATCH = BatchRecord(DELIVERY.batch_digest, "field", "old", SITES, {})
REFERENCE = ReferenceRecord("field", 0, 1, SITES)
RECORD = AuditRecord(create_record(), references={"old": REFERENCE}, batches={IMAGE_ID: BATCH})
DATABASE_EXIT = {"nodes": {"main-ledger": NodeRecord(1, ["DatabaseLostError"])}}


def change_run(**values):
    return {"run": create_record(**values)}


def change_batch(**values):
    return {"batches": {IMAGE_ID: replace(BATCH, **values)}}


def add_report(claim, holders):
    return {"copy_reports": [CopyReport(claim, IMAGE_ID, "summit", 11, holders)]}


def add_fault(kind, node_name):
    return {"faults": [InjectedFault(Fault(kind, 0, 0, 0, (node_name,)), 20, 21)]}


FAILED_DETECTOR = change_run(saved_s=50) | change_batch(wrong_detectors={"D": DetectorStatus.FAILED})


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({}, None),
        (add_report("saved", ["summit", "base"]), None),
        (add_report("saved", ["summit"]), "P1"),
        (add_report("ingested", ["base"]), "P1"),
        (add_report("held", []), "P1"),
        (change_run(saved_s=None), "P1"),
        (change_run(verified_sites=SITES[:3]), "P2"),
        (change_batch(sites=SITES[1:]), "P2"),
        ({"batches": {}}, "P2"),
        ({"references": {"old": replace(REFERENCE, verified_sites=SITES[1:])}}, "P2"),
        (change_run(deliveries=[DELIVERY, DELIVERY]), "P3"),
        (change_batch(digest="other"), "P3"),
        (change_run(deliveries=[LATE_DELIVERY]), "P4 on time"),
        (change_run(deliveries=[replace(DELIVERY, is_late=True)]), "P4 correct late"),
        (change_batch(wrong_detectors={"D": DetectorStatus.OK}), "Alerts"),
        (change_batch(wrong_detectors={"D": DetectorStatus.MISSING}), "Alerts"),
        (FAILED_DETECTOR | add_fault(FaultKind.EMPTY_DISK, "base-relay-0"), "Alerts"),
        (FAILED_DETECTOR | add_fault(FaultKind.EMPTY_DISK, "summit-relay-0"), None),
        (change_batch(reference_id=None), "Newest"),
        ({"references": {"old": REFERENCE, "new": ReferenceRecord("field", 2, 3, SITES)}}, "Newest"),
        ({"nodes": {"main-ledger": NodeRecord(1, [])}}, "No crash"),
        (DATABASE_EXIT, "No crash"),
        (DATABASE_EXIT | add_fault(FaultKind.DELETED_CATALOG, "main-ledger"), None),
        ({"run": replace(create_record(), problems=["not drained"])}, "Recovery"),
    ],
)
def test_each_defect_fails_exactly_its_check(values, expected):
    failed_names = [name for name, check in CHECKS.items() if list(check(replace(RECORD, **values)))]
    assert [name.startswith(expected or "") for name in failed_names] == [True] * (expected is not None)


def test_seed_fixes_a_schedule_with_every_kind_of_fault():
    faults = draw_faults(CONFIG, 1, 220, 500)
    assert faults == draw_faults(CONFIG, 1, 220, 500) != draw_faults(CONFIG, 2, 220, 500)
    assert {fault.kind for fault in faults} == set(FaultKind)
    assert all(fault.nodes or fault.links for fault in faults)


def test_inspector_compares_bytes_and_excuses_only_a_copy_that_a_later_fault_destroyed(tmp_path):
    nodes = {name: replace(node, data_directory=str(tmp_path / name)) for name, node in CONFIG.nodes.items()}
    key, original = get_image_key(0), tmp_path / "detector.fits"
    inspector = CopyInspector(replace(CONFIG, nodes=nodes), {key: [original]})
    copies = [inspector.get_copy_path(f"{site}-relay-0", key, original) for site in SITES[:3]]
    for path in (original, *copies):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"pixels")
    flip_bit(copies[1], random.Random(0))
    time_before_loss = time.monotonic()
    for relay in ("main-relay-0", "archive-relay-0"):
        inspector.record_disk_loss(relay)
    copies[2].unlink()

    assert inspector.list_identical_sites(key) == ["summit"]
    assert [site for site in SITES if inspector.has_object(site, key, time_before_loss)] == ["summit", "main"]
    assert not inspector.has_object("main", key, time.monotonic())
