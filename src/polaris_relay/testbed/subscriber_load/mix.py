"""The filters of a subscriber load, each with a numpy oracle that shares no code with the gateway's."""

import math
import random
from typing import Literal, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

SNR_RANGE = (7.0, 60.0)
FIELD_CENTER = (150.0, -30.0)
FIELD_SIDE_DEGREES = 3.0
"""With log-uniform `snr`, these describe the alerts of the synthetic sky's first field."""
_PASS_FRACTION_RANGE = (0.001, 0.1)

FilterKind = Literal["snr", "polarity", "ratio", "cone"]


class LoadFilter(msgspec.Struct, frozen=True):
    kind: FilterKind | None = None
    """None passes every alert."""
    values: tuple[float, ...] = ()

    @property
    def text(self) -> str:
        templates = {
            None: "",
            "snr": "snr BETWEEN {} AND {}",
            "polarity": "NOT isNegative AND snr >= {} AND snr <= {}",
            "ratio": "abs(psfFlux) / psfFluxErr BETWEEN {} AND {} AND detector <> 'none'",
            "cone": "cone({}, {}, {})",
        }
        return templates[self.kind].format(*self.values)

    def select_detections(self, columns: dict[str, NDArray[np.float64]]) -> NDArray[np.bool_]:
        if self.kind is None:
            return np.ones(len(columns["snr"]), bool)
        if self.kind == "cone":
            ra, dec, radius = map(math.radians, self.values)
            longitudes, latitudes = np.radians(columns["ra"]), np.radians(columns["dec"])
            along_parallel = math.cos(dec) * np.cos(latitudes) * np.sin((longitudes - ra) / 2) ** 2
            haversines: NDArray[np.float64] = np.sin((latitudes - dec) / 2) ** 2 + along_parallel
            return haversines <= math.sin(radius / 2) ** 2
        values = (
            np.abs(columns["psfFlux"]) / columns["psfFluxErr"] if self.kind == "ratio" else columns["snr"]
        )
        low, high = self.values if self.kind == "ratio" else np.array(self.values, np.float32)  # As `snr` is.
        is_inside: NDArray[np.bool_] = (low <= values) & (values <= high)
        return is_inside & (columns["psfFlux"] >= 0) if self.kind == "polarity" else is_inside


def create_distinct_filters(count: int, seed: int = 0) -> list[LoadFilter]:
    """Return filters that each pass a log-uniform 0.1% to 10% of the synthetic sky's alerts."""
    rng = random.Random(seed)
    return [_draw_filter(rng) for _ in range(count)]


def _draw_filter(rng: random.Random) -> LoadFilter:
    fraction = math.exp(rng.uniform(*map(math.log, _PASS_FRACTION_RANGE)))
    kind = rng.choice(get_args(FilterKind))
    if kind == "cone":
        values = [center + rng.uniform(-0.3, 0.3) * FIELD_SIDE_DEGREES for center in FIELD_CENTER]
        values.append(FIELD_SIDE_DEGREES * math.sqrt(fraction / math.pi))
    else:
        quantile, (minimum, maximum) = rng.uniform(0, 1 - fraction), SNR_RANGE
        values = [minimum * (maximum / minimum) ** bound for bound in (quantile, quantile + fraction)]
    return LoadFilter(kind, tuple(round(value, 5) for value in values))


def create_standard_mix(subscriber_count: int, seed: int = 0) -> list[LoadFilter]:
    """Return one filter per subscriber: 10% unfiltered, and the rest over 1,000 Zipf-popular filters."""
    rng, filters = random.Random(seed), create_distinct_filters(1000, seed)
    mix = [LoadFilter()] * (subscriber_count // 10)
    mix += rng.choices(
        filters, [1 / rank for rank in range(1, len(filters) + 1)], k=subscriber_count - len(mix)
    )
    rng.shuffle(mix)
    return mix
