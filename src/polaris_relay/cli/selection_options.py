"""The options with which a command selects alerts by a watch list or a sky region."""

from pathlib import Path
from typing import Annotated, TypedDict

import typer

from polaris_relay.client.sky_selections import read_region, read_watchlist
from polaris_relay.gateway_api.sky_selections import SkySelection
from polaris_relay.model.errors import InvalidInputError

WatchlistOption = Annotated[
    Path | None,
    typer.Option("--watchlist", metavar="FILE", help="Only alerts near a position in this table."),
]
RadiusOption = Annotated[
    float | None,
    typer.Option("--watchlist-radius", metavar="ARCSEC", help="One radius in place of the table's."),
]
ColumnsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--watchlist-column",
        metavar="ROLE=COLUMN",
        help="The column for ra, dec, radius or name. Repeatable.",
    ),
]
RegionOption = Annotated[
    Path | None, typer.Option("--region", metavar="FILE", help="Only alerts inside this MOC or sky map.")
]
CredibleLevelOption = Annotated[
    float | None,
    typer.Option(metavar="FRACTION", help="Probability inside a sky map's region. Default: 0.9."),
]


class Selections(TypedDict):
    """Keyword arguments of a subscriber."""

    watchlist: SkySelection | None
    region: SkySelection | None


def read_selections(
    watchlist_path: Path | None,
    radius_arcsec: float | None,
    column_assignments: list[str] | None,
    region_path: Path | None,
    credible_level: float | None,
) -> Selections:
    if watchlist_path is None and (radius_arcsec is not None or column_assignments):
        raise InvalidInputError("--watchlist-radius and --watchlist-column apply only with --watchlist")
    if region_path is None and credible_level is not None:
        raise InvalidInputError("--credible-level applies only with --region")
    columns = dict(assignment.partition("=")[::2] for assignment in column_assignments or [])
    selections = Selections(watchlist=None, region=None)
    if watchlist_path is not None:
        selections["watchlist"] = read_watchlist(watchlist_path, radius_arcsec=radius_arcsec, columns=columns)
    if region_path is not None:
        selections["region"] = read_region(region_path, credible_level=credible_level)
    return selections
