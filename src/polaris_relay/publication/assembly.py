"""Collection of detector results, and their assembly into a batch.

Invariant: the batch bytes depend only on the manifest and the results, not on their order of arrival.
"""

import re
from collections.abc import Mapping
from functools import partial

import msgspec
from msgspec.structs import replace

from polaris_relay.model.batch import Batch, DetectorResult, DetectorStatus, Problem
from polaris_relay.model.extra_fields import PREFIX
from polaris_relay.model.manifest import (
    BatchManifest,
    DetectorTask,
    ImageManifest,
    SupplementaryManifest,
    get_withdrawal,
)
from polaris_relay.model.programs import PRIVATE_REFERENCE_ID
from polaris_relay.model.records import encode_record
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES

MAX_ALERTS_PER_BATCH = 1_000_000
"""36 MB of detections, which fits in one message. A crowded field has 40,000 alerts."""
MAX_BATCH_BYTES = 66_000_000
"""The size of MAX_ALERTS_PER_BATCH alerts without extra fields, which those fields may not exceed either."""
MAX_VALUE_BYTES = MAX_MESSAGE_BYTES - 64 * 1024
"""For a manifest and its encoded batch together. The rest is for the other fields of a message."""
MAX_EARLY_IMAGES = 256
MAX_EARLY_BYTES = 128 * 1024**2
_RESULT_OVERHEAD_BYTES = 1024


def _get_empty_reason(manifest: BatchManifest, has_tasks: bool) -> str | None:
    if has_tasks:
        return None
    if (withdrawal := get_withdrawal(manifest)) and not manifest.batch_entries:
        return str(withdrawal)
    if isinstance(manifest, SupplementaryManifest) and not manifest.batch_entries:
        return manifest.reference_problem  # Why a supersession is cancelled.
    if manifest.exposure.is_calibration:
        return "calibration frame"
    if manifest.exposure.is_archive_only:
        return "archive-only frame"
    has_missing_files = isinstance(manifest, ImageManifest) and manifest.missing_files
    if not any(entry.detector for entry in manifest.batch_entries):
        return (
            "no science file arrived before sealing" if has_missing_files else "the files are only archived"
        )
    if manifest.reference_id is None:
        return ": ".join(filter(None, ("no matching reference", manifest.reference_problem)))
    return manifest.reference_problem or f"no file pairs with a file of reference {manifest.reference_id}"


def _limit_alerts(results: list[DetectorResult], max_count: int) -> list[DetectorResult]:
    """Mark the detectors with the most alerts as failed until the rest fit in `max_count`."""
    limited, alert_count = [], 0
    for result in sorted(results, key=lambda result: (result.alert_count, result.detector)):
        alert_count += result.alert_count
        if alert_count <= max_count:
            limited.append(result)
        else:
            reason = f"batch too large: alert_count={result.alert_count} batch_limit={max_count}"
            limited.append(DetectorResult(result.detector, DetectorStatus.FAILED, reason))
    return limited


def _limit_extra_fields(results: list[DetectorResult], max_bytes: int) -> list[DetectorResult]:
    """Remove the extra fields of the largest results until all fit in `max_bytes`. No alert is lost."""
    limited, size_bytes = [], sum(result.size_bytes for result in results)
    for result in sorted(results, key=lambda result: (-result.size_bytes, result.detector)):
        if size_bytes > max_bytes and any(column.name.startswith(PREFIX) for column in result.columns):
            reason = f"the extra fields are omitted: batch_bytes={size_bytes} limit={max_bytes}"
            size_bytes -= result.size_bytes
            result = replace(
                result,
                columns=tuple(column for column in result.columns if not column.name.startswith(PREFIX)),
                problems=(*result.problems, Problem(DetectorStatus.OK, reason)),
            )
            size_bytes += result.size_bytes
        limited.append(result)
    return limited


def _select_extensions(result: DetectorResult, names: tuple[str, ...]) -> DetectorResult:
    """Return `result` with only the alerts, problems and footprints of the extensions in `names`."""
    if result.alert_count and not result.extension_names:
        reason = f"the pipeline does not name extensions, and only {', '.join(names)} may be published"
        return DetectorResult(result.detector, DetectorStatus.FAILED, reason)
    counts = list(zip(result.extension_names, result.extension_counts, strict=False))
    row_names = (name for name, count in counts for _ in range(count))
    rows = [row for row, name in enumerate(row_names) if name in names]

    def select_rows(data: bytes) -> bytes:
        size = len(data) // max(1, result.alert_count)
        return b"".join(data[row * size : (row + 1) * size] for row in rows)

    return replace(
        result,
        detections=select_rows(result.detections),
        extension_counts=tuple(count if name in names else 0 for name, count in counts),
        columns=tuple(replace(column, data=select_rows(column.data)) for column in result.columns),
        problems=tuple(problem for problem in result.problems if problem.extension in (None, *names)),
        footprints=tuple(item for item in result.footprints if item.extension in (None, *names)),
    )


def _list_skipped_results(
    manifest: BatchManifest, results_by_task: Mapping[DetectorTask, DetectorResult], has_tasks: bool
) -> list[DetectorResult]:
    """An image without a reference has results only if a file states its position on the sky."""
    tasks = filter(results_by_task.__contains__, manifest.list_footprint_tasks())
    stated = {task.detector: results_by_task[task] for task in tasks}
    if manifest.reference_id is None and not any(result.footprints for result in stated.values()):
        return []
    shared_reason = _get_empty_reason(manifest, has_tasks) if manifest.reference_id is None else None
    shared_reason = shared_reason or (None if has_tasks else manifest.reference_problem)
    return [
        DetectorResult(
            entry.detector,
            DetectorStatus.NO_REFERENCE,
            shared_reason or f"no file of reference {manifest.reference_id} pairs with {entry.file.name}",
            stated[entry.detector].midpoint_mjd_tai if entry.detector in stated else 0.0,
            footprints=stated[entry.detector].footprints if entry.detector in stated else (),
        )
        for entry in manifest.batch_entries
        if entry.detector is not None and entry.reference is None
    ]


def encode_batch(manifest: BatchManifest, results_by_task: Mapping[DetectorTask, DetectorResult]) -> bytes:
    """Return the data of the batch. Its limits are lowered until it fits in one message with `manifest`."""
    max_data_bytes = MAX_VALUE_BYTES - len(msgspec.msgpack.encode(manifest))
    for limit_percent in range(100, -1, -10):
        data = encode_record(assemble_batch(manifest, results_by_task, limit_percent).omit_absent_maps())
        if len(data) <= max_data_bytes:
            break
    return data


def assemble_batch(
    manifest: BatchManifest, results_by_task: Mapping[DetectorTask, DetectorResult], limit_percent: int = 100
) -> Batch:
    """Return the batch of `manifest`. `results_by_task` must hold a result for each of `list_tasks`.

    `limit_percent` scales MAX_ALERTS_PER_BATCH and MAX_BATCH_BYTES.
    """
    tasks = manifest.list_tasks()
    results = [results_by_task[task] for task in tasks]
    retried = manifest.retried_extensions if isinstance(manifest, SupplementaryManifest) else {}
    results = _limit_alerts(
        [_select_extensions(r, retried[r.detector]) if r.detector in retried else r for r in results],
        MAX_ALERTS_PER_BATCH * limit_percent // 100,
    )
    results = _limit_extra_fields(results, MAX_BATCH_BYTES * limit_percent // 100)
    if manifest.reference_problem:
        warning = Problem(DetectorStatus.OK, manifest.reference_problem)
        results = [replace(result, problems=(*result.problems, warning)) for result in results]
    missing_files = manifest.missing_files if isinstance(manifest, ImageManifest) else ()
    is_resubmission = isinstance(manifest, ImageManifest) and not missing_files
    absent_detectors = manifest.absent_detectors or ()
    for name in () if is_resubmission else absent_detectors or missing_files:
        results.append(DetectorResult(name, DetectorStatus.MISSING, f"{name} did not arrive before sealing"))
    for detector in absent_detectors if is_resubmission else ():
        reason = f"the image was resubmitted without this detector of reference {manifest.reference_id}"
        results.append(DetectorResult(detector, DetectorStatus.MISSING, reason))
    results += _list_skipped_results(manifest, results_by_task, bool(tasks))
    batch = Batch(
        image_id=manifest.object_id,
        results=tuple(sorted(results, key=lambda result: result.detector)),
        empty_reason=_get_empty_reason(manifest, bool(tasks)),
        parent_image_id=get_supplemented_id(manifest),
        withdrawal=get_withdrawal(manifest) or msgspec.UNSET,
    )
    reference = manifest.reference_exposure
    if reference and reference.program != manifest.exposure.program:
        return _withhold_reference_names(batch, manifest)
    return batch


def _withhold_reference_names(batch: Batch, manifest: BatchManifest) -> Batch:
    """All tokens get the same reasons, and the terms of the reference's program may become stricter."""
    names = {entry.reference.name for entry in manifest.batch_entries if entry.reference}
    own_names = {entry.file.name for entry in manifest.batch_entries}
    # A science file can have the same name, and an ID can be an ordinary word.
    alternatives = "|".join(
        (
            r"(?<!\w)"
            if name in names and name not in own_names
            else "(?:(?<=reference )|(?<=reference file ))"
        )
        + re.escape(name)
        for name in sorted(
            {*names, manifest.reference_id or PRIVATE_REFERENCE_ID}, key=lambda name: (-len(name), name)
        )
    )
    withhold_names = partial(
        re.compile(rf"(?:{alternatives})(?!\w)").sub,
        PRIVATE_REFERENCE_ID,
    )
    results = tuple(
        replace(
            result,
            reason=result.reason and withhold_names(result.reason),
            problems=tuple(replace(item, reason=withhold_names(item.reason)) for item in result.problems),
        )
        for result in batch.results
    )
    return replace(
        batch, results=results, empty_reason=batch.empty_reason and withhold_names(batch.empty_reason)
    )


class ImageResults:
    """The results that this site's relays have reported for one image."""

    def __init__(self, now: float) -> None:
        self.start_time = now
        """When this ledger first learned of the image."""
        self.by_task: dict[DetectorTask, DetectorResult] = {}
        self.missing_tasks: dict[DetectorTask, None] = {}
        self.size_bytes = 0

    def expect_tasks(self, tasks: list[DetectorTask]) -> None:
        self.missing_tasks = dict.fromkeys(task for task in tasks if task not in self.by_task)

    def add_result(self, task: DetectorTask, result: DetectorResult) -> None:
        if task not in self.by_task:
            self.by_task[task] = result
            self.missing_tasks.pop(task, None)
            self.size_bytes += result.size_bytes + _RESULT_OVERHEAD_BYTES

    def differs_from(self, batch: Batch) -> bool:
        """Return whether any result collected so far differs from that detector's result in `batch`."""
        committed = {result.detector: result for result in batch.results}
        pairs = ((committed.get(result.detector, result), result) for result in self.by_task.values())
        # The assembly appends problems of its own, and writes the reason of a skipped detector.
        return any(
            replace(other, problems=other.problems[: len(own.problems)]) != own
            for other, own in pairs
            if own.status is not DetectorStatus.NO_REFERENCE
        )


class EarlyResults:
    """Results that precede their manifest. The oldest images are dropped, and requested again if needed."""

    def __init__(self) -> None:
        self._images: dict[str, ImageResults] = {}
        self._size_bytes = 0

    def __contains__(self, image_id: str) -> bool:
        return image_id in self._images

    def add_result(
        self, image_id: str, task: DetectorTask, result: DetectorResult, now: float
    ) -> ImageResults:
        results = self.take_results(image_id) or ImageResults(now)
        results.add_result(task, result)
        self._images[image_id] = results
        self._size_bytes += results.size_bytes
        while len(self._images) > MAX_EARLY_IMAGES or self._size_bytes > MAX_EARLY_BYTES:
            self.take_results(next(iter(self._images)))
        return results

    def take_results(self, image_id: str) -> ImageResults | None:
        results = self._images.pop(image_id, None)
        self._size_bytes -= results.size_bytes if results else 0
        return results
