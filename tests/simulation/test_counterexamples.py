"""Each counterexample passes with the production rules, and fails with the simpler rule that it refutes."""

import pytest

from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import Scope
from polaris_relay.testbed.simulation.counterexamples import COUNTEREXAMPLES
from polaris_relay.testbed.simulation.replica_counterexamples import REPLICA_COUNTEREXAMPLES
from polaris_relay.testbed.simulation.seeded_bugs import inject_bug

pytestmark = pytest.mark.parametrize(
    "counterexample", COUNTEREXAMPLES + REPLICA_COUNTEREXAMPLES, ids=lambda case: case.bug
)


@pytest.mark.parametrize("scope", Scope)
def test_production_rules_keep_the_promises(counterexample, scope):
    counterexample.run_script(scope)


def test_simpler_rule_breaks_a_promise(counterexample):
    with (
        inject_bug(counterexample.bug),
        pytest.raises(PromiseViolationError, match=f"^{counterexample.violation}"),
    ):
        counterexample.run_script(counterexample.bug_scope)
