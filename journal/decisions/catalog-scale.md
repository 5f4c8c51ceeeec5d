# Ten years of catalog, a long backlog, and images with many files

## Problem

Custody was designed for 3.65 million images and a 4,000-image backlog, and had run only with a few dozen.
`benchmarks/scale.py` writes that state into the stores of all 14 nodes and starts them. At commit `b4ee398`, with 1,000
summit epochs and the backlog draining on the 10 Mb/s backup, ledgers used 45 to 62% of a core, gateways 16% and relays
up to 67%. The backup carried 3.8 Mb/s against the direction of the data.

Every run used `standin` links on `netns` (MTU 1500), two relays per site and a RAM disk, on a shared 32-core machine.
The load average is given with each figure. Each variant ran once, so only large differences mean anything.

## Epochs cost, rows do not

The profile showed no SQLite time. Set operations over 1,000 epochs took two thirds of a ledger's samples, so the
following rows use 5,000 images in 1,000 epochs (load 13 to 20). Each adds to the one above it.

| Change | Ledger CPU, idle | Observing | Gateway, idle | Reverse traffic on the backup, observing |
| --- | --- | --- | --- | --- |
| None | 42% | 52 to 57% | 16% | 2.2 Mb/s |
| Set operations skip equal epochs | 17% | 24 to 29% | 7% | 2.2 Mb/s |
| Incremental inventories and batch advertisements; no set arithmetic for absent relays when there are none | 13% | 18 to 22% | 6% | 1.0 Mb/s |
| For comparison, an empty catalog (load 104) | 5% | 7 to 10% | 4% | 1.0 Mb/s |

"Idle" includes the scrubber at ten small objects a second. The difference of two nearly equal sets fell from 460 to
95 µs, of equal sets from 465 to 41 µs, an intersection with a small set from 540 to 3 µs, and decoding from 570 to 180 µs.

Not built:

- Sets as sorted bytes, compared with `memcmp`. It would change the cursor, disk and wire formats for a few percent of
  a core.
- Incremental relay reports. They stay inside a site and decode in 0.4 ms, and whole sets keep the rule that withdraws
  receipts simple.

The store process pickled both sets again for each of its 36 channels after a change, at 1.8 ms each. It now encodes
them once (0.07 ms), and the relay decodes them once. Only those operations were timed.

## Why archive lagged behind main

It was real. With a 60-image backlog, archive had less than a quarter when main had finished, and then drained at the
full rate. Times are seconds from cluster readiness, which varies by a few seconds, so compare within a row.

| Change (cumulative) | Load | Main done | Archive at 25% | Archive done | Lag |
| --- | --- | --- | --- | --- | --- |
| None | 70 | 46 | 61 | 81 | 35 |
| Absent files are found by listing directories | 63 | 42 | 51 | 68 | 26 |
| Late answers to custody queries count | 70 | 39 | 53 | 70 | 31 |
| Bulk reads have their own threads | 90 | 43 | 54 | 75 | 32 |
| Order fixed, with the store process and other data path work (`eedfde8`) | 40 | 35 | 37 | 49 | 15 |
| Four bulk chunks read ahead per stream | 36 | 24 | 5 | 32 | 8 |

My first three guesses were wrong about the lag. Look-ups of absent files were 45% of the samples of main's relays,
query timeouts could discard answers, and reads did queue behind writes, so the changes stay. Listing the files on disk
every 4 s, and logging the channel's state, found the two causes:

1. **Order.** After an outage, manifests arrive before batches. Main requested the newer images as unprocessed, and the
   sender kept that urgency. Main therefore received images 32 to 58 first, while archive's window waited for 0 to 31.
   An image now counts as processed as soon as a peer advertises its batch.
2. **Read-ahead.** While main received, one iteration of its event loop took about 0.1 s, and a channel allowed one
   loading chunk per stream: 16 chunks of 128 KiB, with 5 MB of an 80 MB window in use.

Read-ahead without the first fix left a lag of 29 s (load 91).

The lag is reduced, not removed. With 200 images at load 70, main finished in 145 s and archive in 177 s, and archive
ran at about half of main's rate until main had finished. The busiest relay used a full core.

## Alert latency

An empty system and one with 3.65 million images and a 4,000-image backlog ran side by side on the backup link, with
ten images each. The load was 33 to 110.

| Pair | Median, empty | Median, full | Maximum, empty | Maximum, full |
| --- | --- | --- | --- | --- |
| 1 | 3.17 s | 2.00 s | 5.40 s | 4.31 s |
| 2 | 1.11 s | 1.86 s | 3.22 s | 4.74 s |
| 3 | 2.09 s | 2.20 s | 4.27 s | 6.21 s |
| 4 | 1.75 s | 1.77 s | 3.59 s | 3.58 s |

In the first three pairs the images were not simultaneous, and the figures follow the machine's load. In the fourth
the clusters started together and their latencies rose and fell together. The full system was 0.12 s (6%) slower on
average.

An idle 32-core machine settled it (19e07f8, alternating, an image every 2.5 s):

| | Empty | Full |
| --- | --- | --- |
| Median latency of three runs | 0.837, 0.803, 0.775 s | 0.872, 0.781, 0.843 s: 5% more |
| Restart of a ledger, a gateway, a relay | 1.0 to 1.5, 1.4 to 1.6, 2.2 to 2.7 s | 1.5 to 2.4, 1.2 to 1.7, 2.1 to 3.1 s |

A relay's restart does not depend on its catalog.

With a 200-image backlog and 5,000 subscribers at both sites, the slowest image of each run took:

| Backlog | Machine | Seconds |
| --- | --- | --- |
| On the backup, ten images | 11 cores of a busy machine | 2.03 |
| Draining on the primary, four images (2d9c76a) | 32 cores on a contended host | 3.91, 3.09, 3.41 |
| Draining on the primary, five or six images | 11 cores of a busy machine | 4.79, 3.90, 8.23 |

The drain takes a core or more at the busiest relays. In the traced run main missed the threshold, and base published at
2.6 to 2.8 s. The 8.23 s run (d72e9de) was not traced.

## Many files

With links up, time was already linear: 16 s for 5,000 files and 69 s for 20,000 (load 54 and 83), because pushes keep
up with ingest. After a summit outage the pull path collapsed. Surveys, file requests and declarations of all 20,000
files repeated every second or two, relays were silent for longer than the link timeout, and each reconnection started
the requests again. When I stopped the run after 170 s, one of main's relays held 242 of its 10,000 files (load 100).

Every such interval is now at least 1 ms per file, a backlog request is not repeated while its files arrive, and a
stored manifest is compared as bytes. Replication after an outage then took 10.7 s for 5,000 files and 35.9 s for
20,000 (load 30 to 36). These changes were not timed apart from each other or from the store process.

## Changes without a figure of their own

- Requests and queries for backlog files travel as `BULK`, once. As `CONTROL` they went in four copies ahead of alerts.
  Together with the incremental updates, reverse traffic with the 4,000-image backlog fell from 3.8 to 1.2 Mb/s.
- The scrubber paced itself by verified bytes, so it surveyed ten absent images a second. It is now also limited to 100
  files a second. Together with the directory listings, the busiest relay fell from 67 to 22% of a core.
- The manifest cache, the relay's row cache and the audit for deleted files are bounded by files, not only by objects.
- `polaris status` extrapolates the bytes of a backlog above 5,000 objects.
- An upload that took longer than `seal_timeout_s` found its submission closed and was repeated. The summit now
  remembers it for the next declaration.

`get_active_pipeline` was a suspect and did not appear in the profiles.

## Not measured

- A backlog of 4,000 images that have no batch yet, as after 96 hours without the summit's link.
- Rebuilding a lost catalog of this size from manifest and batch files.
- A catalog on a disk with a cold cache, or with real manifests of 189 files in every row.
