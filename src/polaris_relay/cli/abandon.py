"""`polaris abandon`."""

from datetime import UTC, datetime
from typing import Annotated

import typer

from polaris_relay.cli.ingest import (
    JournalDirectoryOption,
    SubmissionOption,
    TimeoutOption,
    WaitOption,
    print_submission,
)
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.ingest import IngestClient
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

app = create_app()


def _choose_submission(
    client: IngestClient, key: ObjectKey, submission_id: bytes | None, force: bool, timeout_s: float | None
) -> SubmissionHandle:
    """Without an option, only this host's journal can say which exposure the operator means."""
    if submission_id:
        return SubmissionHandle(key, submission_id)
    if not force and (declaration := client.journal.find_declaration(key)) and declaration.submission_id:
        return SubmissionHandle(key, declaration.submission_id, declaration)
    status = client.get_object_status(key, timeout_s=timeout_s)
    if not force:
        readout = datetime.fromtimestamp(status.summary.exposure.readout_time, UTC).isoformat(
            timespec="seconds"
        )
        raise ConflictError(
            f"this host's journal does not say which submission of {key} is meant: for the exposure with "
            f"readout_time={readout}, add --submission {status.submission_id.hex()} or --force"
        )
    return SubmissionHandle(key, status.submission_id)


@app.command()
def abandon_files(
    config_path: ConfigOption,
    image_id: Annotated[str, typer.Argument(metavar="IMAGE_ID")],
    file_names: Annotated[
        list[str] | None, typer.Argument(metavar="FILE_NAME", help="Default: every file that never arrived.")
    ] = None,
    submission_id: SubmissionOption = None,
    force: Annotated[
        bool,
        typer.Option("--force", help="Use the submission that `status` shows, whichever camera made it."),
    ] = False,
    wait: WaitOption = Milestone.HELD,
    timeout_s: TimeoutOption = None,
    journal_directory: JournalDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give up declared files that will never arrive, so that the image can be saved without them."""
    with IngestClient(load_config(config_path), journal_directory) as client:
        key = ObjectKey(ObjectKind.IMAGE, image_id)
        handle = _choose_submission(client, key, submission_id, force, timeout_s)
        status = client.abandon_files(handle, file_names or None, timeout_s=timeout_s)
        if status.missing_files:
            raise ConflictError(
                f"abandoned the named files, but image {image_id} still lacks {len(status.missing_files)} "
                f"more, such as {status.missing_files[0]!r}"
            )
        if status.lost_files:
            raise ConflictError(
                f"no site has {len(status.lost_files)} of the sealed files of image {image_id}, such as "
                f"{status.lost_files[0]!r}: ingest them again, or name each as FILE_NAME to abandon it"
            )
        status = client.wait_for_milestone(status.handle, wait, timeout_s=timeout_s)
    print_submission(status, as_json)
