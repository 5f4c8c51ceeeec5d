"""The options with which a command selects alerts and their extra fields."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypedDict

import typer

from polaris_relay.client.selections.sky_selections import read_region, read_watchlist
from polaris_relay.gateway_api.sky_selections import SkySelection
from polaris_relay.model.errors import InvalidInputError

InstrumentsOption = Annotated[
    list[str] | None, typer.Option("--instrument", metavar="NAME", help="Only this one. Repeatable.")
]
CredibleLevelOption = Annotated[
    float | None,
    typer.Option(metavar="FRACTION", help="Probability inside a sky map's region. Default: 0.9."),
]
FootprintsOption = Annotated[
    bool, typer.Option("--footprints", help="Add each detector's corners, zero point and 5-sigma limit.")
]


class Selections(TypedDict):
    """Keyword arguments of a subscriber."""

    filter: str | None
    watchlist: SkySelection | None
    region: SkySelection | None
    extras: str | None


@dataclass
class AlertOptions:
    filter: Annotated[
        str | None, typer.Option(metavar="EXPR", help="SQL WHERE expression, such as 'snr > 10'.")
    ] = None
    watchlist: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Only alerts near a position in this table.")
    ] = None
    watchlist_radius: Annotated[
        float | None, typer.Option(metavar="ARCSEC", help="One radius in place of the table's.")
    ] = None
    watchlist_column: Annotated[
        list[str] | None,
        typer.Option(metavar="ROLE=COLUMN", help="The column for ra, dec, radius or name. Repeatable."),
    ] = None
    region: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Only alerts inside this MOC or sky map.")
    ] = None
    credible_level: CredibleLevelOption = None
    extras: Annotated[
        str | None,
        typer.Option(metavar="NAME,...", help="The pipeline's extra fields to add, or '*' for all."),
    ] = None

    def read_selections(self) -> Selections:
        if self.watchlist is None and (self.watchlist_radius is not None or self.watchlist_column):
            raise InvalidInputError("--watchlist-radius and --watchlist-column apply only with --watchlist")
        if self.region is None and self.credible_level is not None:
            raise InvalidInputError("--credible-level applies only with --region")
        columns = dict(assignment.partition("=")[::2] for assignment in self.watchlist_column or [])
        watchlist = region = None
        if self.watchlist is not None:
            watchlist = read_watchlist(self.watchlist, radius_arcsec=self.watchlist_radius, columns=columns)
        if self.region is not None:
            region = read_region(self.region, credible_level=self.credible_level)
        return Selections(filter=self.filter, watchlist=watchlist, region=region, extras=self.extras)
