"""Each check of the promise audit passes a correct record, and fails the same record with one defect."""

import itertools
import random
import time
from pathlib import Path

import msgspec
import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.gateway_api.stream import BatchEnvelope, DetectorProblem
from polaris_relay.model.batch import Batch, CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest, SupplementaryManifest
from polaris_relay.model.records import encode_record
from polaris_relay.testbed.audit.alerts import are_alerts_equal, create_batch_records
from polaris_relay.testbed.audit.checks import CHECKS
from polaris_relay.testbed.audit.commit_waits import check_attestations
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.corruption import flip_bit
from polaris_relay.testbed.audit.paths import list_disabling_faults, list_sites_with_path
from polaris_relay.testbed.audit.private_program import ROUTES
from polaris_relay.testbed.audit.record import (
    AuditRecord,
    BatchRecord,
    CopyReport,
    FeedRecord,
    InjectedFault,
    MemberDelivery,
    NodeRecord,
    ProgramRecord,
    ReferenceRecord,
    StandingAnswer,
    SubmissionRecord,
    SummitLoss,
    WithdrawalRecord,
)
from polaris_relay.testbed.audit.rivals import record_rivals
from polaris_relay.testbed.audit.schedule import Fault, FaultKind, draw_faults, get_outage_period
from polaris_relay.testbed.audit.subscribers import ReceivedBatch
from polaris_relay.testbed.audit.workload import Disturbance, ImagePlan, IngestMethod, plan_images
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.scenario.record import PathChange
from tests.testbed.test_promise_checker import DELIVERY, IMAGE_ID, LATE_DELIVERY, SITES, create_record

CONFIG = plan_cluster(ClusterOptions()).config
THREE_HOSTS = plan_cluster(ClusterOptions(ledgers_per_site=3, relays_per_site=3, gateways_per_site=3)).config
BATCH = BatchRecord(DELIVERY.batch_digest, None, "old", SITES, ["A", "B"])
PLAN = ImagePlan(get_image_key(0), 0, IngestMethod.PYTHON)
SUBMISSION = SubmissionRecord(PLAN, ["A", "B"], 10.0)
REFERENCE = ReferenceRecord(PLAN.field, 0, 1, SITES)
RECORD = AuditRecord(
    create_record(),
    submissions={IMAGE_ID: SUBMISSION},
    references={"old": REFERENCE},
    batches={IMAGE_ID: BATCH},
)
DATABASE_EXIT = {"nodes": {"main-ledger": NodeRecord(1, ["DatabaseLostError"])}}
MISSING, FAILED, NO_REFERENCE = DetectorStatus.MISSING, DetectorStatus.FAILED, DetectorStatus.NO_REFERENCE


def change_run(**values):
    return {"run": create_record(**values)}


def change_batch(**values):
    return {"batches": {IMAGE_ID: replace(BATCH, **values)}}


def change_submission(disturbance=Disturbance.NONE, **values):
    plan = replace(PLAN, disturbance=disturbance)
    return {"submissions": {IMAGE_ID: replace(SUBMISSION, plan=plan, **values)}}


def add_report(claim, holders):
    return {"copy_reports": [CopyReport(claim, IMAGE_ID, "summit", 11, holders)]}


def add_fault(kind, *node_names):
    return {"faults": [InjectedFault(Fault(kind, 0, 0, 0, node_names), 20, 21)]}


def add_outage(start_s, stop_s):
    """The subscriber at main has the batch 90 s after its readout at 10 s."""
    changes = [PathChange(0, ["main", "base"]), PathChange(start_s, []), PathChange(stop_s, ["main", "base"])]
    return {"run": replace(create_record([LATE_DELIVERY]), path_changes=changes)}


def add_summit_loss(restart_s, recovery_s, sites):
    """The same delay, with a path to `sites` throughout."""
    run = replace(create_record([LATE_DELIVERY]), path_changes=[PathChange(0, sites)])
    return {"run": run, "summit_losses": [SummitLoss("summit-ledger", restart_s, recovery_s)]}


def add_loss_among_three(*sibling_faults, paths=((0, ["main"]),)):
    """One of three summit ledgers restarts on an empty disk at 20 s, and never reports its recovery."""
    run = replace(create_record([LATE_DELIVERY]), path_changes=[PathChange(*path) for path in paths])
    faults = [
        InjectedFault(Fault(kind, 0, 0, 0, ("summit-ledger-1",)), time_s, time_s + 1)
        for kind, time_s in sibling_faults
    ]
    nodes = {f"summit-ledger{suffix}": NodeRecord(0, []) for suffix in ("", "-1", "-2")}
    return {"run": run, "summit_losses": [SummitLoss("summit-ledger", 20)], "faults": faults, "nodes": nodes}


def add_supplement(
    reason=MISSING, held_s=50, received_s=52, is_late=False, subscriber_count=2, **supplement_values
):
    """The image's batch names `reason` for detector B, whose alerts a supplementary image has."""
    run = create_record(held_s=held_s, saved_s=51)
    delivery = replace(DELIVERY, image_id="supplement", received_s=received_s, is_late=is_late)
    for subscriber in run.subscribers[:subscriber_count]:
        subscriber.deliveries.append(delivery)
    parent = replace(BATCH, correct_detectors=["A"], problems={"B": reason} if reason else {})
    supplement = replace(
        BATCH, **{"parent_image_id": IMAGE_ID, "correct_detectors": ["B"]} | supplement_values
    )
    return {"run": run, "batches": {IMAGE_ID: parent, "supplement": supplement}}


ORIGINAL, WITHDRAWAL = MemberDelivery("private-0", "1"), MemberDelivery("private-0+supp1", "2", "private-0")


def change_feeds(**values):
    return {"feeds": replace(FeedRecord({"a"}, {"b"}, {"main": {"a"}, "base": {"a", "b"}}), **values)}


def change_program(batches=(ORIGINAL, WITHDRAWAL), **values):
    record = ProgramRecord(
        {"private-0": 1},
        deliveries={"main": list(batches)},
        batch_digests={"private-0": {"1"}},
        stored_digests={"main": {batch.image_id: batch.digest for batch in batches}},
        answered_routes=set(ROUTES),
    )
    return {"program": replace(record, **values)}


def add_answer(*values, supersedes=True):
    """`values` follow the image ID. The withdrawal is requested at 10 s, and confirmed at 12 s."""
    withdrawals = {"private-0": WithdrawalRecord(supersedes, 10.0, 12.0)}
    return change_program(withdrawals=withdrawals, answers=[StandingAnswer("search", "private-0", *values)])


def change_cameras(acknowledged, conflict_count, published):
    values = {"acknowledged_cameras": acknowledged, "published_cameras": published}
    return change_submission(Disturbance.SECOND_CAMERA, conflict_count=conflict_count, **values)


SUMMIT_NODES = dict.fromkeys(("summit-ledger", "summit-ledger-1", "summit-relay-0"), NodeRecord(0, []))
SUMMIT_LOSS = (
    add_fault(FaultKind.EMPTY_DISK, *SUMMIT_NODES) | change_run(saved_s=30) | {"nodes": SUMMIT_NODES}
)
LESSER_SUMMIT_FAULTS = [
    add_fault(FaultKind.PAUSE, *SUMMIT_NODES),
    add_fault(FaultKind.CORRUPT_VOTES, *SUMMIT_NODES),
    add_fault(FaultKind.DELETED_CATALOG, *SUMMIT_NODES),
    *(add_fault(FaultKind.EMPTY_DISK, *SUMMIT_NODES.keys() - {name}) for name in SUMMIT_NODES),
]
NAMED_AS_MISSING = change_run(held_s=50) | change_batch(correct_detectors=["A"], problems={"B": MISSING})
LATE_RUN = change_run(deliveries=[LATE_DELIVERY])


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({}, []),
        (add_report("saved", ["summit", "base"]), []),
        (add_report("saved", ["summit"]), ["P1"]),
        (add_report("ingested", ["base"]), ["P1"]),
        (add_report("held", []), ["P1"]),
        (change_run(saved_s=None), ["P1"]),
        ({"lost_files": ["image/image-0/A.fits"]}, ["P1 saved files survive"]),
        ({"ingest_errors": ["the summit refused the pixels"]}, ["Ingest"]),
        (change_submission(Disturbance.SECOND_CAMERA, conflict_count=1), []),
        (change_submission(Disturbance.SECOND_CAMERA, conflict_count=0), ["Ingest"]),
        (change_submission(Disturbance.SECOND_CAMERA, conflict_count=2), ["Ingest"]),
        (change_cameras([0], 1, {IMAGE_ID: 0}), []),
        (change_cameras([0], 1, {IMAGE_ID: 1}), ["Ingest"]),
        (change_cameras([0], 1, {IMAGE_ID: 0, "rival": 0}), ["Ingest"]),
        (change_cameras([0], 1, {IMAGE_ID: 0, "rival": None}), ["Ingest"]),
        (change_cameras([0, 1], 0, {IMAGE_ID: 0, "rival": 1}), ["Ingest"]),
        (change_cameras([0, 1], 0, {IMAGE_ID: 0, "rival": 1}) | SUMMIT_LOSS, []),
        *(
            (change_cameras([0, 1], 0, {IMAGE_ID: 0, "rival": 1}) | SUMMIT_LOSS | fault, ["Ingest"])
            for fault in LESSER_SUMMIT_FAULTS
        ),
        (change_cameras([0, 1], 0, {IMAGE_ID: 0}) | SUMMIT_LOSS, ["Ingest"]),
        (add_supplement() | change_submission(punctual_detectors=["A"]), []),
        (add_supplement() | change_submission(punctual_detectors=["B"]), ["Alerts"]),
        (change_submission(wrong_fetched_files=["B.fits"]), ["Ingest"]),
        (change_run(verified_sites=SITES[:3]), ["P2"]),
        (change_batch(sites=SITES[1:]), ["P2"]),
        ({"batches": {}}, ["P2", "Alerts"]),
        (add_supplement(sites=SITES[1:]), ["P2"]),
        ({"references": {"old": replace(REFERENCE, verified_sites=SITES[1:])}}, ["P2"]),
        (change_run(deliveries=[DELIVERY, DELIVERY]), ["P3"]),
        (change_batch(digest="other"), ["P3"]),
        (add_supplement(subscriber_count=1), ["P3", "P4 on time"]),
        (add_supplement(parent_image_id=None), ["P3", "Alerts"]),
        (LATE_RUN, ["P4 on time"]),
        (LATE_RUN | {"slow_subscribers": ["b"]}, []),
        (LATE_RUN | change_submission(Disturbance.STALL, ready_s=50), []),
        (LATE_RUN | change_submission(Disturbance.STRAGGLER, ready_s=50), ["P4 on time"]),
        (add_outage(20, 60), []),
        (add_outage(20, 40), ["P4 on time"]),
        (add_summit_loss(20, 60, ["main"]), []),
        (add_summit_loss(20, 40, ["main"]), ["P4 on time"]),
        (add_summit_loss(5, 60, ["main"]), ["P4 on time"]),
        (add_summit_loss(20, 60, ["main", "base"]), ["P4 on time"]),
        (add_loss_among_three(), ["P4 on time"]),
        (add_loss_among_three((FaultKind.KILL, 25)), []),
        (add_loss_among_three((FaultKind.KILL, 75)), ["P4 on time"]),
        (add_loss_among_three((FaultKind.KILL, 5), paths=[(0, ["main", "base"]), (30, ["main"])]), []),
        (
            add_loss_among_three((FaultKind.KILL, 5), paths=[(0, ["main", "base"]), (40, ["main"])]),
            ["P4 on time"],
        ),
        (add_loss_among_three((FaultKind.HOST_DEATH, 5), paths=[(0, ["main", "base"]), (40, ["main"])]), []),
        (
            add_loss_among_three((FaultKind.HOST_DEATH, 5), paths=[(0, ["main", "base"]), (55, ["main"])]),
            ["P4 on time"],
        ),
        (add_supplement(received_s=100, is_late=True) | change_submission(ready_s=50), []),
        (add_supplement(received_s=120, is_late=True) | change_submission(ready_s=50), ["P4 on time"]),
        (change_run(deliveries=[replace(DELIVERY, is_late=True)]), ["P4 correct late"]),
        (add_supplement(received_s=100) | change_submission(ready_s=50), ["P4 correct late"]),
        (
            change_run(deliveries=[replace(LATE_DELIVERY, is_late=False)]) | {"slow_subscribers": ["b"]},
            ["P4 correct late"],
        ),
        (change_batch(correct_detectors=["A"], wrong_detectors=["B"]), ["Alerts"]),
        (change_batch(correct_detectors=["A"]), ["Alerts"]),
        (NAMED_AS_MISSING, ["Alerts"]),
        (NAMED_AS_MISSING | change_submission(abandoned_detectors=["B"]), []),
        (NAMED_AS_MISSING | change_submission(abandoned_detectors=["B"]) | change_run(held_s=14), []),
        (add_supplement(), []),
        (add_supplement(correct_detectors=["A", "B"]), ["Alerts"]),
        (add_supplement(reason=None), ["Alerts"]),
        (add_supplement(held_s=11), ["Alerts"]),
        (add_supplement(NO_REFERENCE), ["Alerts"]),
        (add_supplement(FAILED) | add_fault(FaultKind.EMPTY_DISK, "base-relay-0"), ["Alerts"]),
        (add_supplement(FAILED) | add_fault(FaultKind.EMPTY_DISK, "summit-relay-0"), []),
        (change_batch(reference_id=None), ["Newest"]),
        ({"references": {"old": REFERENCE, "new": ReferenceRecord(PLAN.field, 2, 3, SITES)}}, ["Newest"]),
        (change_feeds(), []),
        (change_feeds(listed_files={"main": {"a"}, "base": set()}), ["Arrivals"]),
        (change_feeds(listed_files={"main": {"a", "unknown"}}), ["Arrivals"]),
        (change_feeds(errors=["exit_status=1"]), ["Arrivals"]),
        (change_program(), []),
        (change_program(deliveries={"main": [ORIGINAL]}), ["Withdrawals"]),
        (change_program(deliveries={"main": [ORIGINAL, WITHDRAWAL, WITHDRAWAL]}), ["Withdrawals"]),
        (
            change_program(deliveries={"main": [ORIGINAL, replace(WITHDRAWAL, withdrawn_image_id=None)]}),
            ["Withdrawals"],
        ),
        (
            change_program([ORIGINAL, WITHDRAWAL, replace(WITHDRAWAL, image_id="private-0+supp2")]),
            ["Withdrawals"],
        ),
        (change_program(withdrawal_counts={"private-0": 0}), ["Withdrawals"]),
        (change_program(batch_digests={"private-0": {"changed"}}), ["Withdrawals"]),
        (
            change_program(stored_digests={"main": {"private-0": "changed", "private-0+supp1": "2"}}),
            ["Withdrawals"],
        ),
        (change_program(stored_digests={"main": {"private-0": "1"}}), ["Withdrawals"]),
        (change_program(unfinished_ids={"private-0"}), ["Withdrawals"]),
        (change_program(errors=["exit_status=1"]), ["Withdrawals"]),
        (add_answer(13.0, 14.0, True, 0), []),
        (add_answer(9.0, 11.0, False, 1), []),
        (add_answer(20.0, 21.0, False, 0, supersedes=False), []),
        (add_answer(20.0, 21.0, True, None), ["Standing"]),
        (add_answer(8.0, 9.0, False, None), ["Standing"]),
        (add_answer(10.0, 11.0, False, 0), ["Standing"]),
        (add_answer(10.0, 11.0, True, 1), ["Standing"]),
        (change_program(wrong_answers=["history.count"]), ["Standing"]),
        (change_program(disclosures=["200"]), ["Private"]),
        (change_program(answered_routes=set(ROUTES[1:])), ["Private"]),
        (change_run(deliveries=[DELIVERY, replace(DELIVERY, image_id="private-0")]), ["P3", "Private"]),
        ({"nodes": {"main-ledger": NodeRecord(1, [])}}, ["No crash"]),
        (DATABASE_EXIT, ["No crash"]),
        (DATABASE_EXIT | add_fault(FaultKind.DELETED_CATALOG, "main-ledger"), []),
        ({"run": replace(create_record(), problems=["not drained"])}, ["Recovery"]),
    ],
)
def test_each_defect_fails_exactly_its_checks(values, expected):
    failed_names = [name for name, check in CHECKS.items() if list(check(replace(RECORD, **values)))]
    assert len(failed_names) == len(expected), failed_names
    assert all(map(str.startswith, failed_names, expected)), failed_names


@pytest.mark.parametrize(
    ("method", "is_renamed", "problems", "is_violation"),
    [
        (IngestMethod.WATCHER, True, {"2": MISSING}, False),
        (IngestMethod.WATCHER, True, {}, True),
        (IngestMethod.WATCHER, True, {"2": MISSING, "3": MISSING}, True),
        (IngestMethod.WATCHER, False, {"2": MISSING}, True),
        (IngestMethod.PYTHON, True, {"2": MISSING}, True),
    ],
)
def test_only_a_late_file_of_unknown_name_may_be_missing_under_another_name(
    method, is_renamed, problems, is_violation
):
    values = add_supplement()
    values["batches"][IMAGE_ID] = replace(values["batches"][IMAGE_ID], problems=problems)
    submission = replace(SUBMISSION, plan=replace(PLAN, method=method, is_renamed=is_renamed))
    record = replace(RECORD, submissions={IMAGE_ID: submission}, **values)
    assert any(CHECKS["Alerts of each detector exactly once"](record)) == is_violation


def test_seed_fixes_a_schedule_with_every_kind_of_fault():
    faults = draw_faults(CONFIG, 1, 220, 500)
    assert faults == draw_faults(CONFIG, 1, 220, 500) != draw_faults(CONFIG, 2, 220, 500)
    assert {fault.kind for fault in faults} == set(FaultKind) - {FaultKind.HOST_DEATH, FaultKind.HUNG_DISK}
    assert all(fault.nodes or fault.links for fault in faults)


def test_one_whole_host_dies_at_each_site_with_three():
    deaths = [fault for fault in draw_faults(THREE_HOSTS, 1, 220, 500) if fault.kind is FaultKind.HOST_DEATH]
    nodes = [THREE_HOSTS.nodes[name] for fault in deaths for name in fault.nodes]
    expected = {(node.site, node.role) for node in THREE_HOSTS.nodes.values()}
    assert sorted((node.site, node.role) for node in nodes) == sorted(expected)


def test_workload_disturbs_every_method_and_has_a_new_field_in_the_outage():
    plans = plan_images(1, 100, 1.0, 100)
    disturbances = Disturbance.NONE, Disturbance.STALL, Disturbance.CLIENT_DEATH
    assert {(plan.method, plan.disturbance) for plan in plans} > {
        *itertools.product(IngestMethod, disturbances)
    }
    assert {plan.disturbance for plan in plan_images(1, 200, 1.0, 100)} == set(Disturbance) - {
        Disturbance.LATE_FILE,
        Disturbance.SUBSETS,
    }
    start_s, duration_s = get_outage_period(100)
    named_indexes = [index for index, plan in enumerate(plans) if plan.reference_id]
    assert named_indexes
    assert all(start_s < index < start_s + duration_s for index in named_indexes)


@pytest.mark.parametrize(
    ("stopped_nodes", "unwritable_nodes", "cut_links", "expected"),
    [
        ([], [], [], ["main", "base"]),
        (["summit-ledger", "summit-relay-0", "base-ledger-1", "main-ledger-2"], [], [], ["main", "base"]),
        (["summit-ledger", "summit-ledger-1"], [], [], []),
        (["main-ledger"], ["main-ledger-1"], [], ["base"]),
        (["base-relay-0", "base-relay-1", "base-relay-2"], [], [], []),
        ([], [], ["base-main-primary", "base-main-backup"], ["main", "base"]),
        ([], [], ["base-main-primary", "base-main-backup", "base-archive"], ["base"]),
    ],
)
def test_path_needs_links_and_a_majority(stopped_nodes, unwritable_nodes, cut_links, expected):
    running_nodes = THREE_HOSTS.nodes.keys() - stopped_nodes
    links = [name for name in THREE_HOSTS.links if name not in cut_links]
    assert list_sites_with_path(THREE_HOSTS, running_nodes, unwritable_nodes, links) == expected


class FakePipeline:
    async def call_method(self, method, path_pairs):
        return [[[1.5, 2.5, 3.0, 100.0]] for _ in path_pairs]


ALERT = {"detector": "A", "x": 1.5, "y": 2.5, "psfFluxErr": 3.0, "psfFlux": 100.9}


@pytest.mark.parametrize(
    ("alerts", "expected_correct", "expected_wrong"),
    [
        ([ALERT], ["A"], []),
        ([], [], ["A"]),
        ([ALERT, ALERT], [], ["A"]),
        ([ALERT | {"x": 1.6}], [], ["A"]),
        ([ALERT | {"psfFlux": 102.0}], [], ["A"]),
        ([ALERT, ALERT | {"detector": "undeclared"}], ["A"], ["undeclared"]),
    ],
)
async def test_delivered_alerts_are_compared_with_the_pipeline(alerts, expected_correct, expected_wrong):
    manifest = ImageManifest(
        sequence=None, object_key=PLAN.key, exposure=Exposure(0), entries=(), reference_id="old"
    )
    results = DetectorResult("A", DetectorStatus.OK), DetectorResult("B", MISSING)
    batch = CommittedBatch(manifest, encode_record(Batch(image_id=IMAGE_ID, results=results)), "main", 0)
    problems = [DetectorProblem("B.fits", MISSING, "not uploaded")]
    envelope = BatchEnvelope(IMAGE_ID, batch.digest, "", "", False, "main", 1, 1, "", problems, None)
    paths = [Path("A.fits"), Path("B.fits")]

    records = await create_batch_records(
        {IMAGE_ID: ReceivedBatch(envelope, msgspec.json.encode(alerts))},
        {"main": {IMAGE_ID: batch}, "base": {}},
        {PLAN.key: paths, ObjectKey(ObjectKind.REFERENCE, "old"): paths},
        FakePipeline(),
    )

    expected = BatchRecord(
        batch.digest, None, "old", ["main"], expected_correct, expected_wrong, {"B": MISSING}
    )
    assert records == {IMAGE_ID: expected}


@pytest.mark.parametrize(("second_flux", "is_swap_accepted"), [(199.99998, True), (199.99, False)])
def test_alerts_may_swap_only_if_their_ratios_differ_by_rounding(second_flux, is_swap_accepted):
    first, second, third = (5.0, 2.0, 3.0, 100.0), (9.0, 1.0, 6.0, second_flux), (1.0, 7.0, 3.0, 50.0)
    expected = [first, second, third]

    assert are_alerts_equal(expected, expected)
    assert are_alerts_equal([second, first, third], expected) == is_swap_accepted
    assert not are_alerts_equal([first, first, third], expected)
    assert not are_alerts_equal([second[:2] + first[2:], first[:2] + second[2:], third], expected)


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


def test_inspector_requires_every_declared_file_and_lists_lost_ones(tmp_path):
    nodes = {name: replace(node, data_directory=str(tmp_path / name)) for name, node in CONFIG.nodes.items()}
    originals = [tmp_path / "stored.fits", tmp_path / "absent.fits"]
    inspector = CopyInspector(replace(CONFIG, nodes=nodes), {PLAN.key: originals})
    for path in (*originals, inspector.get_copy_path("summit-relay-0", PLAN.key, originals[0])):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(path.name)

    assert not inspector.has_object("summit", PLAN.key)
    assert inspector.list_lost_files() == [f"{PLAN.key}/absent.fits"]
    flip_bit(inspector.get_copy_path("summit-relay-0", PLAN.key, originals[0]), random.Random(0))
    assert len(inspector.list_lost_files()) == 2


def test_full_disk_of_a_ledger_does_not_suspend_the_deadline():
    assert FaultKind.FULL_DISK not in list_disabling_faults(NodeRole.LEDGER)
    assert FaultKind.FULL_DISK in list_disabling_faults(NodeRole.RELAY)


def create_contested_copy(directory):
    """Return an inspector, the files of two cameras, and the summit's copy of the first camera's file."""
    nodes = {name: replace(node, data_directory=str(directory / name)) for name, node in CONFIG.nodes.items()}
    first, second = directory / "first" / "A.fits", directory / "second" / "A.fits"
    inspector = CopyInspector(replace(CONFIG, nodes=nodes), {PLAN.key: [first]})
    inspector.contested_exposures[PLAN.key] = [[first], [second]]
    copy = inspector.get_copy_path("summit-relay-0", PLAN.key, first)
    for path, text in (first, "first"), (second, "second"), (copy, "first"):
        path.parent.mkdir(parents=True)
        path.write_text(text)
    return inspector, first, second, copy


def test_rotten_copy_counts_only_until_its_relay_has_removed_it(tmp_path):
    inspector, original, _, copy = create_contested_copy(tmp_path)
    inspector.record_bit_rot("summit-relay-0", PLAN.key, original)
    flip_bit(copy, random.Random(0))
    assert inspector.has_object("summit", PLAN.key, time_before_removal := time.monotonic())
    copy.unlink()
    assert inspector.has_object("summit", PLAN.key, time_before_removal)
    assert not inspector.has_object("summit", PLAN.key, time.monotonic())


@pytest.mark.parametrize(("text", "expected"), [("second", ["summit"]), ("neither", [])])
def test_contested_image_may_have_only_the_other_cameras_bytes(tmp_path, text, expected):
    inspector, original, _, _ = create_contested_copy(tmp_path)
    (path := inspector.get_copy_path("summit-relay-1", PLAN.key, original)).parent.mkdir(parents=True)
    path.write_text(text)
    assert inspector.list_identical_sites(PLAN.key) == expected


def test_rival_image_is_checked_against_its_own_cameras_files(tmp_path):
    inspector, _, second, copy = create_contested_copy(tmp_path)
    key, file = (
        ObjectKey(ObjectKind.IMAGE, f"{IMAGE_ID}+rival1"),
        FileKey(PLAN.key, "A.fits", 6, blake3(b"second").digest()),
    )
    manifest = SupplementaryManifest(
        sequence=None,
        object_key=key,
        exposure=Exposure(0),
        parent_image_id=IMAGE_ID,
        parent_entries=(FileEntry(file, 0),),
    )
    record = AuditRecord(create_record(), submissions={IMAGE_ID: SubmissionRecord(PLAN, ["A"], 10.0)})

    record_rivals(record, inspector, {key.object_id: CommittedBatch(manifest, b"", "main", 0)})

    assert record.submissions[IMAGE_ID].published_cameras == {key.object_id: 1}
    assert key.object_id in record.run.images.keys() & record.submissions.keys()
    assert inspector.list_identical_sites(key) == []
    copy.write_bytes(second.read_bytes())
    assert inspector.list_identical_sites(key) == ["summit"]


@pytest.mark.parametrize(
    ("sibling_faults", "time_s", "violation_count"),
    [([], 70, 1), ([(FaultKind.EMPTY_DISK, 50)], 70, 0), ([(FaultKind.EMPTY_DISK, 50)], 45, 1), ([], 25, 0)],
)
def test_attestation_needs_faults_of_most_summit_ledgers(sibling_faults, time_s, violation_count):
    values = add_loss_among_three(*sibling_faults, paths=((0, ["main", "base"]), (40, ["main"])))
    record = AuditRecord(**values, attestation_times_s=[time_s])
    assert len(list(check_attestations(record))) == violation_count
