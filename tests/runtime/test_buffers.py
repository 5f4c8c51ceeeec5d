import pytest

from polaris_relay.runtime.buffers import PAGE_BYTES, BufferPool, allocate_buffer, is_page_aligned


@pytest.mark.parametrize("size", [1, PAGE_BYTES, 2 * PAGE_BYTES + 1, 320_000, 4 * 1024**2 + 16])
def test_buffer_is_aligned_and_has_the_requested_size(size):
    buffer = allocate_buffer(size)
    assert len(buffer) == size
    assert is_page_aligned(buffer)
    assert not is_page_aligned(buffer[1:])


def test_buffer_is_reused_only_after_its_last_slice_is_dropped():
    buffer = allocate_buffer(100_000)
    buffer[:5] = b"first"
    tail = buffer[90_000:]
    del buffer
    other = allocate_buffer(100_000)
    other[:5] = b"other"
    del tail
    assert allocate_buffer(100_000)[:5] == b"first"


def test_idle_buffers_are_released_when_the_pool_exceeds_its_limit():
    pool, small_bytes, large_bytes = BufferPool(), 2**20 + PAGE_BYTES, 2**21 + PAGE_BYTES
    pool.set_limit(10 * small_bytes)
    [pool.allocate_buffer(2**20) for _ in range(10)]
    assert (pool.used_bytes, pool.mapped_bytes) == (0, 10 * small_bytes)
    buffer = pool.allocate_buffer(2**21)
    assert (pool.used_bytes, pool.mapped_bytes) == (large_bytes, 8 * small_bytes + large_bytes)
    pool.set_limit(0)
    assert pool.mapped_bytes == large_bytes == len(buffer) + PAGE_BYTES
