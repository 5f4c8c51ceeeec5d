import asyncio

from polaris_relay.gateway.batch_semaphore import BatchSemaphore
from polaris_relay.model.sequence import SequenceNumber


async def take_slot(queue, order, counter, is_first=False):
    async with queue.acquire_bulk_slot(None if counter is None else SequenceNumber(1, counter), is_first):
        order.append(counter)
        await asyncio.sleep(0)


async def test_waiters_for_one_batch_are_admitted_together_and_the_earliest_batch_catches_up():
    queue, order = BatchSemaphore(1), []
    await asyncio.gather(*(take_slot(queue, order, counter) for counter in (9, 7, None, 3, 7, 5, 3, 7)))
    assert order == [9, 3, 3, 7, 7, 7, 5, None]


async def test_long_replay_of_early_batches_does_not_starve_a_later_batch():
    queue, order = BatchSemaphore(1), []

    async def replay_batches(first_counter):
        for counter in range(first_counter, first_counter + 50):
            await take_slot(queue, order, counter)

    await asyncio.gather(replay_batches(0), replay_batches(100), take_slot(queue, order, 1000))
    assert order.index(1000) < 5


async def test_partly_sent_batch_overtakes_every_waiter():
    queue, order = BatchSemaphore(1), []
    await asyncio.gather(*(take_slot(queue, order, counter, counter == 8) for counter in (1, 2, 3, 8)))
    assert order == [1, 8, 2, 3]


async def test_waiter_that_is_cancelled_before_or_after_its_admission_passes_the_slot_on():
    queue, order = BatchSemaphore(1), []
    async with queue.acquire_bulk_slot(None, False):
        waiting, admitted, last = (asyncio.create_task(take_slot(queue, order, 1)) for _ in range(3))
        await asyncio.sleep(0)
        waiting.cancel()
    admitted.cancel()
    await asyncio.wait_for(last, 10)
    await asyncio.wait_for(take_slot(queue, order, 2), 10)
    assert order == [1, 2]
