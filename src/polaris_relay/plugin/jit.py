"""Just-in-time compilation of the per-pixel loops that numpy cannot express."""
# mypy: allow-untyped-calls

import contextlib
import pickle
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from blake3 import blake3
from numba.core import caching, serialize

Function = TypeVar("Function", bound=Callable[..., Any])


class _VerifiedEncoding(caching.CompileResultCacheImpl):
    """Stores a digest with the machine code, which numba would otherwise run even if it is damaged."""

    def reduce(self, result: Any) -> tuple[bytes, bytes]:
        content = serialize.dumps(super().reduce(result))
        return content, blake3(content).digest()

    def rebuild(self, context: Any, payload: tuple[bytes, bytes]) -> Any:
        content, digest = payload
        if blake3(content).digest() != digest:
            raise ValueError("the cached code does not match its digest")
        return super().rebuild(context, pickle.loads(content))


class _DisposableCache(caching.FunctionCache):
    """numba does not sync its files. One that is damaged, or cannot be written, costs only a compilation."""

    _impl_class = _VerifiedEncoding

    def load_overload(self, signature: Any, context: Any) -> Any:
        try:
            return super().load_overload(signature, context)
        except Exception:  # A damaged pickle raises many types.
            with contextlib.suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature: Any, result: Any) -> None:
        with contextlib.suppress(Exception):  # It reads the index too, which a full disk leaves damaged.
            super().save_overload(signature, result)


def compile_loop(function: Function) -> Function:
    """Compile `function` on its first call. It runs without the GIL and without bounds checks."""
    dispatcher: Any = numba.njit(nogil=True, error_model="numpy")(function)
    with contextlib.suppress(RuntimeError):  # No cache directory is writable, as in a read-only installation.
        dispatcher._cache = _DisposableCache(function)
    return cast(Function, dispatcher)
