"""The routes and bodies of light curves and sky coverage. docs/light-curves.md describes them."""

import enum
from typing import Annotated

import msgspec

from polaris_relay.gateway_api.stream import DetectorFootprint, ImageListing

LIGHT_CURVE_PATH = "/v1/lightcurve"
"""Returns a list of LightCurvePoint, oldest first."""
COVERAGE_PATH = "/v1/coverage"
"""Returns a list of ExposureCoverage, oldest first."""
MATCH_RADIUS_ARCSEC = 1.5
"""Of `history.*` in filters, and the default of a light curve."""
MAX_RADIUS_ARCSEC = 60.0
MAX_LIGHT_CURVE_POINTS = 100_000
MAX_COVERAGE_FOOTPRINTS = 500_000


class PointStatus(enum.StrEnum):
    DETECTED = "detected"
    LIMIT = "limit"
    NOT_SEARCHED = "not_searched"


def _describe_unit(unit: str) -> msgspec.Meta:
    return msgspec.Meta(extra={"unit": unit})


_Flux = Annotated[float | None, _describe_unit("nJy")]
_Magnitude = Annotated[float | None, _describe_unit("mag")]


class LightCurvePoint(msgspec.Struct, frozen=True, gc=False):
    """What one exposure says about a position. None is unknown or does not apply."""

    image_id: str
    """Never that of a supplementary image, which is the same exposure as its parent."""
    status: PointStatus
    readout_time: str
    midpoint_mjd_tai: Annotated[float | None, _describe_unit("d")]
    band: str | None
    instrument: str | None
    detector: str
    flux: _Flux = None
    """The `calibratedFlux` of the nearest alert, to which the fields up to `flags` belong."""
    flux_err: _Flux = None
    magnitude: _Magnitude = None
    magnitude_err: _Magnitude = None
    is_negative: bool | None = None
    alert_id: str | None = None
    separation_arcsec: Annotated[float | None, _describe_unit("arcsec")] = None
    flags: str | None = None
    limiting_flux: _Flux = None
    """A point source at 5 sigma."""
    limiting_magnitude: _Magnitude = None
    limiting_host_fraction: float | None = None
    reason: str | None = None
    """Why the position was not searched."""


class ExposureCoverage(msgspec.Struct, frozen=True):
    image_id: str
    readout_time: str
    footprints: list[DetectorFootprint]
    """Of the exposure and its supplementary images. Those of a withdrawn batch have the status FAILED."""


class CoveringImage(ImageListing, frozen=True):
    """An exposure that overlaps a region. The client computes the shares from its ExposureCoverage."""

    probability: float = 0.0
    """The share of the whole sky map, or of a MOC's area, that the exposure has searched."""
    cumulative_probability: float = 0.0
    """The same for the union of this exposure and the earlier ones of the list."""
    superseded_by: str | None = None
    """The supplementary image whose batch replaces the exposure's, and which the other fields describe."""
