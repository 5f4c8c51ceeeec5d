"""Reports the images that a withdrawal or a supersession may have missed."""

from collections.abc import Sequence

import typer

from polaris_relay.client.reprocessing import Reprocessing, WithdrawalResult


def report_standing_siblings(results: Sequence[Reprocessing | WithdrawalResult]) -> bool:
    """Print the siblings that none of `results` has withdrawn. Return whether there are any."""
    withdrawn_ids = {item for result in results for item in result.withdrawn_image_ids}
    sibling_ids = dict.fromkeys(item for result in results for item in result.sibling_image_ids)
    if standing_ids := [item for item in sibling_ids if item not in withdrawn_ids]:
        typer.echo(
            f"Error: these images still stand, and may have further detectors of the same exposure: "
            f"{' '.join(standing_ids)}. Repeat the command for those that do.",
            err=True,
        )
    return bool(standing_ids)
