import asyncio
import time

from msgspec.structs import replace

from polaris_relay.node.ledger_driver import LedgerDriver, open_ledger_stores
from polaris_relay.security.generations import GenerationTable
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

WAITER_COUNT = 20
STEP_COUNT = 50


async def test_many_waiting_clients_are_not_evaluated_in_every_step(tmp_path):
    config = plan_cluster(ClusterOptions()).config
    config = replace(
        config, settings=replace(config.settings, credentials_directory=str(tmp_path / "credentials"))
    )
    stores = await open_ledger_stores(tmp_path / "data")
    driver = LedgerDriver(config, "archive-ledger", GenerationTable(config), stores, lambda messages: None)
    evaluations, is_met = [], False

    def evaluate_condition(core):
        end_time = time.thread_time() + 0.001
        while time.thread_time() < end_time:
            pass
        evaluations.append(is_met)
        return evaluations[-1]

    driver.start()
    try:
        waiters = asyncio.gather(*(driver.wait_until(evaluate_condition, 60.0) for _ in range(WAITER_COUNT)))
        for _ in range(STEP_COUNT):
            await driver.call_core(lambda core, now: None)
        assert len(evaluations) < WAITER_COUNT * STEP_COUNT / 2
        is_met = True
        await waiters
        assert evaluations.count(True) == WAITER_COUNT
    finally:
        await driver.close()
