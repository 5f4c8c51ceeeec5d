"""The fork server of a relay's workers, which imports the pipeline once."""

import functools
import warnings

from polaris_relay.runtime.fork_server import RunWorker, serve_fork_requests


def load_worker(cache_budget_bytes: int) -> RunWorker:
    """Import here and not at module level, so that the server can report a broken installation."""
    warnings.simplefilter("ignore")  # astropy warns about each non-standard card of each file.
    from polaris_relay.pipeline.warm_up import load_compiled_code
    from polaris_relay.pipeline.worker import serve_jobs

    load_compiled_code()
    return functools.partial(serve_jobs, cache_budget_bytes)


if __name__ == "__main__":
    serve_fork_requests(load_worker)
