"""The minimum or maximum of a sliding time window, in amortized constant time. Sans-I/O."""

from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

_Value = TypeVar("_Value", int, float)


class WindowedFilter(Generic[_Value]):
    def __init__(self, select: Callable[[_Value, _Value], _Value], window_s: float) -> None:
        """`select` is `min` or `max`."""
        self._select: Callable[[_Value, _Value], _Value] = select
        self._window_s = window_s
        self._samples: deque[tuple[float, _Value]] = deque()
        """(time, value) of each sample that `select` prefers to all later ones."""

    def add_sample(self, value: _Value, now: float) -> _Value:
        """Return the selected value of the last `window_s` seconds."""
        while self._samples and self._select(self._samples[-1][1], value) == value:
            self._samples.pop()
        self._samples.append((now, value))
        while self._samples[0][0] < now - self._window_s:
            self._samples.popleft()
        return self._samples[0][1]
