"""`polaris ingest`."""

import asyncio
import functools
import re
from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, JsonOption, create_app, warn_of_unknown_programs
from polaris_relay.cli.output import format_bytes, print_json, show_progress
from polaris_relay.client.ingest import AsyncIngestClient, IngestClient
from polaris_relay.client.watch.heartbeat import forget_watcher
from polaris_relay.config.file import load_config
from polaris_relay.health.problems import format_count
from polaris_relay.model.api import Milestone, ObjectStatus
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import ImageManifest
from polaris_relay.model.programs import validate_program_name
from polaris_relay.model.times import parse_time

app = create_app()

PATHS_ARGUMENT = typer.Argument(metavar="PATH", help="Files or directories.")
FieldOption = Annotated[str | None, typer.Option(help="Sky field. Default: the FITS headers.")]
BandOption = Annotated[str | None, typer.Option(help="Filter band. Default: the FITS headers.")]
InstrumentOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="The camera, or '' for none. Default: INSTRUME.")
]
ProgramOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="The observing program. Default: the instrument's.")
]
SubmissionOption = Annotated[
    bytes | None,
    typer.Option(
        "--submission", parser=bytes.fromhex, metavar="HEX", help="The submission that a refusal has named."
    ),
]
WaitOption = Annotated[
    Milestone,
    typer.Option(help="Return when the summit (held), two sites (saved) or both processing sites hold it."),
]
TimeoutOption = Annotated[
    float | None,
    typer.Option(
        "--timeout", min=0, metavar="SECONDS", help="Retry until then. Default: fail after 30 s of errors."
    ),
]
JournalDirectoryOption = Annotated[
    Path | None,
    typer.Option(envvar="POLARIS_JOURNAL_DIRECTORY", help="Default: $XDG_STATE_HOME/polaris-relay."),
]


def print_submission(status: ObjectStatus, as_json: bool) -> None:
    summary, manifest = status.summary, status.manifests[0]
    reference_id = manifest.reference_id if isinstance(manifest, ImageManifest) else None
    file_count = len({entry.file.name for manifest in status.manifests for entry in manifest.entries})
    object_key, exposure = summary.object_key, summary.exposure
    if as_json:
        print_json(
            {
                f"{object_key.kind}_id": object_key.object_id,
                "file_count": file_count,
                "total_bytes": summary.total_bytes,
                "exposure": exposure,
                "milestones": status.milestones,
                "saved": summary.saved,
                "partial": summary.partial,
                "abandoned_files": status.abandoned_files,
                "pinned_reference_id": reference_id,
            }
        )
        return
    details = [f"{file_count} file{'s' * (file_count != 1)}", format_bytes(summary.total_bytes)]
    if status.missing_files:
        details.append(f"partial: {len(status.missing_files)} missing")
    if status.abandoned_files:
        details.append(f"partial: {len(status.abandoned_files)} abandoned")
    labels = {"instrument": exposure.instrument, "field": exposure.field, "band": exposure.band}
    labels["program"] = exposure.program
    details += [f"{name} {value}" for name, value in labels.items() if value]
    if reference_id is not None:
        details.append(f"reference {reference_id}")
    elif exposure.is_archive_only or not any(entry.detector for entry in manifest.entries):
        details.append("only archived")
    elif object_key.kind is ObjectKind.IMAGE:
        details.append("calibration frame" if exposure.is_calibration else "no matching reference")
    milestones = ", ".join(status.milestones) or "submitted"
    typer.echo(f"{object_key.kind} {object_key.object_id}: {milestones} ({', '.join(details)})")


@app.command()
def ingest_image(
    config_path: ConfigOption,
    paths: Annotated[list[Path] | None, PATHS_ARGUMENT] = None,
    image_id: Annotated[str | None, typer.Option(help="Unique ID of the image.")] = None,
    reference_id: Annotated[
        str | None, typer.Option(help="Default: the newest reference for the field and band.")
    ] = None,
    readout_time: Annotated[
        str | None, typer.Option(metavar="ISO", help="UTC unless it has an offset. Default: now.")
    ] = None,
    field: FieldOption = None,
    band: BandOption = None,
    is_calibration: Annotated[
        bool | None, typer.Option("--calibration/--science", help="Frame type. Default: the FITS headers.")
    ] = None,
    instrument: InstrumentOption = None,
    program: ProgramOption = None,
    archive_only: Annotated[
        bool | None,
        typer.Option(
            "--archive-only",
            help="Store without alerts or alarms. Default: by the frame type, such as FOCUS.",
        ),
    ] = None,
    submission_id: SubmissionOption = None,
    wait: WaitOption = Milestone.HELD,
    resubmit: Annotated[
        bool,
        typer.Option("--resubmit", help="The image may have been submitted without this host's journal."),
    ] = False,
    timeout_s: TimeoutOption = None,
    journal_directory: JournalDirectoryOption = None,
    watched_directory: Annotated[
        Path | None,
        typer.Option(
            "--watch",
            exists=True,
            file_okay=False,
            help="Submit each file that appears here.",
        ),
    ] = None,
    settle_s: Annotated[
        float,
        typer.Option(
            "--settle", min=0, metavar="SECONDS", help="With --watch: how long files must be unchanged."
        ),
    ] = 2.0,
    file_count: Annotated[
        int | None,
        typer.Option(min=1, help="With --watch: detectors in an image. Default: as in its reference."),
    ] = None,
    exposure_cards: Annotated[
        str | None,
        typer.Option(
            "--exposure-card",
            metavar="CARD[,CARD]",
            help="With --watch: the cards that identify an exposure. Default (auto): OBSID, else the time.",
        ),
    ] = None,
    image_id_pattern: Annotated[
        str | None,
        typer.Option(metavar="REGEX", help="With --watch: take the image ID from the path instead."),
    ] = None,
    saved_directory: Annotated[
        Path | None,
        typer.Option(help="With --watch: list each saved image's files here. The camera may delete those."),
    ] = None,
    retired_watcher: Annotated[
        str | None,
        typer.Option(
            "--forget-watcher", metavar="HOST:DIRECTORY", help="Stop reporting that this watcher is down."
        ),
    ] = None,
    is_announcement: Annotated[
        bool,
        typer.Option("--announce", help="Before the readout: prepare the reference of --field and --band."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Submit the files as one image, and return when the summit holds it durably. Idempotent."""
    if program is not None:
        warn_of_unknown_programs(load_config(config_path), [validate_program_name(program)])
    if is_announcement:
        if paths or watched_directory or retired_watcher:
            raise typer.BadParameter("--announce excludes PATH, --watch and --forget-watcher")
        with IngestClient(load_config(config_path), journal_directory) as client:
            reference_id = client.announce_field(
                field, band, instrument=instrument, reference_id=reference_id
            )
        if as_json:
            print_json({"reference_id": reference_id})
        else:
            typer.echo(f"preparing reference {reference_id}" if reference_id else "no matching reference")
        return
    if retired_watcher is not None:
        if paths or watched_directory:
            raise typer.BadParameter("--forget-watcher excludes PATH and --watch")
        asyncio.run(forget_watcher(load_config(config_path), retired_watcher))
        return
    if watched_directory is not None:
        # These imports would delay every image of a camera that runs this command for each.
        from polaris_relay.client.watch.inspection import WatchOptions
        from polaris_relay.client.watch.saved_notices import SavedFile, SavedNotices
        from polaris_relay.client.watch.watcher import watch_directory

        if paths or image_id or readout_time or timeout_s is not None or wait is not Milestone.HELD:
            raise typer.BadParameter(
                "--watch excludes PATH, --image-id, --readout-time, --wait and --timeout"
            )
        try:
            pattern = None if image_id_pattern is None else re.compile(image_id_pattern)
        except re.error as error:
            raise typer.BadParameter(f"invalid --image-id-pattern {image_id_pattern!r}: {error}") from None
        if pattern and exposure_cards:
            raise typer.BadParameter("--exposure-card excludes --image-id-pattern")
        options = WatchOptions(
            settle_s=settle_s,
            file_count=file_count,
            exposure_cards=tuple(filter(None, map(str.strip, (exposure_cards or "").split(",")))),
            image_id_pattern=pattern,
            resubmit=resubmit,
            reference_id=reference_id,
            field=field,
            band=band,
            is_calibration=is_calibration,
            instrument=instrument,
            archive_only=archive_only,
            program=program,
        )
        notices = saved_directory and SavedNotices(saved_directory, watched_directory)

        def report_saved_files(image_id: str, files: list[SavedFile]) -> None:
            if notices:
                notices.write_notice(image_id, files)
            count = format_count(len(files), "file")
            typer.echo(f"image {image_id}: {count} saved at two sites may be deleted", err=True)

        async def run_watcher() -> None:
            async with AsyncIngestClient(load_config(config_path), journal_directory) as client:
                typer.echo(f"Watching {watched_directory}", err=True)
                on_held = functools.partial(print_submission, as_json=as_json)
                await watch_directory(client, watched_directory, options, on_held, report_saved_files)

        asyncio.run(run_watcher())
        return
    if saved_directory or exposure_cards or image_id_pattern:
        raise typer.BadParameter("--saved-directory, --exposure-card and --image-id-pattern require --watch")
    if not paths or image_id is None:
        raise typer.BadParameter("expected PATH... with --image-id ID, or --watch DIRECTORY")
    readout_unix_time = None if readout_time is None else parse_time(readout_time, "--readout-time")
    with IngestClient(load_config(config_path), journal_directory) as client:
        with show_progress(image_id) as update:
            status = client.ingest_image(
                paths,
                image_id,
                reference_id=reference_id,
                readout_time=readout_unix_time,
                field=field,
                band=band,
                is_calibration=is_calibration,
                instrument=instrument,
                archive_only=archive_only,
                program=program,
                submission_id=submission_id,
                wait=wait,
                resubmit=resubmit,
                timeout_s=timeout_s,
                on_progress=update,
            )
        print_submission(status, as_json)  # Closing the client can take as long as the image's next hop.
