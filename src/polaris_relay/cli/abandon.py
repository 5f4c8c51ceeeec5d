"""`polaris abandon`."""

from typing import Annotated

import typer

from polaris_relay.cli.ingest import JournalDirectoryOption, TimeoutOption, WaitOption, print_submission
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.client.ingest import IngestClient
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import ConflictError

app = create_app()


@app.command()
def abandon_files(
    config_path: ConfigOption,
    image_id: Annotated[str, typer.Argument(metavar="IMAGE_ID")],
    file_names: Annotated[
        list[str] | None, typer.Argument(metavar="FILE_NAME", help="Default: every file that never arrived.")
    ] = None,
    force: Annotated[
        bool,
        typer.Option("--force", help="If the ID has had several exposures, use the one that `status` shows."),
    ] = False,
    wait: WaitOption = Milestone.HELD,
    timeout_s: TimeoutOption = None,
    journal_directory: JournalDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give up declared files that will never arrive, so that the image can be saved without them."""
    with IngestClient(load_config(config_path), journal_directory) as client:
        status = client.abandon_files(image_id, file_names or None, timeout_s=timeout_s, force=force)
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
        status = client.wait_for_milestone(status.summary.object_key, wait, timeout_s=timeout_s, force=force)
    print_submission(status, as_json)
