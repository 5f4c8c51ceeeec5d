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

## A second review, after release 0.6.0

The redesigns after 0.6.0 weakened tests again. A review found these by seeding bugs and by running old assertions on the new code.

| Weakness | Evidence | Repair |
| --- | --- | --- |
| Five watcher rules that guard deletion had no test. | All 46 watcher tests passed with the five bugs seeded at once. | `watcher/test_completion.py`: 11 of its 13 tests fail with them. |
| The audit excused P4 after the loss of any summit ledger, until the product reported its recovery. | One loss of three removed the path for good. | `audit/commit_waits.py` counts the ledgers that the faults leave synchronized. |
| The liveness check read its excuse from the product's token. | A token without siblings excused its own image. | The camera records the siblings that were in contact. An attestation follows each wait, which added a check to 6 of 198 commit schedules. |
| The power-cut test submitted its image only after every ledger had started. | Three of six cases passed with the old timing. | It submits at both times. The other three must name `polaris attest`. |
| The generated camera never checked that a sidecar joins its image. | Both default seeds with keyed paths had kills. | Four fixed nights, and three seeded bugs that the oracle must detect. |
| Subtraction tests had floors far below their results. | 20, 37 and 40 of 40 fields against 27, 40 and 40. | Floors of 26, 40 and 40, and a check of the position. |

None of the stricter tests exposed a product fault. Small changes of a bright star were up to at least 1.15 pixels off, so the new position check allows 2.

Not repaired: the audit attests whenever `status` suggests it, so it misses a needless wait that an attestation ends. One restarted ledger may
give that hint while its siblings commit, so a check of the hints needs runs of the real audit first.
