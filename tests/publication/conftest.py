import random

import pytest

from polaris_relay.testbed.simulation import commit_core, relay_process


@pytest.fixture
def equal_results(monkeypatch):
    """Both processing sites compute the same bytes, as the built-in pipeline does."""
    create_result = relay_process.create_result
    for module in (commit_core, relay_process):
        monkeypatch.setattr(module, "create_result", lambda task, rng: create_result(task, random.Random(0)))
