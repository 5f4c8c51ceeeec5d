# K940: streams with a history stalled on a saturated gateway

**Found by** a review of the tests: the fixture of `tests/search/test_brute_force.py` raised the query process's priority, which production never did.

**Cause.** The query process has nice 19, which is 1.5% of a busy core. It computes the histories for which streams wait, and the index that those need.

**Fix.** The first request for a history replaces the query process with one of the node's priority, until the gateway restarts. While a worker reports delays,
searches beyond their token's budget pause for four fifths of the time. The fixture no longer changes the priority.

| Rejected option | Why |
| --- | --- |
| Raise the priority of the running process | It needs root, or a limit that only a service manager sets. |
| A thread of normal priority | It would wait for the interpreter lock of a starved thread. |
| A second process for fresh histories | The index would still starve. At 22 batches a second it lacks 2,000 after 90 s, and histories then fail. |

**Cost.** Searches that run at that one restart get status 503 or are cut off, and the first history waits for the start. Afterwards searches can take one process's share of a busy host.
Without any history stream, searches still wait for an idle core.

**Test.** `test_histories_are_computed_at_the_priority_of_the_streams`.
