import asyncio

from polaris_relay.runtime.buffers import BufferPool
from polaris_relay.runtime.memory_budget import TRANSFER_HEADROOM_BYTES, MemoryBudget, MemoryUse


def test_optional_uses_share_the_budget_and_leave_headroom_for_transfers():
    memory = MemoryBudget(worker_count=4)
    for use in (*list(MemoryUse)[1:], MemoryUse.TRANSFER):
        while memory.try_reserve(use, 1024**2):
            pass
    assert sum(memory.used_bytes.values()) == memory.limit_bytes and all(memory.used_bytes.values())
    assert memory.used_bytes[MemoryUse.TRANSFER] == TRANSFER_HEADROOM_BYTES


async def test_transfers_get_memory_in_the_order_of_their_requests():
    memory, sizes = MemoryBudget(), []

    async def record_transfer(byte_count):
        async with memory.reserve_transfer(byte_count):
            sizes.append(byte_count)

    async with memory.reserve_transfer(memory.limit_bytes - 10):
        transfers = asyncio.gather(record_transfer(100), record_transfer(1))
        await asyncio.sleep(0)
        assert not sizes
    await transfers
    assert sizes == [100, 1] and not any(memory.used_bytes.values())


def test_send_buffers_displace_caches_and_idle_buffers_yield_to_memory_files():
    pool = BufferPool()
    memory = MemoryBudget(pool=pool)
    buffers = [pool.allocate_buffer(2**22) for _ in range(memory.limit_bytes // 2**22 - 1)]
    assert not memory.try_reserve(MemoryUse.FORWARDING, 2**22)
    buffers.clear()
    assert memory.try_reserve(MemoryUse.TRANSIT, memory.limit_bytes // 2)
    assert 0 < pool.mapped_bytes <= memory.limit_bytes // 2
