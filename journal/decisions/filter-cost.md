# A costly subscriber delays only itself

One valid filter of 345 characters silenced a gateway. The compiler copied the left operand of `IN` for each item, so six nested
lists of ten cost a million copies. `alertId IN` with 500 values made 500 Python passes over the alerts. Underneath both, any
work for one subscriber ran to completion on the event loop of a stream worker.

## The language

sqlglot is a lenient transpiler. It accepted `IN (1,,2)` and `log10(2, y)` and bound `IS` tighter than `=`, and each repair would
have been another check before or after it. A grammar library would have been strict too, but the language has eight precedence
levels, and precedence climbing emits postfix order directly. The compiler is then a loop without recursion, each operand
is compiled once, and the constants of a list become one set.

| CPU time in ms, 10,000 alerts, two runs | 0.3.0 | Now |
| --- | --- | --- |
| Compile four nested lists of ten | 392, 317 | 1.3, 1.5 |
| Evaluate `alertId IN` with 500 values, after the first use of the batch | 497, 493 | 0.14, 0.19 |
| Evaluate 1,000 ordinary filters | 108, 97 | 119, 89 |

A seeded test compares 4,500 filters without added parentheses with SQLite. The earlier property test had missed the `IS` fault
because its templates put parentheses around the operand.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

A costly subscriber delays only itself. A stream worker, which is one of the gateway's processes, encodes a batch once for all equal subscriptions,
and shares the result with the others. An encoding that exceeds 1 ms, or up to 10 ms for many alerts, continues in slices of 5 ms, each charged to a token. Fresh batches for tokens within
their budget go first. Replays, single batches, cutouts and tokens beyond their budget share the remaining time, and pause for up to 1 s while a large fresh batch is delivered.
Image listings and searches run in a separate query process. The lookup for `start=TIME` runs one at a time
for each token, and waits whenever the token is beyond its budget. The metric
`polaris_over_budget_slices_total` counts the deferred slices. Give each client its own token, because a budget is shared by
all who use one.

## The scheduler

Linear is not cheap: 150 `LIKE` predicates on 40,000 alert IDs still cost over a second.

| Option | Problem |
| --- | --- |
| Refuse filters above an estimated cost | The cost depends on the batch, and many cheap requests add up too. |
| Threads | The costly parts hold the GIL, and threads have no priorities by token. |
| A process pool for filters | Each process needs its own copy of every batch, and the queue still needs a policy. |
| A hard CPU cap for each token | A replay would be slow on an idle gateway. |
| Generators that run in 5 ms slices, with a budget that sets priority | Chosen. |

Streams with the same filter share one computation, and each advances it in its own token's slices, so a token beyond its budget
cannot hold up a popular filter by starting it. Catalog queries run in the main process, beside replication, so there the budget
is a hard cap.

Two first guesses were wrong.

- Within a token, a job got one slice and then joined a first-in, first-out queue. When both clients used the cluster's token,
  an ordinary job that needed a second slice waited for all costly ones: 18 s, and then more than 20 s. A multilevel feedback
  queue gave 0.51 to 0.60 s. At most 64 jobs of a token are unfinished, which bounds memory.
- Accounts were ordered by the used share of their budget. By argument, not measurement, a token with thousands of allowed streams
  would then leave a default token only its 0.1 cores. Accounts now take turns.

`benchmarks/costly_subscribers.py` gives the seconds from commit to an ordinary subscriber, as the range over four batches of
40,000 alerts, with one worker on loopback. The 32-core machine had a load average of 20 to 45. Each version ran once for this
table, at different times, so differences below a factor of two mean little.

| The other token | 0.3.0 | Now |
| --- | --- | --- |
| Is idle | 0.06 to 0.08 | 0.08 to 0.12 |
| Sends the nested filter | over 20 | 0.09 to 0.25 |
| Has 20 streams with a list of 500 | 0.05 to 11.7 | 0.24 to 0.28 |
| Has 20 streams with 150 patterns | 1.6 to 12.0 | 0.14 to 0.20 |
| Has 20 distinct gzip streams | 0.85 to 3.3 | 0.15 to 0.18 |
| Replays on 20 streams | 0.70 to 1.3 | 0.11 to 0.26 |
| Fetches single batches on 40 connections | 0.38 to 2.4 | 0.12 to 0.18 |

The scheduler and the three added floats together cost ordinary traffic about 15%. `benchmarks/fanout.py` with 1,000 subscribers
and two workers used 0.54 and 0.53 CPU-seconds an image for the standard mix, against 0.46 and 0.47. With distinct filters it used
0.66, 0.63 and 0.58, against 0.53, 0.56 and 0.52, and the median latencies were 0.47, 0.31 and 0.29 s against 0.24, 0.25 and
0.27 s. We did not measure the two causes separately.
