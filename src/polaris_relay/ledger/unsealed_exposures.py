"""What the summit advertises of the images that it has not sealed, and of which no other site knows."""

import math
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.security.access import extract_terms

_REFRESH_INTERVAL_S = 1.0


class UnsealedExposures:
    """The value changes together with the sealed images, so that a declaration causes no inventory update."""

    def __init__(self, list_exposures: Callable[[], Iterable[Exposure]]) -> None:
        self._list_exposures = list_exposures
        self._images: SequenceSet | None = None
        self._refresh_time = -math.inf
        self._earliest: tuple[Exposure, ...] = ()

    def find_earliest(self, images: SequenceSet, now: float) -> tuple[Exposure, ...]:
        """Return the earliest readout time for each result of `extract_terms`."""
        if images != self._images or now >= self._refresh_time:
            self._images, self._refresh_time = images, now + _REFRESH_INTERVAL_S
            times: dict[Exposure, float] = {}
            for exposure in self._list_exposures():
                terms = extract_terms(exposure)
                times[terms] = min(exposure.readout_time, times.get(terms, math.inf))
            self._earliest = tuple(replace(terms, readout_time=time) for terms, time in times.items())
        return self._earliest
