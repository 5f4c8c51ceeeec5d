"""`polaris reprocess`."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated

import typer

from polaris_relay.cli.image_selection import ImageOptions, list_exposure_images
from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app, expand_option_groups
from polaris_relay.cli.output import print_json
from polaris_relay.cli.siblings import report_standing_siblings
from polaris_relay.client import reprocessing
from polaris_relay.client.operations.operator_access import get_operator_access
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config
from polaris_relay.gateway_api.stream import FrameType
from polaris_relay.health.problems import format_count
from polaris_relay.model.batch_outcome import format_problem_counts
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.supplements import WithheldAction

app = create_app()


def _print_result(result: reprocessing.Reprocessing) -> None:
    if result.batch is None:
        typer.echo(f"image {result.parent_image_id}: every stored detector already has its alerts")
    else:
        typer.echo(
            f"image {result.image_id}: {result.batch.alert_count:,} alerts from "
            f"{format_count(len(result.detectors), 'detector')} of image {result.parent_image_id} "
            f"(reference {result.reference_id})"
            + f", {'already ' * result.is_repeat}supersedes {', '.join(result.withdrawn_image_ids)}"
            * bool(result.withdrawn_image_ids)
        )


@app.command()
@expand_option_groups
def reprocess_images(
    *,
    config_path: ConfigOption,
    image_id: Annotated[str | None, typer.Argument(metavar="IMAGE_ID", show_default=False)] = None,
    reference_id: Annotated[
        str | None,
        typer.Option(
            help="Default: the reference that the camera named, else the newest for the field and band."
        ),
    ] = None,
    withheld_action: Annotated[
        WithheldAction | None,
        typer.Option(
            "--withheld",
            help="Publish the withheld files too, or only stop reporting them. Default selection: all.",
        ),
    ] = None,
    supersede: Annotated[
        bool,
        typer.Option("--supersede", help="Withdraw the image's alerts, and publish new ones in their place."),
    ] = False,
    reason: Annotated[
        str | None, typer.Option(metavar="TEXT", help="With --supersede: why, for the subscribers.")
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="How long to wait for each batch.")
    ] = reprocessing.DEFAULT_TIMEOUT_S,
    as_json: JsonOption = False,
    image_options: ImageOptions,
) -> None:
    """Publish the alerts of the detectors that failed or had no reference, under a supplementary image ID.

    Name one image, or select images as for `polaris images`. No detector's alerts are published twice,
    unless --supersede withdraws the earlier ones.
    The exit status is 1 if a detector still has no alerts.
    """
    selects_withheld = withheld_action is not None and image_id is None and not image_options.has_condition
    has_selection = image_options.has_condition or selects_withheld
    if has_selection == (image_id is not None):
        raise typer.BadParameter("expected either IMAGE_ID or a selection, such as --problems any")
    reprocessing.resolve_reason(reason, supersede, withheld_action)
    config = load_config(config_path)
    results: list[reprocessing.Reprocessing] = []
    failed_ids: list[str] = []

    async def iterate_ids(client: AsyncOperatorClient) -> AsyncIterator[str]:
        """A site lists only the newest withheld images, so it is asked until it names no other."""
        seen_ids, new_ids = set[str](), image_ids
        while True:
            for selected_id in new_ids:
                yield selected_id
            seen_ids.update(new_ids)
            listed_ids = await reprocessing.list_withheld_images(client) if selects_withheld else []
            if not (new_ids := [item for item in listed_ids if item not in seen_ids]):
                return

    def report_result(selected_id: str, result: reprocessing.Reprocessing) -> None:
        if withheld_action is WithheldAction.DISMISS and not as_json:
            typer.echo(f"image {selected_id}: its withheld files stay archived without alerts")
        elif not as_json:
            _print_result(result)
        if failures := result.list_failures():
            typer.echo(f"Still without alerts: {format_problem_counts(failures)}", err=True)
            failed_ids.append(selected_id)

    async def reprocess_in_order(client: AsyncOperatorClient) -> None:
        async for selected_id in iterate_ids(client):
            try:
                result = await reprocessing.reprocess_image(
                    client,
                    selected_id,
                    reference_id=reference_id,
                    withheld_action=withheld_action,
                    supersede=supersede,
                    reason=reason,
                    timeout_s=timeout_s,
                    is_selected=has_selection,
                    on_result=partial(report_result, selected_id),
                )
            except (InvalidInputError, NotFoundError, ConflictError) as error:
                typer.echo(f"Error: {f'image {selected_id}: ' * has_selection}{error}", err=True)
                failed_ids.append(selected_id)
                continue
            results.append(result)

    with contextlib.ExitStack() as stack:
        if selects_withheld:
            image_ids = []
        elif image_id is None:
            images = stack.enter_context(image_options.list_images(get_operator_access(config)))
            image_ids = list_exposure_images(
                [
                    image
                    for image in images
                    if image.frame_type is FrameType.SCIENCE
                    and (supersede or not (image.withdrawn_by or image.is_plain_withdrawal))
                ]
            )
            typer.echo(f"Reprocessing {format_count(len(image_ids), 'image')}", err=True)
        else:
            image_ids = [image_id]
        run_operator_query(config, reprocess_in_order)
        if as_json and (has_selection or results):
            print_json(results if has_selection else results[0])
    all_results = [item for result in results for item in (result, *result.further_results)]
    if report_standing_siblings(all_results) or failed_ids:
        raise typer.Exit(1)
