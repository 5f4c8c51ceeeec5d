"""Fills numba's cache before a local cluster starts. See journal/decisions/first-start.md."""

import asyncio
import contextlib
import sys

_PROGRAM = "from polaris_relay.pipeline.warm_up import load_compiled_code; load_compiled_code()"


async def compile_pipeline() -> None:
    """Compile the pixel loops once, so that the relays do not all compile them on the same cores.

    The exit status is ignored: a relay compiles whatever the cache lacks, and reports its own errors.
    """
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-c", _PROGRAM, start_new_session=True
    )
    try:
        await process.wait()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
