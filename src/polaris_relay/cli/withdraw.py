"""`polaris withdraw`."""

import asyncio
from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json
from polaris_relay.cli.siblings import report_standing_siblings
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.reprocessing import DEFAULT_TIMEOUT_S, WithdrawalResult, withdraw_image
from polaris_relay.config.file import load_config
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.withdrawals import validate_reason

_CONCURRENT_IMAGE_COUNT = 64
"""A withdrawal mostly waits for the next exchange of inventories between the processing sites."""

app = create_app()


def _format_result(result: WithdrawalResult) -> str:
    other_ids = [image_id for image_id in result.withdrawn_image_ids if image_id != result.withdrawn_image_id]
    line = (
        f"image {result.withdrawn_image_id}: {'already ' * result.is_repeat}withdrawn by {result.image_id}"
        + f", together with {', '.join(other_ids)}" * bool(other_ids)
        + f" ({result.reason})"
    )
    if superseding_id := result.superseding_image_id:
        line += f"\n  The alerts of {superseding_id} replace it and still stand: withdraw that ID too."
    return line


@app.command()
def withdraw_images(
    *,
    config_path: ConfigOption,
    image_ids: Annotated[list[str], typer.Argument(metavar="IMAGE_ID...", show_default=False)],
    reason: Annotated[
        str, typer.Option(metavar="TEXT", show_default=False, help="Why, for the subscribers. One line.")
    ],
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="How long to wait for each image.")
    ] = DEFAULT_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Retract the alerts of each image and of its later supplementary images. No file is deleted.

    Subscribers get a batch with `withdrawn_image_id`, and searches leave the alerts out. This cannot be
    undone, but `polaris reprocess --supersede` publishes new alerts. The command is safe to repeat.
    """
    validate_reason(reason)
    pending_ids = iter(dict.fromkeys(image_ids))
    results: dict[str, WithdrawalResult] = {}

    async def withdraw_pending_images(client: AsyncOperatorClient) -> None:
        for image_id in pending_ids:
            try:
                results[image_id] = await withdraw_image(client, image_id, reason=reason, timeout_s=timeout_s)
            except (InvalidInputError, NotFoundError, ConflictError) as error:
                typer.echo(f"Error: {f'image {image_id}: ' * (len(image_ids) > 1)}{error}", err=True)
            else:
                if not as_json:
                    typer.echo(_format_result(results[image_id]))

    async def withdraw_concurrently(client: AsyncOperatorClient) -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(_CONCURRENT_IMAGE_COUNT):
                tasks.create_task(withdraw_pending_images(client))

    run_operator_query(load_config(config_path), withdraw_concurrently)
    ordered = [results[image_id] for image_id in dict.fromkeys(image_ids) if image_id in results]
    if as_json and (ordered or len(image_ids) > 1):
        print_json(ordered if len(image_ids) > 1 else ordered[0])
    if report_standing_siblings(ordered) or len(results) < len(set(image_ids)):
        raise typer.Exit(1)
