"""The `history.*` operands of filters. They are no part of a batch: the query process computes them."""

from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.gateway.columns import TRUE, AlertColumns

COMPLETE_NAME = "history.complete"
HISTORY_NAMES = (
    "history.count",
    "history.firstMjd",
    "history.previousMagnitude",
    "history.previousBandMagnitude",
    COMPLETE_NAME,
)
"""In the order of the fields of History."""


class AlertPositions(NamedTuple):
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    midpoint_mjd_tai: NDArray[np.float64]
    band_checksums: NDArray[np.uint32]

    @classmethod
    def from_columns(cls, columns: AlertColumns) -> "AlertPositions":
        ra, dec, mjds = (columns.numbers[name] for name in ("ra", "dec", "midpointMjdTai"))
        return cls(ra, dec, mjds, columns.operands["band"].compute_checksums())


class History(NamedTuple):
    """One value for each alert. NaN is null."""

    counts: NDArray[np.float64]
    first_mjds: NDArray[np.float64]
    previous_magnitudes: NDArray[np.float32]
    previous_band_magnitudes: NDArray[np.float32]
    complete_flags: NDArray[np.bool_]

    def compute_digest(self) -> str:
        return blake3(b"".join(values.tobytes() for values in self)).hexdigest()


def get_history_operand(name: str, history: History) -> Any:
    return TRUE * history.complete_flags if name == COMPLETE_NAME else history[HISTORY_NAMES.index(name)]
