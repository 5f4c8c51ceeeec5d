# Recovery after a site's restart, and under overload

The slowest images of the [first whole night](whole-night.md) followed the restart of `base`, and ingest stayed slow for
80 s after a restart of the summit ledger. Local runs below had all nodes on 7 cores, a RAM disk and emulated links with
MTU 9000. Sites compete for the processor there, so a catch-up also slows alerts, and only the comparisons mean much.

## A backlog made relays slower

Three costs grew with the backlog, so a relay that fell behind stayed behind. We offered 189 files of 40 kB every 0.6 s to
one relay a site, which is more than the cores can process. One run each:

| Version | Images at base after 70 s | Then |
| --- | --- | --- |
| 724a9bb | 46 | 3 more in 120 s; the relay reached 1,002 MiB |
| Look-ups of repeated requests merged, tasks issued by deadline, ingest fix below | 62 | 2 more in 20 s; 62% of the relay's profile was decoding messages |
| Requests for results, and the camera's polls, repeat less often with the backlog | 89 | 13 every 10 s, as fast as the summit. Processing still fell behind. |

We thought that this was all. A longer run then collapsed after a base relay's restart, and committed 7 batches in four
minutes. The profile blamed `ObjectKey.__post_init__`, which was misleading: `gc.callbacks` showed that garbage collection,
triggered by decoding, took up to 57% of a relay's time. Nodes now freeze their imported objects, raise the first threshold from
700 to 50,000, and collect every 30 s. After a 35 s outage of base, with an image every 1.15 s:

| Collection | Time in it, of one relay's total | Images at base, 60 s after the restart |
| --- | --- | --- |
| Default | 11.0 of 24.0 s | 24 of 78 |
| On a timer | 0.3 of 17.0 s | All; it caught up in about 30 s |

## The first relay to return took every file

The log of the night showed a reference file arriving at base in mid-recovery. The relays had reconnected 0.5 s apart, and
the summit sends each waiting file to the best relay that is up. That relay lacked the references of other relays'
detectors, and fetched them as bulk. Our first guess, that the workers ran later images first, was wrong: their queue was
already in deadline order.

A push now waits for its own relay for 2 s after a site's first relay connects (1 s was too short on separate machines).
The cost is up to 2 s after a flap, for the files of a relay that is really dead. A missing reference travels as `FRESH`, and
workers start before the store opens. Slowest image, with four base relays killed for 10 s, in alternating runs:

| Frames | 724a9bb | After |
| --- | --- | --- |
| 60 MB (5cabf82) | 18.1, 17.5, 18.1 s | 19.2, 16.5, 16.3 s |
| 8 MB (9b6da4e) | 17.7, 15.1 s | 13.2 s |
| 8 MB (5cabf82, whose pipeline is slower on frames with few stars) | 17.1 s | 15.6, 18.9 s |

Every old run that we traced fetched references, and no new one did. The gain in time is within the noise, because four
relays import their pipelines at once on the same busy cores. On an idle core that takes 1.0 to 1.3 s, mostly in astropy,
numba and scipy. Importing without garbage collection gained nothing beyond the noise, and was not kept.

## Where the 12 s after the restart of base went

In the night on 30 machines (cac9483), base was killed for 10 s. Its logs show, in seconds after the restart:

| Time | Event |
| --- | --- |
| 2.6 to 3.6 | The relays finish their imports. The hosts read from disk meanwhile, probably the libraries. |
| 3.7 to 5.1 | The stores are open and the relays connected. The ledger, with 820 images, connects 0.2 s after its imports. |
| 3.9, 4.1 | The first file and the waiting manifests arrive, so reconnection and custody queries cost little. |
| 10.0 | The last file of the oldest image is stored. Files of 14 later images were stored before it. |
| 12.1 | Its batch commits. The next 16 follow in order within 2.7 s. |

We traced every chunk and run locally, with four relays at the summit and at base, 60 MB images and all nodes on 13 shared
cores. Three causes are fixed. Each was also measured alone:

| Cause | Change | Measurement | Before, s | After, s |
| --- | --- | --- | --- | --- |
| The workers and the store started after the relay's own imports. | They start first. | One relay on idle cores, until a worker is ready | 2.27, 2.34, 2.16, 2.28, 2.17 | 2.07, 1.86, 1.90, 1.60, 1.52 |
| Chunks of the oldest image waited up to 3 s in the store's FIFO write queue. | Fresh writes are ordered by readout. | Ten interleaved shares of 47 files of 320 kB, until the oldest is durable | 0.78, 0.77, 0.74 | 0.12, 0.11, 0.11 |
| A run's path look-ups queued behind the reads that forward the backlog. | Look-ups go first. | One look-up behind 470 reads | 0.16, 0.13, 0.14 | 0.002, 0.002, 0.001 |

The whole recovery, in alternating runs. Each row adds one change:

| Version | Oldest image committed, s after the restart | Tenth image |
| --- | --- | --- |
| 588393d | 6.3, 4.8, 5.6 | 9.8, 8.4, 8.8 |
| Write order, including that of the next section | 6.8, 6.0, 6.0 | 9.7, 8.8, 8.6 |
| Child processes first | 6.0, 4.9, 5.7 | 8.9, 7.9, 8.5 |
| Look-ups first | 5.2, 5.5, 5.3 | 8.2, 8.2, 7.7 |

The tenth image gains about 1 s. The oldest image's gain is within the noise, and the write order alone gains nothing here:
on shared cores the workers are ready only after 3.2 to 4.1 s, and then compete with every other site. The lower bound is
about 2.3 s: start-up and one image. These costs remain:

- The fork server takes over 1 s to import astropy and numba and to load the compiled loops.
- Until base reconnects to `main`, it processes images whose batches `main` had committed just before the failure.

Later chunks also overtook the first ones of a new session by up to 2 s. [transport-pools.md](transport-pools.md) has that fix.

## The image in flight at the kill

In two nights, the image that was crossing base at the kill was processed 5 s after its successors. Its files were complete at
base after 15.5 s, but at `main` only after 20.4 s. A push is not durable, so the files that base had stored and not yet
forwarded must be requested. A local trace of every store call confirmed that they arrive last, and without a push. They need
three store queries in sequence: `main`'s survey, base's look-up and `main`'s custody query. In the night, one survey at base took
2.3 s during the recovery, against 0.05 s otherwise.

| Cause | Change | Measurement | Before | After |
| --- | --- | --- | --- | --- |
| Queries ran in order of arrival, behind those of a dozen later images. | Queries of fresh images are ordered by readout (d8179c0). | One store on 3 cores, writing 8 shares; 15 images with three rounds of three look-ups each. Time of the oldest, s | 0.82, 0.89, 0.74 | 0.37, 0.40, 0.36 |
| | | The newest, s | 1.07, 1.15, 0.91 | 1.09, 1.20, 1.01 |
| Retries rotated through the neighbors, so every second one went to the archive. One base relay connected about when the first request left. | Each retry for a fresh image also goes to the first choice (04714a3). | In the simulator, requests that reach base | Every second one | All |

We did not make pushes durable, which would add a record and a deletion for every file. Resuming a push from the sender's
custody query would miss the files that base had already acknowledged.

In the next night (91f13d1) that image committed after 14.6 s instead of 21.0, and before its successors. The night does not
separate these changes from the transport's. About 1.5 to 2 s of the gain is not the product's: the hosts now had bytecode for
every module, and logged "node starting" after 0.8 s instead of 2 to 3. Base published the batch, after which the files for
`main` are bulk, so the night says nothing about the retries.

## A backlog delayed fresh images at a slow relay

While `main` drained its backlog in the same night, fresh images were complete there only after about 7 s, so base published
them. The traces seemed to show the archive holding them after 1.2 s. That was misleading: without a receipt, `last_file` is
only the latest file so far.

One relay's host lost 10 to 21% of its processor time to other virtual machines. Its urgent and bulk writes had separate threads,
but those share one interpreter lock, and backpressure stops bulk only at 96 MiB of unfinished chunks. That is 7.7 s of a relay's
fresh files, which matches the plateau. The logs do not show the queue, so this cause is inferred.

No bulk write now starts while an urgent write is queued. One store on 4 cores, with bulk offered up to that limit for 3 s, and
fresh shares of 47 files of 320 kB:

| A share every | Host | Slowest share before, s | After, s | Files a second, all classes, before | After |
| --- | --- | --- | --- | --- | --- |
| 0.1 s | Busy | 3.00 | 0.80 | 346 | 394 |
| 0.1 s | Idle | 0.83, 1.08 | 0.14, 0.13 | 718, 558 | 557, 646 |
| 0.3 s | Busy | 0.24 | 0.20 | 487 | 352 |
| 0.3 s | Idle | 0.18 | 0.12 | 636 | 723 |

## Overlapping images slowed the camera

Each image had its own upload threads, and each upload that lasted 0.5 s had its own health check. Cancelling a check
closed its connection. In the overloaded run the camera had 580 threads, and the summit relay spent half of its profile in
TLS handshakes. Images now share the upload slots and one health check per relay. Six 60 MB images at once, four relays:

| | First image held, s | Last image held, s |
| --- | --- | --- |
| Before, idle cores | 2.36, 2.13, 2.25 | 2.47, 2.37, 2.74 |
| After | 1.41, 1.13, 1.55 | 2.36, 1.93, 2.49 |
| Before, busy cores | 7.40, 10.13, 3.77 | 7.48, 10.22, 3.93 |
| After | 1.25, 1.46, 1.16 | 2.80, 3.41, 2.82 |

On separate machines (cac9483) ingest still took 40 s to recover. Queued images took 0.6 s each while no new one was being
read, and about 1.1 s otherwise, with 38,000 context switches a second. Each system call of the thread that reads headers
hands over the interpreter lock. A header now takes one `open` and one `read`. For ten overlapping images, that cut the
context switches from 15,100 to 12,000 an image, and the slowest from 2.40, 2.45 and 2.41 s to 1.84, 2.28 and 1.66 s. One camera
process remains limited by that lock.

## The archive's backlog

Bulk paused while any fresh chunk on the link was unacknowledged, which at a short cadence is always. No alert waits for a
file from `main` to the archive, so there fresh chunks now go first without pausing bulk. After a 15 s outage of the archive,
one run each:

| Link | Before | After |
| --- | --- | --- |
| 150 ms, 1% loss | Caught up in about 20 s | About 16 s |
| 300 ms, 3% loss | Stayed 12 images behind | Caught up in about 12 s |

From `base` to `main` alerts do wait for those files, so bulk pauses while they are transmitted
([transport-recovery.md](transport-recovery.md)).
