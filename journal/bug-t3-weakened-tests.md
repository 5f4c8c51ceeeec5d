# T3: Tests that earlier commits had loosened

A review found them.

| Change | Now |
| --- | --- |
| 62030ec turned the scrubber off in the bucket's repair test. | The test runs both ways. With the scrubber, which can find a fault before `verify` does, the list of problems may be shorter; every repair is required. |
| fe9646e compared a set of files. | It compares the sorted list again, and passes. |
| ded62f7 replaced `_fail_channel` by a stub. | The stub is gone, and the session's control streams must survive. |
| `tests/health/displays.py` retried any assertion. | A command's traceback fails at once. The comparison is still polled, because each display samples at its own time. Failing at any exit status was tried and undone: `status` rightly exits with 75 while every ledger restarts. |
| ec44890 accepts two batches if the only copy is absent for 90 s. | Unchanged. That is the documented supplement, and the test requires each alert once. |
| cf9ea6e raised the allowance from five hedges to six. | **Open.** Five of the six cases have the former bound again. The sixth is `test_slowest_link_carries_at_most_five_hedges`, which is expected to fail. |

In that case a 1 MB chunk takes 35 s, and hedges come in pairs, because the second is sent before the first can arrive. Two attempts each
left six hedges in 600 s, and were undone: doubling the interval across streams, and waiting for the last hedge's delivery time.
The effect is wasted capacity on a link of 30 kB/s. No data is lost.
