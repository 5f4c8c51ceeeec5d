# K931, K790: a starved relay slows a burst (open)

**Found** while trying to reproduce K790, in which images that every site held waited two more minutes after a burst.

**Trigger.** One of the two relays of `base` has 0.12 cores. Cameras offer 100 single-file images a second for 60 s, with an empty pipeline. `main` is killed for 15 s, and then the primary link fails.

**Symptom.** Fresh images keep their credits for 10 to 18 s while the ledger is mostly idle. One image had its files at both processing sites after 43 s, had no receipt, and was processed after 114 s, which resembles K790.
All images commit. **The throughput is half that of release 0.7.0.** Each figure is one run on six cores of a busy machine.

| Code | Batches a second in the burst |
| --- | --- |
| Release 0.7.0 | 58, 67 |
| It, with the budgets of K64 and the credits of K785 | 70 |
| The same, with the wait of new images and the changes to `publication/` of 944a80cc | 45 |
| 2201f8b6 and 5f065858 | 33, 29 |
| 5f065858 without measured timeouts and without the 8 s limit on repeated requests | 28 |
| 5f065858 without second copies | 29 |

**Cause, for the most part.** The load's plug-in finds nothing, and since K810 the relay registers both images after every plug-in. The guesses above all looked at the ledger.
With the plug-in marked `measures_relation`, as `benchmarks/empty_pipeline.py` is, two runs gave 69 and 67. Beside them, the unmarked plug-in gave 40, and release 0.7.0 gave 82.
The remaining sixth is within the spread of 0.7.0's own runs, 58 to 82, and was not traced. The cost stands for real plug-ins on small frames until that measurement is cheaper.

**K790 itself** did not recur in release 0.7.0, whose slowest image took 53 s here, and 86 s on saturated cores. Two waits that fit its latencies are gone: credits that expired only after 60 s, and a repeat of a
request for results after 0.072 s for each open image, which is now at most 8 s.
