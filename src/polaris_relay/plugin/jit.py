"""Just-in-time compilation of the per-pixel loops that numpy cannot express."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_loop(function: Function) -> Function:
    """Compile `function` on its first call. It runs without the GIL and without bounds checks."""
    options: dict[str, Any] = {"nogil": True, "error_model": "numpy"}
    try:
        return cast(Function, numba.njit(cache=True, **options)(function))
    except RuntimeError:
        # numba found no writable cache directory, as in a read-only installation.
        return cast(Function, numba.njit(**options)(function))
