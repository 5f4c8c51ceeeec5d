"""`polaris sample`."""

from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import create_app
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

app = create_app()


@app.command()
def write_sample(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="Gets reference/ and science/.")],
    seed: Annotated[int, typer.Option(min=0, help="Selects the stars and the changes.")] = 0,
) -> None:
    """Write a small synthetic reference, and an exposure of the same field in which some sources changed."""
    sky = SyntheticSky(PROFILES["tiny"], seed)
    reference_paths = sky.write_reference(directory / "reference")
    exposure = sky.write_exposure(directory / "science", 0)
    for paths in (reference_paths, exposure.paths):
        typer.echo(f"Wrote {len(paths)} FITS files to {paths[0].parent}")
