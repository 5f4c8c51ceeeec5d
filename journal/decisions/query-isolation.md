# Keeping queries away from commits and live batches

`GET /v1/images` ran on the gateway's store thread, and then on a ledger's commit thread behind an unbounded queue. With a cluster on two
cores, ten listings of 10,000 images delayed every alert by 15 s, and thirty made the watchdog end both ledgers.

## Options

| Option | Verdict |
| --- | --- |
| A thread with a read-only connection | Not built. A listing is mostly Python objects, so it would hold the interpreter lock that the commit thread needs. |
| Short slices on the commit thread | Kept only for what needs the ledger's memory: at most 64 objects in one step, and 8 of those with several manifests. All the work would run at the ledger's priority. |
| A child process at the lowest priority | Chosen, for ledgers and gateways. |

The ledger gives its child immutable sequence sets, and the child does the work for each row. A health check reads 48 images, so a small
cluster never starts the ledger's child, and `polaris status` does not depend on it. The child speaks HTTP on loopback, because the
existing RPC channel has neither flow control nor cancellation, and would pass every result through the gateway's main process.

A database that opens on a full disk takes an exclusive lock, which would have kept the child out until the next restart. It now
reconnects after its first successful commit. The lookup for `start=TIME` stayed on the gateway's store thread, in pages and within the
token's budget, because it must see batches that a full disk has left in memory.

## Each step's gain

The figure is what 100 listings at each of two gateways add to the median alert latency (`benchmarks/listings.py`).

| Step | Machine | Cost |
| --- | --- | --- |
| Child processes with `nice 19` | Two cores of a loaded machine, `tiny` | 0.49, 0.59 s |
| Also a session of their own, whose autogroup has nice 19, and fewer garbage collections | The same | 0.07 s |
| The same | Two cores of an idle machine, `tiny` | 0.06 s |
| The same | 32 idle cores, 60 MB | 0.32 s |
| The same | 8 cores, 60 MB | 0.10, 0.49 s |
| Also `SCHED_IDLE` | 8 cores, 60 MB, alternating with the row above | 0.28, 0.03 s |

The wrong guess was that a nice value is enough. Linux schedules each session as one group, every node of a local cluster is a session,
and so a query process yielded only to its own node. The benchmark's listers got the same priority in that step, so part of the gain is theirs.

With 60 MB frames the target of 0.1 s is missed. The subtraction then uses every core, and the cost of 16% is about the share of 32 cores
that four query processes and the lister occupy. The likely cause is that the scheduler does not treat their cores as free, or that they
share physical cores with workers. `SCHED_IDLE` addresses the first, but its two runs are within the noise of that machine, and it cuts the
share of a busy host without autogroups from 1.5% to 0.3%. It is not in the product. Untried: sending a gateway only the summaries that its own
index lacks.

Commit fa7e96a pauses a ledger's long listings while a fresh image is in progress. At 0d7d944, `listings.py --profile standin --rounds 2
--cadence-s 1` on 10 cores of a loaded machine gave medians of 2.12 s without listings and 2.42 s with them (one run, six images each). That cost
of 0.30 s is inside the earlier range, so this run shows no gain from the pause, and the target is still missed.
