"""Runs the work that a ledger's driver would run in slices."""


def run_to_end(work, min_yield_count=0):
    """Return the result of the generator `work`, which must yield at least `min_yield_count` times."""
    yield_count = 0
    try:
        while True:
            next(work)
            yield_count += 1
    except StopIteration as stop:
        assert yield_count >= min_yield_count
        return stop.value
