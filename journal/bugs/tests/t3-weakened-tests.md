# T3: Tests that earlier commits had loosened

A review found them.

| Change | Now |
| --- | --- |
| 62030ec turned the scrubber off in the bucket's repair test. | The test runs both ways. With the scrubber, which can find a fault before `verify` does, the list of problems may be shorter; every repair is required. |
| fe9646e compared a set of files. | It compares the sorted list again, and passes. |
| ded62f7 replaced `_fail_channel` by a stub. | The stub is gone, and the session's control streams must survive. |
| `tests/health/displays.py` retried any assertion. | A command's traceback fails at once. The comparison is still polled, because each display samples at its own time. Failing at any exit status was tried and undone: `status` rightly exits with 75 while every ledger restarts. |
| ec44890 accepts two batches if the only copy is absent for 90 s. | Unchanged. That is the documented supplement, and the test requires each alert once. |
| cf9ea6e raised the allowance from five hedges to six. | All six cases have the former bound again. |

In the slowest case a 1 MB chunk takes 35 s, and hedges came in pairs, because the second was sent before the first could arrive. Two attempts each
left six hedges in 600 s, and were undone: doubling the interval across streams, and waiting for the last hedge's delivery time. The fix is that of
`../storage/k144-hedges-saturate-slow-link.md`.
The effect is wasted capacity on a link of 30 kB/s. No data is lost.

**A comparison of displays.** At a load average of 150, a refill's count fell between the samples of all ten comparisons. A mismatch of messages now counts
toward that limit only if `status` has the same messages afterwards. One comparison must still match exactly, within the same timeout.
