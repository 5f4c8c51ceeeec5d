# The processor time of an image, by process and stage

**Result.** Five cores carry about 60 single-file images a second, and the target of 180 is missed. No class of work that we could remove has over 5% of the time, and no change here gained capacity.

## The bound

`benchmarks/image_cost.py capacity` leaves 0.15 to 0.22 of five cores idle, so processor time is the bound. On 32 cores the same 96 images in flight give 106 a second, and a backlog drains at 1.9 times that.
Latency would therefore be the next bound: 180 a second with 96 in flight needs 0.53 s from readout to the subscriber, and 32 cores take 0.9 s.

A signal after each 4 ms of a process's CPU time recorded the running thread's stack. This is one run of 25 s at 47 images a second, on a shared machine with a RAM disk. The sampler crashed three nodes during the run, which restarted.

| Part | Core-ms an image | Largest items |
| --- | --- | --- |
| Ledgers' threads | 22.8 | New manifests 4.8, publication messages 3.2, commits of the stores 2.7, votes 1.7, waiting cameras 1.0 |
| Ledgers' event loops | 8.9 | Receiving 4.6, sending 1.6 |
| Relays' event loops | 18.4 | Receiving 4.8, bundles 3.4, the scheduler 2.4, ticks 1.7 |
| Relays' stores | 5.5 | Claims 2.1, writes 2.0 |
| Gateways | 5.9 | The search index 2.2 |
| Workers of an empty pipeline, at two sites | 4.6 | Decoding 1.1, opening 1.1, the footprint 0.6 |
| Cameras | 3.5 | |
| Sum, against a budget of 27.8 | 70 | |

The three ledgers of `archive` take 4.6 ms together, the two passive ones of `main` 4.0, and the archive's relays with the second copies 4.9. Without all of them, the rate would rise by a quarter. Garbage collection has about 2%.
An image of 189 files takes 1.9 s by the same method: ledgers 0.47, workers 0.38, and most of the rest in the relays.

## Experiments

Equal runs on the shared machine differed by 40%. Each setting therefore alternated with the default every 5 s in one running cluster, and the total CPU time was divided by that of the workers, whose work is constant.

| Setting | Change of the CPU time | Verdict |
| --- | --- | --- |
| `SCHED_BATCH`, and a switch interval of 5 ms | -3% | Within the noise |
| Streams are read at most every 15 ms | -4% | Not kept. It would delay each large frame while workers saturate a host. |
| Spare copies every 100 ms instead of 25 ms on a saturated host | -6%, -5%, and 0% in the longest run | Built in 55a9142e, and removed. The idle machine showed no gain, and a lost packet costs 75 ms more. |
| All three, and acknowledgements after 40 ms | -11% | One run |
| Longer pauses for file messages, ticks, padding and steps | -2% to +14% | The machine was too busy to tell. |

Kept, with gains that only the profile predicts: the search index opens the batch index once for each file that it writes instead of for each batch (at most 0.6 ms), and `verify` reads a small file with three system calls and one digest.

## On the idle machine

Alternating runs with 32 cores, a disk, network namespaces, fsync and TLS. The later commit also has the other changes of that day.

| Measure | c8e09593 | 21e16d79 | Target |
| --- | --- | --- | --- |
| Single-file images a second, five cores | 59.6, 63.5, 66.2 | 54.1, 62.8, 55.9 | 180 |
| Images of 189 files a second | 1.86, 2.05, 2.10 | 1.84, 1.86, 1.97 | 5 |
| Cores of 30 idle nodes | 0.68, 0.71, 0.70 | 0.70, 0.68, 0.71 | 0.5 |
| `verify` of 5,600 images, a second | 530 (one run) | 506, 537, 564 | 1,000 |

**The later commit is slower in every pair of the first two rows,** by 1 to 15%. We did not find which change causes that, and did not measure again after the removal above.
One site alone verified 1,600 to 2,000 images a second on five shared cores. The command's start, the listings before it, and the other sites on the same disk make up the difference, in shares that we did not measure.

Single runs at 21e16d79. The first two and the backlog ran at the same time, on separate cores.

| Cores | Capacity, images a second | Share of it at five times that load | In the drain |
| --- | --- | --- | --- |
| 2, with the proxy network | 18.9 | 0.57 | 1.20 |
| 5 | 49.1 | 1.06 | 1.54 |
| 32 | 105.5 | 1.67 | 1.91 |

With a backlog of 3.2 million images on 24 cores and a RAM disk, the archive caught up at 103 images a second, a ledger took at most 88 MiB, `status` 0.8 s, and a 60 MB image 1.27 s with the ocean cut.
The timeout came during the restarts, before the check of the copies, and the empty system was not measured. With 20,000 images on five shared cores, ledgers restarted in 1.8 to 2.5 s, a gateway in 4.2 s, and relays in 4.2 and 12.4 s.

## Reports of summit relays without a file

On 60 machines, relay reports took about 55% of the summit ledger's time, because all eight relays sent their whole report for each image. A receipt needs only the claims of the relays that have files,
so the others now report with their next tick, at most 0.1 s later. In the simulator, with four relays and ticks of 0.5 s, 40 images cause 65 reports instead of 172. The gain on real machines is not measured.
