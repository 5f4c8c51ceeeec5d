import pytest

from polaris_relay.node.object_store_service import MAX_PAUSE_SHARE, RequestPause

STEP_S = 0.1


@pytest.mark.parametrize(("cadence_steps", "work_steps"), [(40, 14), (350, 150)])
def test_requests_pause_throughout_every_image(cadence_steps, work_steps):
    pause = RequestPause()
    for step in range(100 * cadence_steps):
        if step % cadence_steps < work_steps:
            pause.record_fresh_work(step * STEP_S)
            assert pause.end_time > (step + 1) * STEP_S
    assert pause.end_time < step * STEP_S


def test_requests_continue_during_uninterrupted_work():
    pause, paused_s, step_count = RequestPause(), 0.0, 10_000
    for step in range(step_count):
        pause.record_fresh_work(step * STEP_S)
        paused_s += min(pause.end_time - step * STEP_S, STEP_S)
    assert paused_s / (step_count * STEP_S) == pytest.approx(MAX_PAUSE_SHARE, abs=0.02)
