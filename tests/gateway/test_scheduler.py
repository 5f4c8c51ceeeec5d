"""The order in which a worker runs the work of its tokens. Each step lasts one slice of a fake clock."""

import asyncio
from types import SimpleNamespace

import pytest

from polaris_relay.gateway import limits, scheduler
from polaris_relay.gateway.limits import TokenLimiter
from polaris_relay.gateway.scheduler import Computation, WorkScheduler
from polaris_relay.model.errors import InvalidInputError, LimitExceededError
from polaris_relay.security.tokens import TokenClaims
from tests.polling import wait_until

STEP_S = 0.006


def create_claims(name):
    return TokenClaims(name, name, 0, 20, 50, False)


class Worker:
    def __init__(self):
        self.now = 0.0
        self.log = []
        self.scheduler = WorkScheduler()

    def generate_steps(self, name, step_count):
        for _ in range(step_count):
            self.now += STEP_S
            self.log.append(name)
            yield
        return name

    def get_account(self, token, is_bulk=False):
        return self.scheduler.get_account(create_claims(token), is_bulk=is_bulk)

    def start_job(self, token, name, step_count, is_bulk=False):
        steps = self.generate_steps(name, step_count)
        return asyncio.create_task(self.get_account(token, is_bulk).run_steps(steps))


@pytest.fixture
async def worker(monkeypatch):
    worker = Worker()
    clock = SimpleNamespace(monotonic=lambda: worker.now, thread_time=lambda: worker.now)
    monkeypatch.setattr(scheduler, "time", clock)
    task = asyncio.create_task(worker.scheduler.run_jobs())
    yield worker
    task.cancel()


async def test_token_with_many_costly_jobs_takes_one_slice_before_another_token(worker):
    jobs = [worker.start_job("costly", "costly", 50) for _ in range(20)]
    await asyncio.gather(*jobs, worker.start_job("ordinary", "ordinary", 1))
    assert worker.log.index("ordinary") == 1


async def test_cheap_job_overtakes_a_costly_one_of_the_same_token(worker):
    jobs = [worker.start_job("shared", "costly", 50) for _ in range(3)]
    await asyncio.gather(*jobs, worker.start_job("shared", "cheap", 3))
    assert worker.log[: 4 * 4].count("cheap") == 3


async def test_bulk_work_and_work_beyond_the_budget_pause_for_a_fresh_batch(worker):
    await worker.start_job("costly", "earlier", 200)
    worker.log.clear()
    worker.scheduler.pause_deferrable_work()
    deferred = [
        worker.start_job("costly", "costly", 2),
        worker.start_job("replay", "replay", 2, is_bulk=True),
    ]
    await worker.start_job("ordinary", "ordinary", 5)
    assert worker.log == ["ordinary"] * 5
    worker.now += 1
    assert await asyncio.gather(*deferred) == ["costly", "replay"]
    assert worker.scheduler.over_budget_count > 0


async def test_shared_computation_does_not_wait_for_the_token_that_started_it(worker):
    await worker.start_job("costly", "earlier", 200)
    worker.scheduler.pause_deferrable_work()
    computation = Computation(worker.generate_steps("shared", 3))
    deferred = asyncio.create_task(worker.get_account("costly").run_computation(computation))
    await wait_until(lambda: worker.get_account("costly").has_jobs)
    assert await worker.get_account("ordinary").run_computation(computation) == "shared"
    assert not deferred.done()
    worker.now += 1
    assert (await deferred, worker.log.count("shared")) == ("shared", 3)


async def test_cancelled_job_stops_and_an_error_reaches_only_its_caller(worker):
    def raise_error():
        raise InvalidInputError("invalid")

    job = worker.start_job("token", "cancelled", 10**9)
    await wait_until(lambda: worker.log)
    job.cancel()
    with pytest.raises(InvalidInputError):
        await worker.get_account("token").run_call(raise_error)
    assert await worker.start_job("token", "next", 2) == "next"
    assert not worker.get_account("token").has_jobs


async def test_requests_are_refused_while_too_many_of_the_token_wait(worker):
    worker.scheduler.pause_deferrable_work()
    jobs = [worker.start_job("costly", "costly", 1, is_bulk=True) for _ in range(90)]
    await wait_until(lambda: worker.get_account("costly", is_bulk=True).waiting_count == 90)
    with pytest.raises(LimitExceededError, match="90 requests that wait"):
        worker.scheduler.admit_request(create_claims("costly"))
    worker.scheduler.admit_request(create_claims("ordinary"))
    worker.now += 1
    await asyncio.gather(*jobs)
    worker.scheduler.admit_request(create_claims("costly"))


async def test_catalog_query_waits_only_for_the_budget_of_its_own_token(monkeypatch):
    cpu_times, limiter = iter([0.0, 1.0, 1.0, 1.0]), TokenLimiter()
    clock = SimpleNamespace(monotonic=lambda: 0.0, process_time=lambda: next(cpu_times))
    monkeypatch.setattr(limits, "time", clock)

    async def run_query(token):
        async with limiter.acquire_query_slot(create_claims(token)):
            pass

    await run_query("costly")
    deferred = asyncio.create_task(run_query("costly"))
    await asyncio.create_task(run_query("ordinary"))
    assert not deferred.done()
    deferred.cancel()
