"""Watch lists and sky regions as clients upload them. docs/watchlists.md describes the protocol.

A *sky selection* is either of the two. Its document has one JSON array on each line, and its name is the
BLAKE3 digest of that document. Gateways only cache selections: a client uploads one to any that lacks it.
"""

import enum
from functools import cached_property
from typing import Annotated

import msgspec
from blake3 import blake3

MAX_ROW_COUNT = 1_000_000
MAX_DOCUMENT_BYTES = 160 * 1024**2
MAX_NAME_BYTES = 80
MAX_RADIUS_DEGREES = 10
MAX_MATCHES_PER_ALERT = 5
MAX_ORDER = 29
"""The finest HEALPix order. Its cells are 0.4 milliarcseconds wide."""

WatchlistRow = tuple[
    str,
    Annotated[float, msgspec.Meta(ge=-360, le=360)],
    Annotated[float, msgspec.Meta(ge=-90, le=90)],
    Annotated[float, msgspec.Meta(gt=0, le=MAX_RADIUS_DEGREES)],
]
"""The name, and the ICRS right ascension, declination and radius in degrees."""
_CellIndex = Annotated[int, msgspec.Meta(ge=0, lt=12 * 4**MAX_ORDER)]
RegionRow = tuple[Annotated[int, msgspec.Meta(ge=0, le=MAX_ORDER)], _CellIndex, _CellIndex]
"""A HEALPix order, and the first and last index of a range of its cells in the nested scheme."""


class SelectionKind(enum.StrEnum):
    """The values are the names of the query parameters that take a digest."""

    WATCHLIST = "watchlist"
    REGION = "region"

    @property
    def upload_path(self) -> str:
        return f"/v1/{self}s"


class SkySelection(msgspec.Struct, frozen=True, dict=True):
    kind: SelectionKind
    document: bytes

    @cached_property
    def digest(self) -> str:
        return blake3(self.document).hexdigest()

    def __repr__(self) -> str:
        return f"SkySelection(kind={self.kind.value!r}, digest={self.digest!r})"


class UploadReply(msgspec.Struct, frozen=True):
    digest: str
    row_count: int


class WatchlistMatch(msgspec.Struct, frozen=True, gc=False):
    """An alert that is within the radius of a position of the watch list."""

    alert_id: str
    name: str
    separation_arcsec: float
