"""Random histories with reused IDs, abandoned files and summit losses yield no false "saved"."""

from collections import Counter

import pytest

from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.submission_schedule import run_submission_schedule

SEEDS = range(8)


@pytest.mark.slow
def test_no_client_is_told_saved_for_other_or_lost_bytes():
    counts = sum(map(run_submission_schedule, SEEDS), Counter())
    kinds = (
        "reached",
        "keyed_reached",
        "declare_again",
        "abandonments",
        "summit_losses",
        "refused_declarations",
    )
    assert all(counts[kind] for kind in kinds), counts


@pytest.mark.slow
def test_oracle_finds_a_wait_that_trusts_the_id(monkeypatch):
    monkeypatch.setattr(
        ObjectContents, "find_exposure", lambda contents, _: contents if contents.is_sealed else None
    )
    with pytest.raises(PromiseViolationError, match="of another exposure"):
        for seed in SEEDS:
            run_submission_schedule(seed)
