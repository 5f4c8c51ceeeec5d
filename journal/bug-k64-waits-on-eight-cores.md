# K64: Images wait with 30 nodes on 8 cores (open)

**Found by.** The audit.

**Symptom.** At commit afd3b95, images waited 62 to 185 s with a path up (`backlog-overload.md`).

**Cause.** Unknown. K13, K57, K58 and K65 each made fresh images wait behind late work, and may explain it.

**Fix.** None of its own. The run has not been repeated since those fixes, because it needs eight idle cores.

**Test.** No test in the suite shows it. `taskset -c 0-7 benchmarks/promise_audit.py DIRECTORY --ledgers-per-site 3` did.
