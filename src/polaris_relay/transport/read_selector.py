"""Watches all streams of an event loop through one descriptor.

uvloop releases the interpreter lock after each descriptor's callback, and makes the descriptor non-blocking.
Here all readable streams share one callback, and their sockets stay blocking for their threads.
"""

import asyncio
import selectors
from collections.abc import Callable

_selectors: dict[asyncio.AbstractEventLoop, selectors.DefaultSelector] = {}
"""A loop has an entry while it watches a descriptor."""


def add_reader(loop: asyncio.AbstractEventLoop, descriptor: int, callback: Callable[[], None]) -> None:
    if (selector := _selectors.get(loop)) is None:
        selector = _selectors[loop] = selectors.DefaultSelector()
        loop.add_reader(selector.fileno(), _run_callbacks, selector)
    selector.register(descriptor, selectors.EVENT_READ, callback)


def remove_reader(loop: asyncio.AbstractEventLoop, descriptor: int) -> None:
    """Do nothing if `descriptor` is not watched. A callback of the current iteration may still run."""
    selector = _selectors.get(loop)
    if selector is None or descriptor not in selector.get_map():
        return
    selector.unregister(descriptor)
    if not selector.get_map():
        loop.remove_reader(selector.fileno())
        _selectors.pop(loop).close()


def _run_callbacks(selector: selectors.BaseSelector) -> None:
    for key, _ in selector.select(0):
        key.data()
