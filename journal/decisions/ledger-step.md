# The ledger's step, and the cost of an image

**Result.** An idle ledger runs its timers twice a second, a step handles only what has changed, and a fresh image costs each relay one claim without a reply.
All figures are single runs on four cores of a shared machine whose load average was 60 to 175, with 22 nodes, three ledgers a site, files of 32 kB, a disk and
an empty pipeline. CPU times vary by 30% and more. A wake-up there runs with cold caches, several times slower than a loop, so counts say more than times.

## The problem

Real processes, for each single-file image. "Loaded" is 96 in flight, and includes the idle traffic.

| Item | Alone, before | Loaded, before | Loaded, after | Floor |
| --- | --- | --- | --- | --- |
| Inventory updates and acknowledgements | 222 | 44 | 7, all periodic | 1 |
| Share queries and replies | 31 | 45 | 10.5 | 8, and 1 for the second copy |
| Relay reports | 8 | 12 | 5.5 | 2 |
| `ImageResolved` | 24 | 23 | 8 | 8 |
| `FileRequest` | 1 | 5 | 1, for the second copy | 1 |
| Catalog reads | 202 | 332 | 20 | 12 |
| Catalog commits of ledgers | 53 | 7 | 2.8 | 3 at four images a step |
| Ledger ticks and steps | | 6.6 and 14 | 2.1 and 4.3 | |

Every step rebuilt the inventory, the reference knowledge and the overdue sets, and every tick visited each open image several times. A pushed image cost two
queries at each relay, one when its manifest came and one after its files. A pulled one cost a further query, a request and two look-ups.

## The design

- **Dirty inputs instead of dirty sets everywhere.** A ledger's knowledge is a function of reports and inventories, and that was worth keeping. `holdings` and
  `inventories` count their revisions, and the set algebra runs when one has changed. Per-image work follows the new manifests and batches.
- **The core decides when it is idle,** not the driver, so the simulator runs the same rule. It takes every tick for 1 s after news, and while a short timer may be
  running. Listing every timer was rejected: one omission would be a stall, whereas now it is a delay of 0.5 s. An inventory's expiry still wakes the ledger, because eviction relies on it.
- **Periodic work uses multiples of the period,** which needs no shared state, and lets the transport put all heartbeats to a peer in one frame.
- **A claim is a share query without a reply.** The first plan was a new message with a list of manifests. A field needs no capability for release 0.6.0, which
  simply replies, and the tests that withhold share queries still withhold claims. The transport bundles them anyway.
- **A returned credit pushes the next withheld image.** Requests without a share query were built too, and remain for the images that a ledger opens out of the relay's order.
- **Windows grow beyond 64 only by prompt batches.** A fixed window of 256 at the relay made another instrument's image late in the simulator, because the slow ledger
  had to handle the reports of 128 images that it had not opened.
- **Steps are spaced by a thirtieth of the images' latency.** The CPU time of a step was rejected as the signal, because it does not show who else needs the cores.
- **No partitioning.** At about 45 images a second, the three ledgers of `base` used half a core together.

## Each change's gain

| Added in this row | Images a second | Ledger core-ms an image | Idle ledger threads, ms a second |
| --- | --- | --- | --- |
| Nothing | 7.1 | 273 | 474 |
| Event-driven step, claims, cached look-ups, faster sets, inventories on the period | 12.9 | 143 | 108 |
| Bundled messages, segments and other changes elsewhere; second copies that keep up | 15.1 | 127 | |
| Paced steps, which took steps from 16 to 4.3 an image; with the camera's stream | 22.7 | 72 | |

The parts of the second row were not measured apart. The simulator's tests went from 24 to 12.5 CPU minutes with it. The last change, which routes votes past the custody
handlers and caches retirements, touches functions with about 7% of a ledger's profile. Its gain is below the noise of a run.

`image_cost.py burst` at af276986, with the changes to the commit too: 32.5 images a second, 0.85 of that in the burst and 1.53 in the drain. Two runs a few commits earlier had 0.33 and 0.38
in the burst, and 1.00 and 1.19 in the drain. The drain exceeds 1 because its larger windows make larger steps, so 96 images in flight understate the capacity. In the burst, the summit and the cameras
take their share of the same cores for five times the images, and each manifest costs all twelve ledgers at once. Ledgers then took 36 core-ms an image, against a budget of about 12.

At 3bfa352d, a run had 27.1 a second, 0.54 in the burst and 1.28 in the drain, with 51 core-ms in the ledgers. With steps spaced by a twelfth of the latency, the next had 23.8, 0.78 and 1.75, with 44.
Both are within the noise, so the thirtieth stays. **The burst misses its target of 0.9, and the capacity that of 180 a second.**

With images of 189 files, the grace of 1 s ended while files were still arriving, and each site then queried and requested them. Arrivals of the image or of an earlier one now prolong it,
for up to a sixth of the deadline. The simulator shows that no request remains. The gain in CPU time is not measured.

## A backlog of 3.2 million images

`scale.py small`, one ledger a site, a RAM disk, images of two files. Rows beyond the oldest 12,000 have no files.

| Measure | Empty | Backlog |
| --- | --- | --- |
| Peak memory of a ledger, MiB | 74 | 92 |
| Catch-up at `archive`, images a second | | 48, with saturated cores |
| Restart of the ledgers of `summit`, `base`, `main`, s | 5.1, 3.8, 1.7 | 6.1, 3.6, 2.0, during the catch-up |
| Restart of two relays and a gateway, s | 2.0, 3.7, 2.7 | 7.5, 7.8, 6.1 |
| Median latency of a 60 MB image with the ocean cut, s | 2.0 | 3.4 |

**The latency misses its target of 10%.** With the backlog, relays used 9 to 39% of a core instead of 2 to 8%. We did not trace that. The candidates are scrubbing, second copies, and the search of `main` and `archive`
for images that neither has. All have a bounded rate, and here all share four cores with the pipeline.

The table predates the last changes to the commit and to the pauses of bulk. The first run had 10.5 s. After each restart, the summit's vote log read 8,192 decided IDs in every tick until it had seen all, which took 80% of the ledger. It now reads 256.
That run also failed for a reason of its own: gateways tried to index the batches without files, and quarantined them. The script now writes their index.

## Verification

Small objects count as 1/32 of a large one, so 128 are read at a time. 3,016 images took 13.5 s at four sites on four cores, which is 223 a second, against 49 with 150 images before.
The cores were saturated, and the start of the command and of the query processes is included. It has not been measured with a core for each node. Each reply still carries a whole
report. Omitting it would save about a tenth of the ledger's time, but rebalancing and the verification of restored claims depend on that report.
