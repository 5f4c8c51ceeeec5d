import asyncio
import itertools

from polaris_relay.transport.handshake_limits import HandshakeBudget, HandshakeWindow


async def test_other_tasks_run_between_costly_handshake_steps(monkeypatch):
    class Clock:
        monotonic = itertools.count(step=0.003).__next__

    monkeypatch.setattr("polaris_relay.transport.handshake_limits.time", Clock)
    budget, steps, counts = HandshakeBudget(), [], [0]
    tasks = asyncio.gather(*(budget.run_step(lambda: steps.append(None)) for _ in range(100)))
    while not tasks.done():
        await asyncio.sleep(0)
        counts.append(len(steps))
    assert counts[-1] == 100
    assert max(after - before for before, after in itertools.pairwise(counts)) <= 2


def test_slow_handshakes_shrink_the_window_and_fast_ones_restore_it():
    window = HandshakeWindow()
    for _ in range(10):
        window.record_handshake(5.0)
    assert window.size == 1
    for _ in range(39):
        window.record_handshake(0.3)
    assert window.size == 40
