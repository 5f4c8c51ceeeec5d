import random

import msgspec
import pytest
from msgspec.structs import replace

from polaris_relay.model.batch import Column, CommittedBatch, DetectorStatus, Footprint
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES
from polaris_relay.publication import assembly
from polaris_relay.publication.assembly import EarlyResults, assemble_batch
from tests.publication.samples import create_manifest, create_result


def create_results(manifest):
    return {task: create_result(task.detector) for task in manifest.list_tasks()}


def test_batch_does_not_depend_on_the_order_of_results():
    manifest = create_manifest(detector_count=4)
    results = create_results(manifest)
    assert assemble_batch(manifest, results) == assemble_batch(manifest, dict(reversed(results.items())))


@pytest.mark.parametrize("template", ["reference file {}: truncated", "cannot open /scratch/{}"])
def test_batch_does_not_name_a_private_reference_file(template):
    """K779"""
    manifest = replace(create_manifest(), reference_exposure=Exposure(0.0, program="deep"))
    entries = (
        replace(e, reference=e.reference and replace(e.reference, name="secret.fits"))
        for e in manifest.entries
    )
    manifest = replace(manifest, entries=tuple(entries))
    reason = template.format("secret.fits")
    results = {task: replace(result, reason=reason) for task, result in create_results(manifest).items()}
    assert assemble_batch(manifest, results).results[0].reason == template.format("(private)")


@pytest.mark.parametrize(("program", "expected_name"), [(None, "(private)"), ("deep", "r")])
def test_batch_does_not_name_a_reference_of_another_program(program, expected_name):
    manifest = replace(
        create_manifest(),
        exposure=Exposure(1.0, program=program),
        reference_exposure=Exposure(0.0, program="deep"),
        reference_problem="reference r has a problem, and the reference reaches no star",
    )
    results = {
        task: replace(result, reason=f"reference {task.reference.name} has no extension")
        for task, result in create_results(manifest).items()
    }
    result = assemble_batch(manifest, results).results[0]
    assert result.reason == f"reference {'D0' if program else expected_name} has no extension"
    assert (
        result.problems[0].reason
        == f"reference {expected_name} has a problem, and the reference reaches no star"
    )
    entries = tuple(replace(entry, reference=None) for entry in manifest.entries)
    assert assemble_batch(replace(manifest, entries=entries), {}).empty_reason == result.problems[0].reason


def test_warning_about_the_reference_is_added_to_each_result_and_is_no_differing_result():
    manifest = replace(create_manifest(detector_count=2), reference_problem="another band")
    results = assembly.ImageResults(0.0)
    for task, result in create_results(manifest).items():
        results.add_result(task, result)
    batch = assemble_batch(manifest, results.by_task)
    assert [[problem.reason for problem in item.problems] for item in batch.results] == [["another band"]] * 2
    assert not results.differs_from(batch)
    assert results.differs_from(replace(batch, results=(replace(batch.results[0], detections=b""),)))


def test_batch_names_missing_and_unpaired_files_and_omits_sidecars():
    manifest = create_manifest(detector_count=3)
    paired, unpaired, sidecar = manifest.entries
    entries = (paired, replace(unpaired, reference=None), replace(sidecar, detector=None, reference=None))
    manifest = replace(manifest, entries=entries, missing_files=("D9",))
    batch = assemble_batch(manifest, create_results(manifest))
    statuses = [(result.detector, result.status) for result in batch.results]
    assert statuses == [("D0", "ok"), ("D1", "no_reference"), ("D9", "missing")]
    assert (batch.alert_count, batch.empty_reason) == (1, None)


@pytest.mark.parametrize(
    ("is_calibration", "expected"), [(True, "calibration frame"), (False, "no matching reference")]
)
def test_image_without_a_reference_yields_an_empty_batch_that_says_why(is_calibration, expected):
    manifest = create_manifest()
    entries = tuple(replace(entry, reference=None) for entry in manifest.entries)
    exposure = Exposure(1.0, is_calibration=is_calibration)
    batch = assemble_batch(replace(manifest, entries=entries, reference_id=None, exposure=exposure), {})
    assert (batch.results, batch.empty_reason) == ((), expected)


def test_largest_detector_is_marked_failed_when_the_batch_exceeds_its_limit(monkeypatch):
    monkeypatch.setattr(assembly, "MAX_ALERTS_PER_BATCH", 10)
    manifest = create_manifest(detector_count=3)
    results = create_results(manifest) | {manifest.list_tasks()[0]: create_result("D0", alert_count=9)}
    batch = assemble_batch(manifest, results)
    assert (batch.results[0].status, batch.alert_count) == (DetectorStatus.FAILED, 2)


def test_early_result_counts_only_for_the_task_that_the_manifest_names():
    early_results, (first, second) = EarlyResults(), create_manifest().list_tasks()
    early_results.add_result("image-0", first, create_result("D0"), now=0.0)
    early_results.add_result("image-0", replace(second, pipeline_id="other"), create_result("D1"), now=0.0)
    results = early_results.take_results("image-0")
    results.expect_tasks([first, second])
    assert list(results.missing_tasks) == [second]


def test_early_results_of_the_oldest_images_are_dropped():
    early_results, task = EarlyResults(), create_manifest().list_tasks()[0]
    for index in range(assembly.MAX_EARLY_IMAGES + 1):
        early_results.add_result(f"image-{index}", task, create_result("D0"), now=0.0)
    assert "image-0" not in early_results and "image-1" in early_results


def test_largest_manifest_and_largest_results_fit_in_one_message_with_every_alert():
    def lengthen_names(entry):
        name, key = entry.detector.rjust(200, "0"), replace(entry.file.object_key, object_id="I" * 128)
        file = replace(entry.file, object_key=key, name=name)
        return replace(entry, file=file, reference=file, detector=name)

    manifest, rng = create_manifest(detector_count=20_000), random.Random(0)
    manifest = replace(manifest, entries=tuple(map(lengthen_names, manifest.entries)))
    results = {
        task: replace(
            create_result(task.detector), columns=(Column("extras.x", "V2350", rng.randbytes(2350)),)
        )
        for task in manifest.list_tasks()
    }
    assert sum(result.size_bytes for result in results.values()) < assembly.MAX_BATCH_BYTES
    value = CommittedBatch(manifest, assembly.encode_batch(manifest, results), "main", 0.0)
    assert len(msgspec.msgpack.encode(value)) < MAX_MESSAGE_BYTES - 4096
    batch = value.decode_batch()
    assert batch.alert_count == 20_000 and any(result.columns for result in batch.results)
    assert all(
        item.columns or "extra fields are omitted" in item.problems[0].reason for item in batch.results
    )


def test_retry_has_only_the_footprints_of_its_extensions():
    """K980: the footprint of an extension whose alerts are dropped stated a limit at its sources."""
    result = replace(
        create_result("D0"), detections=b"", columns=(), footprints=(Footprint("A"), Footprint("B"))
    )
    assert assembly._select_extensions(result, ("B",)).footprints == (Footprint("B"),)
