# Which rate control rules the measurements support

`Channel` reached into the pacer's state throughout, and nothing could turn the layer above BBR off. It is now
`RateController`, which sizes windows and pools, and `BbrRateController`, which adds pacing and restarts. The setting
`rate_control` chooses. `benchmarks/ablation.py` disables one rule at a time in a copy of the package.

## The ablation

An otherwise idle 32-core machine, packet-level links, 150 ms, 1% loss, MTU 1500, two relays a site, no disk. Sixteen
variants ran side by side on two cores each, once.

**That was too few cores, which was our mistake.** Four of the six workloads (an image beside bulk, flaps, 5% loss, and a
step from 10 to 500 Mb/s) saturated them: two unchanged copies differed by up to 45%, and reached 280 to 300 Mb/s of 500
at 5% loss, where the same code with more cores carries 850 of 1,000. Those four show only that the whole layer helps
(207 Mb/s without it at 5% loss). The other two workloads are below. The image's figure is the mean of seven after the
first, and differences under 0.1 s are noise. The alert's is the mean of ten, with noise of 0.05 s.

| Variant | 30 MB at 500 Mb/s, s | Overflow | 400 kB alert on a saturated 10 Mb/s link, s | Overflow | Decision |
| --- | --- | --- | --- | --- | --- |
| Unchanged, twice | 1.00, 1.01 | 1.7%, 1.1% | 0.76, 0.75 | 16%, 17% | |
| Rate control off | 1.27 | 4.3% | 1.25 | 32% | On by default |
| No pacing | 0.92 | 22% | 0.85 | 49% | Kept |
| No pacing of fresh chunks | 0.87 | 25% | 0.73 | 16% | Kept: 0.13 s would cost a quarter of the packets on a shared link |
| No restart when an image starts | 0.96 | 2.2% | 0.72 | 16% | **Dropped.** Images are over 8 s apart, so the periodic restart does the same. |
| No restart at the first underused sample | 0.96 | 2.3% | 0.76 | 17% | **Dropped.** It also gained nothing in transport-ramp.md. |
| No periodic restart | 1.01 | 2.5% | 0.80 | 17% | Kept in place of the restart at an image's start |
| No empty frames behind the tail | 1.07 | 1.7% | 0.76 | 15% | Kept; six of seven images were slower than the unchanged mean |
| No enlarged receive buffer | 1.02 | 2.9% | 0.83 | 21% | Kept |
| No tail duplicates | 1.03 | 2.4% | 0.75 | 17% | Kept for a stream that stalls, which neither workload has |
| No restart after lasting underuse | 0.91 | 2.8% | 0.74 | 17% | Undecided |
| No rise of a stale limit | 0.94 | 2.3% | 0.76 | 17% | Undecided |
| No state for loss without a queue | 1.00 | 1.5% | 0.73 | 18% | Undecided |
| No state for a short queue | 1.00 | 1.3% | 0.77 | 17% | Undecided |
| No room for slow start | 0.96 | 4.0% | 0.71 | 16% | Undecided |

The undecided rules act in the four workloads that were spoiled. In the step to 500 Mb/s, the variants without the first
two had the lowest means (187 and 164 Mb/s, against 218 and 238), so they stay until a run with four cores a variant.

## 10 Gb/s with one relay

`transport.py burst --rate-mbps 10000 --mtu 9000 --relays 1 --image-mb 6048`, 16 idle cores, no disk, three images. The
target of 8.5 Gb/s is 5.7 s, and the roofline 5.2 s.

| Variant | Seconds | Median Gb/s |
| --- | --- | --- |
| Window of at most 256 MiB | 10.0, 9.5, 9.1 | 5.1 |
| **Window of up to four round trips at the delivered rate** | 7.4, 7.2, 6.9 | 6.7 |
| The same, with 64 streams open in advance | 10.0, 7.9, 9.0 | 5.3 |
| The same, with 128 | 9.7, 8.7, 8.6 | 5.6 |

The link holds 187 MB in flight, and loss delays an acknowledgement by two round trips, so 256 MiB could not fill it. We
expected more open streams to shorten the ramp, and they made it worse. We did not find out why.

The whole product is far below this: `goodput.py polaris:relays=1,connected=1` gave 2.2 Gb/s on the idle machine, with all
three sites on one RAM disk. In a trace on a loaded machine the link never overflowed, the window was mostly not full, and
the forwarding relay's 50 ms tick took up to 170 ms, so the limit there is the host and not the rate rules. The slow first
touch of a RAM disk's pages is a guess that we did not test. **The target is missed.**

## The ablation, repeated

Two idle 8-core machines, four cores a variant, two variants at a time, each machine with its own unchanged copy. One run each, on the same links as above. Images are medians in
seconds. Goodput is the median in Mb/s on a 500 Mb/s link; for the step from 10 Mb/s, it is the mean of the first 6 s. A first attempt on a 32-core machine gave no figures, because one variant's
text no longer matched the source. The program now checks all variants first.

| Variant | 60 MB, idle 1 Gb/s | 30 MB beside bulk | Flaps, 5 s up | 5% loss | 9% loss | Step to 500 | 120 MB without a probe, first | 30 MB after a step | Decision |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged, twice | 0.84, 0.90 | 0.96, 0.93 | 302, 285 | 460, 459 | 424, 435 | 265, 276 | 3.12, 2.93 | 0.93, 0.94 | |
| No restart after lasting underuse | 0.79 | 0.92 | 326 | 463 | **249** | **186** | 2.83 | 0.93 | Kept |
| No state for loss without a queue | 0.82 | 0.95 | 278 | 461 | **41** | 223 | 2.91 | 0.92 | Kept |
| No enlarged receive buffer | 0.88 | 0.93 | 296 | 452 | **216** | 256 | 2.97 | 0.92 | Kept |
| No state for a short queue | 0.82 | 0.94 | 299 | 459 | 433 | 260 | 2.87 | 0.89 | **Dropped** |
| No rise of a stale limit | 0.85 | 0.98 | 290 | 459 | 434 | 229 | 2.89 | 0.98 | See below |
| No room for slow start | 0.85 | 0.94 | 302 | 458 | 433 | 264 | 2.91 | 0.96 | See below |

Only 9% loss separates the first three rules from the noise. We had expected 5% to be enough.

The last two rules were made for other conditions, so we ran those too. Both stay.

| Rule | Workload | With | Without |
| --- | --- | --- | --- |
| Rise of a stale limit | The first image after a step from 50 to 500 Mb/s beside bulk, with two and four relays in turn, s | 2.02, 2.74, 1.93, 2.68 | 2.07, 3.17, 2.24, 3.64 |
| | MB of bulk in those runs | 511, 214, 494, 228 | 486, 265, 472, 264 |
| Room for slow start | 1 GB on an unprobed 3 Gb/s link, one relay, s | 4.60, 3.93, 4.75 | 5.31, 4.21, 4.93 |
| | 750 MB after a probe, four relays, s | 2.72, 3.05, 3.23 | 2.75, 3.32, 2.98 |

A 60 MB image crosses the idle link in 0.73 to 1.04 s, with a median of 0.84. Its roofline is 0.73 s, or 0.88 s if one packet is lost twice, as about four are.

## A limit that rose on a full link

In a trace of `catch-up`, the rule for stale limits raised a channel's limit from 75 to 300 MB/s while the link was full, and a deep overflow followed every 4 s. It now stops at 1.4 times
the recent rate while there is a queue. The transport alone carried the same bytes before and after (2,095 and 2,099 MB in 19 s), and its slowest 2 s went from 845 to 914 Mb/s. One run each.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

The capacity of a link is measured whenever traffic saturates it for three seconds, and the
figure stays through idle periods. A link that nothing has saturated counts as fast. When a long link connects, the
partners send up to `link_probe_mb` of padding below every other class, and a quarter as much towards the summit. The
probe lasts at most 4 s, or 30 s while the link is unmeasured. It measures a slow link, and opens the TCP windows of a
fast one before the first image.

| Limit | Rule | 10 Mb/s, 150 ms | 1 Gb/s, 150 ms |
| --- | --- | --- | --- |
| Streams in use on the link | One for each 64 KiB in a round trip, 4 to 32; then one for each MiB. Each short channel has at least 8. | 4 | 32 |
| Chunk | 0.1 s of one stream, or up to 0.4 s on a channel of 800 Mb/s or more; 64 KiB to 4 MiB | 64 KiB | 320 KiB |
| Unacknowledged bytes | Four round trips, plus 0.15 s, plus twice the queueing delay | 1 MB | 100 MB |

Rates come from TCP's count of delivered bytes, sampled every round trip and remembered across sessions. Until a fast
long link's queue overflows, each channel uses 32 streams. While it is also unmeasured, its window is up to 16 times
the table's and its bulk chunks are larger, so that only TCP's slow start limits it. That factor grows with the rate,
and is 3 at 10 Mb/s. A channel reads at most 48 MiB ahead. It has at most 256 MiB unacknowledged, or what it delivers in four
round trips if that is more.

Streams use BBR within the kernel's configured buffer limits. They request a 4 MiB send buffer, which Linux doubles,
where `net.core.wmem_max` allows more than stock autotuning does.

On long links, *rate control* (`transport/rate_control.py`) corrects BBR as in the table below. Set `rate_control = false`
under `[cluster]` to leave the rate to TCP alone, for example to rule it out as the cause of a slow link.

| Event | Response |
| --- | --- |
| The link's queue overflows | Bulk chunks are paced at 1.05 times the recent rate (1.2 without queueing delay), and fresh chunks at 1.3 times the highest unless the link is slow. TCP never paces urgent messages, and an overflow never lowers the limit below 4 Mb/s. |
| A round trip delivers nothing | The link was cut. The pacing limit does not fall for the next twelve round trips, while TCP recovers. |
| The link is underused while chunks wait | The pacing limit doubles in three round trips, and blocked streams return to BBR's start-up phase. |
| Chunks have waited in twelve round trips since the last overflow | The pacing limit rises by a quarter in each further one, unless a backlog fills the link and the limit is already 1.4 times the recent rate. |
| The round trip falls to 15 ms or less | The channel drops its pacing limits. |
| A stream gets a chunk 8 s or more after its last start-up | The stream returns to start-up, so each image begins at the full rate, and BBR does not pause to probe the round trip. |

## Goodput after the pacing changes

All at 0d7d944, with 150 ms, 1% loss and packet-level links.

| Workload | Machine | Mb/s of each run |
| --- | --- | --- |
| `catch-up`, 1 Gb/s, which had given 837 once at fa2358b | Ten cores of a shared machine, load 23 to 33; a disk in the first run, then a RAM disk | 965, 952, 978 |
| 6 GB at 10 Gb/s, MTU 9000, four relays: overall (sustained) | 32 cores that ran nothing else, RAM disk | 4,832 (6,527), 5,982 (8,363), 6,386 (9,339) |
| The same | Ten cores of a shared machine, load 55 to 72, RAM disk | 3,069 (3,355), 3,931 (5,336) |

**The median at 10 Gb/s misses the target of 8,500.** In the three runs, the virtual processors waited 28, 47 and 0.5 s for their host, and the first
run was the first to touch the RAM disk's pages. The undisturbed run is close to the 9,450 of 96adb7a. The alternating runs of 96adb7a reached their timeout
of 80 s without a figure, in a virtual environment that they shared with the newer commit, so there is no direct comparison.
