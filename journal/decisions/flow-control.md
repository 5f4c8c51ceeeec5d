# Flow control

**Result.** Throughput no longer collapses, and no run published a complete image as partial. The target, 90% of the capacity both in a burst and while
its backlog drains, was met in two of eight configurations. Every figure is one run on a shared machine whose load average reached 145, with
all 30 (or 22) nodes and three clients on the same 5 or 2 cores, files of 32 kB, TCP proxies as links, a disk, and a pipeline that does nothing. The measured
capacity of one configuration varied between 0.35 and 0.80 a second, so differences below about 30% mean nothing.

## The problem

After five times the capacity for a minute, release 0.6.0 published nothing: 0.00 of 0.56 images a second, with three partial batches. Every fresh image
was open at once, and repeated its requests by timer. The relays spent their share of the cores on files for images that were far from their turn, so the
workers fell from 0.84 to 0.11 cores. An image lost its priority at its deadline, when it was nearly done.

## The design

`docs/protocol.md` states the rules. These are the reasons.

- **The ledger's window is the credit, and a request for files grants it.** The pull path already existed, so a summit relay only has to stop pushing. No new
  message is needed, and nodes of 0.6.0 work beside new ones. The relay keeps a withheld file's forwarding, so a fresh request makes it a push again.
- **Saving waits for batches only while a site is overloaded and is publishing.** A credit that always waited for the batch would stop saving when a pipeline or
  a voter is broken.
- **Fresh and late images have separate windows,** so no rule has to balance them. Links and workers use one start-time fair queue. Virtual-clock tags in the
  old heaps were rejected, because they punish an instrument for capacity that it used while nobody else needed it.
- **Timeouts include the ledgers' lag.** We expected fixed windows to be enough. The simulator, once it had CPU costs, collapsed with them just as before: 64 open
  images put 15 s of events in the queue of a slow ledger, and every reply then looked lost. Real runs had not shown this, because the summit was slower still.

## Each change's gain

Real processes, three ledgers a site, five cores. The capacity is that of a closed loop with 3 or 32 images in flight. A burst of 30 s has five times that
rate, and the next 30 to 45 s a fifth of it. Cells are the share of the capacity in the burst, and then in the drain.

| Added in this row | 189 files | 1 file |
| --- | --- | --- |
| Nothing | 0.25, 0.14 | 0.66, 0.50 |
| Push credits, fixed windows, repeats on evidence | 0.67, 0.70 | 0.52, 0.24 |
| Lag; clients that are notified and upload 12 images at a time | 0.60, 0.89 | 0.63, 0.58 |
| The sites share fresh backlogs; longer steps; a client reads few headers ahead | 0.82, 1.04 | 0.94, 0.98, and later 0.45, 0.60 |

With one file, the first two rows were limited by the summit: 700 objects were declared and waiting, and 3 to 5 a second were uploaded. The three changes of
the last row were not measured apart. The postponement of full garbage collections has no measurement of its own.

The simulator separates the others. Images have eight files, and the ledger of `base` is the bottleneck. Cells are batches a second.

| Left out | Capacity | Burst, 15 s | The next three periods of 15 s |
| --- | --- | --- | --- |
| Nothing | 1.6 | 1.06 | 1.5, 2.9, 2.0 |
| The ledger's windows | 1.6 | 0.26 | 0.7, 4.4, 2.5 |
| Their adaptation to the lag | 1.6 | 0.33 | 2.3, 2.5, 3.4 |
| The lag in timeouts | 1.1 | 0.60 | 0.7, 1.2, 1.5 |
| Push credits | 1.6 | 0.93 | 2.1, 2.7, 2.8 |
| Fetching at the rate of batches | 1.6 | 0.93 | 1.1, 3.0, 1.9 |
| Both uses of the lag, before they existed | 1.1 | 0.53 | 0, 0, 0.3 |
| Everything (4434a9d with the CPU costs) | 1.1 | 0.53 | 0, 0, 0.4 |

Push credits gain nothing there, because the simulated relays are not the bottleneck. They are for the workers of real ones.

## The target

| Files | Ledgers a site | Cores | Capacity a second | Burst | Drain |
| --- | --- | --- | --- | --- | --- |
| 189 | 1 | 5 | 1.00 | 1.05 | 1.37 |
| 189 | 3 | 5 | 0.80 | 0.82 | 1.04 |
| 1 | 1 | 5 | 24.5 | 0.87 | 0.80 |
| 1 | 3 | 5 | 9.17 | 0.94 | 0.98 |
| The same, with the final code | | | 10.7 | 0.45 | 0.60 |
| 189 | 1 | 2 | 0.25 | 0.67 | 1.72 |
| 189 | 3 | 2 | 0.13 | 0.24 | 1.16 |
| 1 | 1 | 2 | 5.07 | 1.08 | 1.42 |
| 1 | 3 | 2 | 1.73 | 1.18 | 0.68 |
| The same, with the final code | | | 0.70 | 0.87 | 1.21 |

The other rows had a smallest window of four images, and some a prototype of the client's limit. Those of 189 files on two cores count fewer than ten batches
in the burst. A ratio exceeds 1 because each image of a backlog is processed at one site. The longer run that had shown the collapse now publishes 0.68 a second in its
burst, 0.56 and then 1.00, at a capacity of 0.68.

Two things stand in the way. While the summit takes five times the load, it and the clients use 0.7 of about 1.7 cores that idle nodes leave. And **an image
that is pulled seems to cost more than one that is pushed.** In the better run of single files, the clients uploaded little faster than the cluster published, and most
images were probably pushed. In the worse one `base` received manifests at 8.4 a second, and files at 4 to 8. A pull adds a share query, a request and look-ups at each
site, and two round trips to an image's time in a small window. A returned credit now pushes the next image (`ledger-step.md`).

## Where the time goes

One burst of 28 images of 189 files in 15 s, with three ledgers a site on five cores. That is the size of this run, and far below the target's load.

It took 45 s. The limit is about 15.5 s, which is the last readout: writing and syncing each file at four sites takes 0.44 ms of CPU time, or 2 s of five cores in all.

| Seconds from the first readout until | Half of the images | 90% | The last |
| --- | --- | --- | --- |
| Sealed at the summit | 13.1 | 25.9 | 27.3 |
| Held at `base` | 27.9 | 38.3 | 40.9 |
| Held at `archive` | 28.9 | 38.8 | 41.6 |
| Processed at one site | 32.5 | 42.6 | 44.7 |
| Committed | 32.8 | 43.0 | 45.2 |
| At the subscriber | 32.9 | 43.0 | 45.2 |

An image's median latency was 24 s, and its longest 30 s. Up to the 90%, the cores spent 81% of their time in user code, 16% in system calls for sockets and files, 1.5% in
network interrupts, 0.2% waiting for the disk and 0.7% idle. Relays used 2.1 cores, ledgers 1.5, workers 0.6, and gateways and clients 0.3. The last images were the last that
were read out, and waited for the others, so there is no tail. The machines were busy, and each needs less to do: most of the ledgers' time does not depend on the load.

## Other runs

The audit's phases `burst` and `burst-with-faults` passed every check once on five cores, with 76 images and one ledger a site. The scenario `burst` on five cores delivered
and archived all 240 images correctly, and **failed P4**: 28 were late, by up to 9 s. It has not run on more cores, and neither has the audit on eight.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

Within a class, instruments share each link and each relay's workers by `weight`, and each has its own `deadline_s`. Among those that are within their shares,
the smallest `deadline_s` ÷ `weight` goes first. While an image of over 16 MiB is on a channel, images of up to 4 MiB of other instruments pass its queued chunks, with at most a third of the bytes. Their pipeline runs pass its runs too. Late images get a fifth of a queue once fresh ones have displaced them for their own deadline. An image whose runs have started keeps its class, and its queued runs are dropped when
it gets a batch. `main` and `base` start with different halves of the late images, and of fresh ones that find three others waiting, so that they share a backlog.

A relay starts no `BULK` chunk for 0.25 s after each fresh chunk that it receives, until 3 s after the image's readout,
so that a backlog does not take the processor time that the image needs. A steady stream of images does not pause it.

Deadlines use an age that accumulates on monotonic clocks. It starts from the camera's clock: each declaration
compares that clock with the summit ledger's monotonic clock, and ledgers and gateways pass the newest comparison on in
their advertisements. A comparison applies to one instrument. A ledger uses its own wall clock for an image of which it has neither an age nor such a comparison. A batch's age is stored with
the host's boot ID. A gateway that has no age for a batch flags it late.

### Flow control

The summit takes files while it has space. Every later stage has a bounded amount of work in flight, and the rest waits on the summit's disks.

| Stage | Credits | Without one |
| --- | --- | --- |
| A summit relay's pushes | 64 to 256 images without a batch, and its share of 1,024 files | The image waits for a returned credit, or until a site requests it. |
| A ledger's fresh images, and separately its late ones | 8 to 256 images, and 1,024 files | The image is queued, and the ledger requests no result for it. |
| A proposer's ballots that wait for replies | 4 to 256: one more for each prompt phase, one less for each timeout, and at most 8 while the ledgers lag. A sibling has 4. | The ballot is queued. A long queue counts as overload. |
| A relay's pipeline runs | One for each worker, and 32 more | The run is queued. |
| Share queries for other transfers | Eight for each urgency, and fewer while a batch is overdue | The query is queued. |

A window exceeds 64 images only while they get their batches within a tenth of their deadline.
An instrument with less than an eighth of a full window of fresh images may exceed it, up to twice its size, so another's burst does not stop it. An image
returns its credit with its batch, or after 60 s without progress. A queued image that has used two thirds of its deadline lets younger ones pass.

A ledger is *overloaded* while its events wait for over 0.5 s, which halves its windows every second. A relay is overloaded while it waits for a
processor for over 15% of the time, or its timers are over 15 ms late. An overloaded site whose window is full, or that has eight overdue images:

- fetches images no faster than they get batches, unless there has been no batch for 10 s, so "saved" is delayed too;
- starts one query every 2 s for each class of files that no alert needs, except the second copies of new images;
- scrubs 40 times more slowly, and its overloaded relays send files that no alert needs for only 0.3 s in every 4 s.

A share query or a request for results is repeated when the relays have fallen silent or have answered a later one, and a request for results
also after 16 s. A request for files is repeated no sooner than 3 ms for each file before it, and not while its files arrive. Every timeout, also of the
commit, grows by twice the time for which the events of the ledger and of the slowest voter wait. A ledger requests only the first eight objects of a
class from a neighbor that is still obtaining them itself.

A ledger works in *steps*: all queued events, one commit, then the messages. With more than four fresh images, steps are 20 ms apart, and up to 150 ms
if the host is short of processors or no image waits for that ledger. An idle ledger runs its timers twice a second. After a burst of changes its inventory travels only with those heartbeats, except that
`base` sends new receipts to the summit within 0.05 s.

## The time to drain

The first estimate took the slope over the last 30 s. That window includes the end of the burst, so in the simulator it said "not falling" for
the first 27 s of a drain of 52 s, and then 45 s where 22 remained. Its test had passed only because it sampled just as the burst left the window,
and an unrelated change to eviction moved that instant. The slope now starts at the window's peak.
