"""Writes alert batches as a table, JSON Lines or an Avro container."""

import enum
import io
import os
import sys
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, BinaryIO

import msgspec

from polaris_relay.cli.output import format_cell, format_table
from polaris_relay.gateway_api.stream import DetectorFootprint, DetectorProblem
from polaris_relay.model import alert_fields
from polaris_relay.model.alert_fields import ALERT_FIELDS, EXTRAS_SCHEMA_VERSION, SCHEMA_VERSION, Alert
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import PREFIX
from polaris_relay.model.identifiers import validate_identifier
from polaris_relay.runtime.durable import write_atomically

if TYPE_CHECKING:
    from polaris_relay.client.subscription.alert_batch import AlertBatch

DEFAULT_MAX_ROWS = 10
_MATCH_FIELDS = [
    {"name": "matchName", "type": "string", "doc": "The nearest matching position of the watch list."},
    {"name": "matchSeparation", "type": "double", "doc": "Arcseconds from that position."},
]


class BatchFormat(enum.StrEnum):
    TABLE = "table"
    JSONL = "jsonl"
    AVRO = "avro"

    @property
    def suffix(self) -> str:
        return ".txt" if self is BatchFormat.TABLE else f".{self}"


def open_stdout() -> BinaryIO:
    """Return stdout with a buffer. Under PYTHONUNBUFFERED, sys.stdout.buffer can write partially."""
    return open(sys.stdout.fileno(), "wb", closefd=False)


def create_batch_writer(
    batch_format: BatchFormat, output: BinaryIO, max_rows: int, has_matches: bool, has_extras: bool
) -> "Callable[[AlertBatch], object]":
    """Return a function that appends one batch to `output`. A table shows at most `max_rows` alerts."""
    if batch_format is BatchFormat.TABLE:
        return lambda batch: output.write(f"{format_batch_table(batch, max_rows)}\n".encode())
    if batch_format is BatchFormat.JSONL:
        return lambda batch: output.write(msgspec.json.encode(batch.to_dict()) + b"\n")
    return _create_avro_writer(output, has_matches, has_extras)


def _create_avro_writer(
    output: BinaryIO, has_matches: bool, has_extras: bool, metadata: dict[str, str] | None = None
) -> "Callable[[AlertBatch], None]":
    """The container has only alerts. Without `metadata` of its own batch, a withdrawal goes to stderr."""
    from fastavro.write import Writer

    from polaris_relay.model.alerts import define_alert_schema

    if output.isatty() or (output.seekable() and output.seek(0, os.SEEK_END)):
        raise InvalidInputError("--format avro needs a pipe, an empty file or --output DIRECTORY")
    schema = define_alert_schema(version := EXTRAS_SCHEMA_VERSION if has_extras else SCHEMA_VERSION)
    schema["fields"] += _MATCH_FIELDS * has_matches
    writer = Writer(output, schema, codec="deflate", metadata=metadata)

    def write_batch(batch: "AlertBatch") -> None:
        if batch.footprints is not None:
            raise InvalidInputError("--format avro has only alerts: --footprints needs table or jsonl")
        if metadata is None and (withdrawal := _format_withdrawal(batch)):
            print(format_cell(f"Warning: {batch.image_id} {withdrawal}"), file=sys.stderr)
        if batch.alert_count and not has_matches and batch.schema_version == version:
            # Decoding and encoding the largest batches again would take minutes.
            block: Any = SimpleNamespace(num_records=batch.alert_count, bytes_=io.BytesIO(batch.records))
            writer.write_block(block)
        else:
            for record in msgspec.to_builtins(batch.alerts):
                if has_matches:
                    match = batch.matches_by_alert[record["alertId"]][0]
                    record |= {"matchName": match.name, "matchSeparation": match.separation_arcsec}
                writer.write(record)
        writer.flush()

    return write_batch


def write_single_batch(
    batch: "AlertBatch", batch_format: BatchFormat, output: BinaryIO, max_rows: int = sys.maxsize
) -> None:
    is_extended = alert_fields.has_extras(batch.schema_version)
    has_matches = batch.matches is not None
    if batch_format is BatchFormat.AVRO:
        _create_avro_writer(output, has_matches, is_extended, batch.to_avro_metadata())(batch)
    else:
        create_batch_writer(batch_format, output, max_rows, has_matches, is_extended)(batch)


def save_batch(batch: "AlertBatch", batch_format: BatchFormat, output_directory: Path) -> Path:
    """Durably write every alert to a file named for the image, so that a repetition changes nothing."""
    content = io.BytesIO()
    write_single_batch(batch, batch_format, content)
    validate_identifier(batch.image_id, "image ID")
    path = output_directory / f"{batch.image_id}{batch_format.suffix}"
    write_atomically(path, content.getvalue())
    return path


def _format_withdrawal(batch: "AlertBatch") -> str | None:
    image_ids = batch.withdrawn_image_ids
    return f"WITHDRAWS {', '.join(image_ids)}: {batch.withdrawal_reason}" if image_ids else None


def _format_problem(problem: DetectorProblem) -> str:
    extension = "" if problem.extension is None else f" extension {problem.extension}"
    status = "warning" if problem.status is DetectorStatus.OK else problem.status
    return format_cell(f"detector {problem.detector}{extension}: {status}: {problem.reason or 'no details'}")


def _format_alerts(batch: "AlertBatch", alerts: list[Alert]) -> list[str]:
    """Return the lines of a table. It omits each field that is null or empty in all of `alerts`."""
    columns = {}
    for field in ALERT_FIELDS:
        values = list(map(field.get_table_value, alerts))
        if field.table_format is not None and any(value not in (None, "") for value in values):
            columns[field.name] = [
                None if value is None else format(value, field.table_format) for value in values
            ]
    extras = [getattr(alert, "extras", {}) for alert in alerts]
    for name in extras[0]:
        values = [row[name] for row in extras]
        columns[PREFIX + name] = [
            None if value is None else format(value, ".6g" if isinstance(value, float) else "")
            for value in values
        ]
    if batch.matches is not None:
        columns["matches"] = [
            ", ".join(f'{match.name} ({match.separation_arcsec:.1f}")' for match in matches)
            for matches in (batch.matches_by_alert[alert.alert_id] for alert in alerts)
        ]
    return list(format_table(list(columns), zip(*columns.values(), strict=True)))


def _format_footprints(footprints: tuple[DetectorFootprint, ...]) -> list[str]:
    rows = (
        (
            item.detector,
            item.extension,
            item.status.value + " (partly searched)" * bool(item.unsearched_areas),
            *(
                None if value is None else f"{value:.2f}"
                for value in (item.zero_point, item.limiting_magnitude)
            ),
            item.corners and " ".join(f"{ra:.4f}{dec:+.4f}" for ra, dec in item.corners),
        )
        for item in footprints
    )
    return list(format_table(["detector", "extension", "status", "zero point", "limit", "corners"], rows))


def format_batch_table(batch: "AlertBatch", max_rows: int) -> str:
    """Return a summary line, the detectors with problems, and the `max_rows` most significant alerts."""
    summary = [
        batch.image_id,
        batch.parent_image_id and f"supplements {batch.parent_image_id}",
        batch.withdrawn_by and f"WITHDRAWN by {batch.withdrawn_by}",
        _format_withdrawal(batch),
        f"{batch.alert_count:,} of {batch.total_alert_count:,} alerts",
        f"readout {batch.readout_time}",
        f"lag {batch.lag_s:.1f} s{' (late)' * batch.late}",
        f"processed at {batch.processing_site}",
        *(f"{name.removesuffix('_id')} {value}" for name, value in batch.provenance.items()),
        f"{batch.pending_count:,} more pending" if batch.pending_count else None,
        None if batch.withdrawn_image_id else batch.empty_reason,
    ]
    problems = batch.detector_problems
    lines = [_format_problem(problem) for problem in problems[:max_rows]]
    if len(problems) > max_rows:
        lines.append(f"detectors with problems: {len(problems)} in all")
    if max_rows and batch.footprints:
        lines += _format_footprints(batch.footprints)
    if max_rows and batch.alert_count:
        lines += _format_alerts(batch, sorted(batch.alerts, key=lambda alert: -alert.snr)[:max_rows])
        if batch.alert_count > max_rows:
            lines.append(f"... and {batch.alert_count - max_rows:,} more (--max-rows, or --format jsonl)")
    return "\n  ".join([format_cell("  ".join(filter(None, summary))), *lines])
