"""The scenario of `polaris demo`, sized for the host."""

from msgspec.structs import replace

from polaris_relay.testbed.scenario.definition import Fault, Scenario, load_scenario

MIN_CORES_FOR_THREE_LEDGERS = 8
_LEDGER_FAULT = Fault(at_s=27.3, nodes=("base-ledger",))
"""Kills the active ledger of `base` during the first image that `base` must publish."""


def create_demo_scenario(core_count: int) -> Scenario:
    """Return the built-in `demo`. With enough cores, each site has three ledgers and one never returns."""
    scenario = load_scenario("demo")
    if core_count < MIN_CORES_FOR_THREE_LEDGERS:
        return scenario
    return replace(
        scenario,
        description=f"{scenario.description} One of base's three ledgers dies permanently.",
        cluster=replace(scenario.cluster, ledgers_per_site=3),
        faults=(*scenario.faults, _LEDGER_FAULT),
    )
