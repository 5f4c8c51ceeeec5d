# Where the alert latency goes

## Healthy links

`polaris scenario run link-faults --json` at 56d72dd on an idle 32-core machine, ext4, 5,000 subscribers. Typical seconds
from readout:

| Stage | Measured | Roofline | Why |
| --- | --- | --- | --- |
| Declared | 0.15 | 0.01 | 189 headers are read and the token is synced |
| Last file at the summit | 0.82 | 0.25 | 189 synced files |
| Last file at base | 1.12 | 0.50 | 60 MB at 955 Mb/s |
| Last file at main | 1.52 | 0.73 to 0.88 | One-way delay, and one or two retransmissions of the tail |
| Committed | 1.75 | +0.15 | One ocean round trip; the prepare is hidden behind processing |
| Last subscriber | 2.05 | +0.03 | TLS for 240 MB |

The file store was the largest gap, which led to journal/decisions/store-process.md.

## Faults

Healthy latency was never the limit of the headline. Three things were.

**Subscriber failover.** At real size an ocean cut gave 9.0 s at the first subscriber and 16.9 s at the last. Half of
the subscribers had to leave main, each probed another gateway every 0.25 s, and each probe was a TLS handshake of
4.6 ms at a gateway that was already busy with the others.

| Option | Verdict |
| --- | --- |
| Force the X25519 key exchange (0.8 ms) | Not done: it overrides the host's cryptographic policy, and excludes post-quantum groups. |
| Stream from two sites at once | Not built: twice the egress for every image, to help a few. |
| One idle connection to the other site, and 1 s between probes | Chosen. It costs a second descriptor per subscriber and a status request every 25 s. |

With it, in `link-faults`, the last subscriber is 0.3 to 1.7 s behind the first after an ocean cut. The standby
connection is opened 2 to 10 s after connecting, so a failure before then still pays for handshakes.

**Waiting for main.** At real size base often held a finished batch for up to 2.7 s, until its 10 s threshold passed,
and published it anyway. The rule "the image needs more than the threshold to cross" ignored the time already spent. It
is now "sent now, the image would arrive after the threshold". Base does not know how much main has, so this is
pessimistic by one crossing: 0.6 s with 60 MB frames, where main still published every healthy image of three runs.
Always publishing from base would gain 0.6 s more (1.5 s against 2.1 s), but main is meant to publish by default.

**The batch on the backup.** See journal/decisions/transport-messages.md.

## From 5.6 s to 3 s

That left 2 s to notice a silent cut, and 1 to 3.8 s for the batch to cross a slow link. I had suspected the subscribers'
moves on the detour. The trace showed that main's ledger itself had the batch only after 6.3 s.

`link-faults` on 11 cores of a busy machine, seconds to the last subscriber. One run each, cumulative.

| Change | Primary cut at 0.5 s, 1.2 s | Backup only | Ocean cut at 0.5 s | Detour: cut, next image | Slowest image |
| --- | --- | --- | --- | --- | --- |
| None (724a9bb) | 3.76, 4.19 | 2.11, 2.31 | 3.72 | 6.38, 3.72 | 6.38 |
| [Stalled links](transport-failure-detection.md#stalls) | 2.23, 2.76 | 2.45, 2.53 | 3.69 | 2.19, 3.06 | 3.69 |
| [An empty slow link](transport-messages.md#an-empty-link-for-the-batch); remote stalls reach the ledger | 2.08, 2.65 | 1.80, 1.86 | 2.67 | 2.25, 2.11 | 4.04 |
| No wait for main after an outage (d72e9de) | 1.99, 2.68 | 1.71, 1.80 | 2.60 | 2.33, 2.10 | 3.84 |

In the last two rows the slowest image is the one read out as the ocean returns. Four sites then reconnect on the same
11 cores, and another run gave 4.49 s. On an idle 32-core machine the third row (d4e5641) gave 2.97, 3.03 and 2.84 s.

**After an outage** main's streams are still connecting, and base held its batch until the threshold. With the ocean
restored 0.5 s before each of six readouts, the median was 3.42 s. Failing over if main had been unreachable since the
image's first result caught only three of the six. Including the 2 s before caught all: 2.20 s.

**Other timings.** 28 cuts of one, two or all three ocean links, at a random 0 to 1.8 s after readout, down or silent,
one-way or two-way, with 5,000 subscribers on 11 cores: 1.80 to 3.82 s, and every check passed. The worst time for a cut is
just before main would have committed.

**What limits it now.** A cut at 1.2 s costs 0.65 s to notice, 0.5 s on the backup and 0.3 s of fan-out. After an ocean
cut, 2,500 subscribers need 1.0 to 1.7 s to move. Merging the gateway's RPC writes and collecting garbage less often took
that from 1.06 to 1.10 s down to 0.91 to 1.06 s (three pairs), and was not kept. Twice the heartbeat rate would gain 0.3 s, but
every peer of the previous release would look stalled.

## Release 0.4 against 0.3.0

`benchmarks/headline.py` ran on an otherwise idle 32-core virtual machine, alternating dfd21cb (0.3.0) and e6eac9c, without a warm-up. Each
commit used its own testbed. The rows are in the order of the runs, and give seconds to the last subscriber for images 0 to 16. `b` marks an
image that `base` published, and `main` published the others. Every check of `link-faults` passed.

| Commit | Images | p99 | Goodput, Mb/s | Core-seconds lost to the host |
| --- | --- | --- | --- | --- |
| dfd21cb | 2.54 1.74 1.63 1.80 2.03b 2.81b 1.78b 1.88b 1.74 2.98b 1.25b 1.75 1.72 1.44b 1.84 2.26b 2.02b | 2.98 | Not recorded | 4 |
| e6eac9c | 1.95 1.82 1.92 1.87 1.83b 2.47b 1.99b 2.11b 2.13 2.26b 1.47b 1.78b 2.56b 2.00b 2.21 3.36b 2.31b | 3.36 | 979 | 77 |
| dfd21cb | 1.95 2.00 1.87 2.08 2.53b 1.53 1.68b 1.69b 1.68 2.72b 1.30b 1.66 1.54 1.28b 1.65 2.19b 1.74b | 2.72 | Not recorded | 116 |
| e6eac9c | 2.09 1.99 1.97 1.80 1.95b 2.52b 1.87b 2.03b 1.88 2.20b 1.17b 1.45b 1.84 1.39b 1.98 1.92b 1.93b | 2.52 | 966 | 5 |
| dfd21cb | 1.74 1.71 1.73 1.68 2.08b 2.76b 1.74b 2.00b 1.71 2.70b 1.47b 1.94 1.83 1.50b 1.79 2.19b 2.01b | 2.76 | Not recorded | 35 |
| e6eac9c | 2.06 1.88 2.12 2.02 1.94b 2.53b 2.23b 1.94b 2.66 2.60b 1.54b 1.79b 2.51b 2.06b 2.41 2.21b 2.23b | 2.66 | 1,002 | 61 |

**The target of 2.3 s is missed.** The median p99 is 2.66 s against 2.76 s, which is within the spread. Cuts in the middle of an image cost less
(image 9: 2.20 to 2.60 s against 2.70 to 2.98 s), but the median image takes 2.00 s against 1.79 s. The [later changes for small
files](storage-path.md#frames-of-60-mb) address such a regression, and are not in e6eac9c. A goodput above the ceiling of 955 Mb/s is an
error of so short a measurement, and shows only that the link is full.

The wrapper that shortened the output read a field that 0.3.0 lacks, and failed after it had printed the latencies. That release's goodput,
stage times and `catch-up` checks were lost. The wrapper had been tried to the end only on the newer commit.

| Stages at e6eac9c, s | Last file at `summit` | At `base` | At `main` | First subscriber | Last subscriber |
| --- | --- | --- | --- | --- | --- |
| Image 2, healthy, three runs | 0.84 to 1.07 | 0.98 to 1.25 | 1.39 to 1.57 | 1.59 to 1.79 | 1.92 to 2.12 |
| Image 5, primary cut, second run | 0.85 | 0.99 | 1.27 | 1.67 | 2.52 |
| Image 9, ocean cut, third run | 0.92 | 0.98 | After the outage | 1.10 | 2.60 |
| Image 15, detour, first run | 2.08 | 2.29 | 4.42 | 2.42 | 3.36 |

Under a cut, 0.85 to 1.5 s pass between the first subscriber and the last, and the camera's upload takes 0.7 s or more of every image. The slowest
image of all was already late at the summit, in a run that lost 77 core-seconds to its host. We did not establish that this was the cause.

Two other runs were not part of the series. 705a11f gave a p99 of 2.68 s on an idle machine. A slightly earlier commit gave 21.9 s and 852 Mb/s on
a shared machine with a load average of 80, where every check passed too.

The changes for small files did not remove the regression. One run of `link-faults` at 84e0642 on an idle machine, which lost 2 core-seconds to its host, passed
every check with a p50 of 1.99 s and a p99 of 2.67 s: 2.39 1.95 2.09 1.82 1.86b 2.64b 1.96b 2.17b 1.97 2.30b 1.34b 1.74b 2.67b 1.58b 1.99 2.15b 2.12b.

With three hosts a site, one run at 705a11f repeated the three slowest [host faults](replicated-commit.md#measurements). A restarted host took 2.01 s at `base`
and 3.12 s at `main`. A paused host of `base` took 5.33 s: the site had its last file after 3.2 s and its result after 3.3 s, and then waited for
`main`, which committed after 5.1 s.

## Release 0.4.0 against fa2358b

The two commits alternated on an idle 32-core virtual machine without a warm-up, each in its own virtual environment. The rows are in the order
of the runs, `b` marks an image that `base` published, and every check passed.

| Commit | Scenario | Seconds to the last subscriber, by image | Core-seconds lost to the host |
| --- | --- | --- | --- |
| b6d7635 | `link-faults` | 2.41 1.98 1.99 1.87 1.90b 2.54b 1.88b 1.95b 1.88 2.23b 1.41b 1.58b 2.26 1.51b 1.84 2.17b 2.23b | 4 |
| fa2358b | `link-faults` | 1.96 1.75 1.79 1.87 2.05b 2.86b 1.69b 1.65b 2.05 1.70b 1.29b 2.11 1.75 2.29b 1.96 2.01b 2.24b | 1 |
| fa2358b | `slow-link` | 1.66 2.23b 1.54b 1.77b 1.52b 1.72b 3.37b 2.13b 2.31b | Under 3 |
| b6d7635 | `link-faults` | 1.80 1.77 1.81 1.78 1.74b 2.60b 1.66b 1.70b 1.94 2.17b 1.18b 1.46b 1.82 1.39b 1.94 2.18b 2.17b | 77 |
| fa2358b | `link-faults` | 2.87 3.03 2.48 3.14 2.53b 3.01b 2.64b 1.91b 2.74 2.18b 1.71b 2.90b 2.90b 2.47b 2.73 2.27b 2.12b | 621 |
| fa2358b | `lossy-link` | 1.86 2.56b 2.41b 2.63b 2.41b 1.82 2.50b 2.11b 1.97b | About 55 |
| b6d7635 | `link-faults` | 2.07 1.88 2.04 2.17 2.06b 2.59b 2.02b 2.08b 2.27 2.43b 1.43b 1.91b 2.51b 1.89b 2.00 2.08b 2.15b | 112 |
| fa2358b | `link-faults` | 2.11 2.00 1.85 1.91 2.05b 2.94b 1.83b 1.90b 2.16 1.70b 1.36b 2.19 2.86b 3.03 2.08 2.08b 1.94b | 105 |

In the first and third pairs, which lost similar CPU time, image 9 (the first ocean cut) gained 0.5 and 0.7 s. Image 5 (the primary is cut 1.2 s after
readout) lost 0.3 and 0.4 s. Images 11 and 13, the first after each ocean outage, lost 0.3 to 1.1 s. One run of `catch-up` at fa2358b gave 837 Mb/s
with under 3 core-seconds lost; 0.4.0 did not run it in this series. The causes of these regressions have not been established.

## Forwarding during the write, and an empty backup

Three changes were measured together, so the gain of each is not known:

- A small fresh file is forwarded and processed from memory while it is written, and a pipeline run needs no path look-up.
- `base` does not wait for files that are on a stalled link.
- A relay starts no chunk on a slow long link while an image arrives.

The first eight images of `link-faults` ran at a cadence of 6 s on an idle 32-core virtual machine, once at 0d7d944 and once with the changes. The runs
lost 61 and 17 core-seconds to the host, which favors the second. Every check passed. Seconds from readout:

| Stage | Before | After | Roofline |
| --- | --- | --- | --- |
| Healthy: last file at `summit` | 0.51 to 0.81 | 0.60 to 0.71 | 0.25 |
| Last result at `base` | 0.87 to 1.40 | 0.85 to 1.05 | 0.50 |
| Last file at `main` | 1.30 to 1.83 | 1.25 to 1.70 | 0.73 to 0.88 |
| First commit | 1.46 to 2.09 | 1.41 to 1.95 | +0.08 |
| Last subscriber | 3.36 2.25 1.97 2.06 | 2.34 2.15 2.45 1.89 | +0.10 |
| Primary cut at 0.5 s and 1.2 s | 2.21 2.16 | 1.88 2.11 | |
| Backup only: last result at `base` | 1.04 1.09 | 0.82 0.80 | 0.50 |
| Last subscriber | 2.16 2.22 | 1.75 1.85 | |

Images that `base` publishes gained 0.05 to 0.4 s. Healthy images gained nothing, and **both goals are missed**: 2.0 s for the slowest image and 1.3 s for the
healthy median. They are now the slowest images. The last file reaches `main` 0.44 to 0.77 s after `base`, and the last subscriber follows the first by 0.4 s.

An earlier pair is void, because its runs lost 5,450 and 2,200 core-seconds to the host. The first timed out. The second, with the changes, passed every check of the
whole scenario with a p99 of 6.3 s, and `base` published every image.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`headline.py` runs the `link-faults` [scenario](../../docs/scenarios.md): 17 images of 60 MB and 10,000 alerts, 7 s apart, to 5,000 subscribers.
It then runs `catch-up`, and times a backlog of 1.2 GB on the 1 Gb/s primary link from 5% to 95% of its bytes. On so short a transfer,
that goodput can read a few percent above the link's ceiling of 955 Mb/s.

The table gives the slowest image of each kind in each of three runs, in seconds. The two commits alternated on the idle machine without
a warm-up, each with `polaris scenario run link-faults --network netns`. Every check passed in every run.

| Links | Release 0.4.0 | fa2358b | Publishing site at fa2358b | Target |
| --- | --- | --- | --- | --- |
| Healthy (the first four images) | 2.41, 1.81, 2.17 | 1.96, 3.14, 2.11 | `main` | |
| Primary cut mid-image | 2.54, 2.60, 2.59 | 2.86, 3.01, 2.94 | `base` | |
| Backup only | 1.95, 1.70, 2.08 | 1.69, 2.64, 1.90 | `base` | |
| Ocean cut mid-image | 2.26, 2.17, 2.51 | 1.75, 2.90, 2.86 | `base` for five of six images | |
| Primary and backup cut, with a route through `archive` | 2.23, 2.18, 2.15 | 2.24, 2.27, 2.08 | `base` | |
| The other five images, during and after outages | 1.88, 1.94, 2.27 | 2.29, 2.90, 3.03 | `main` for nine of 15 images | |
| **p50 of the healthy images** | 1.99, 1.79, 2.06 | **1.83, 2.95, 1.96** | | 1.3, **missed** |
| p50 of all images | 1.95, 1.80, 2.07 | 1.96, 2.64, 2.05 | | |
| **p99 (the maximum)** | 2.54, 2.60, 2.59 | **2.86, 3.14, 3.03** | | 2.0, **missed** |
| Core-seconds that the machine lost to its host | 4, 77, 112 | 1, 621, 105 | | |

The p99 is 0.3 to 0.5 s **slower** than that of release 0.4.0 in every pair of runs, including the two pairs that lost similar CPU time to the host.
In those two pairs, the p50 of all images is unchanged.

The next figures are from **one run each** at fa2358b, on the same machine, and every check passed. The degraded-link scenarios send nine images to
three subscribers, one of which reaches only `main`.

| Scenario | Result | Target |
| --- | --- | --- |
| `slow-link`: the primary falls to 10 Mb/s | p50 1.77 s, maximum 3.37 s | 4 s |
| `lossy-link`: the primary drops 15%, then 40%, of its packets | p50 2.41 s, maximum 2.63 s | 4 s |
| `delayed-link`: the primary's round trip rises to 0.8 s, then 3 s | Not measured on the idle machine at this commit | 4 s |
| `catch-up`: goodput | 837 Mb/s; an earlier series at e6eac9c gave 979, 966 and 1,002 | 955, **missed** |

Each [scenario](../../docs/scenarios.md) sends nine 60 MB images while the primary link degrades without going down. One of its three subscribers
reaches only `main`. The target for the slowest image is 4 s. Each row is one run of `polaris scenario run NAME` on the idle machine, at 76ed1c9.

| Scenario | Change of the primary link | Median, s | Slowest image, s |
| --- | --- | --- | --- |
| `slow-link` | 1,000 to 10 Mb/s | 1.99 | 2.46 with the other routes up; 3.74 without them |
| `lossy-link` | 15%, then 40% loss | 2.33 | 2.53 |
| `delayed-link` | A round trip of 0.8 s, then 3 s | 1.96 | 2.21 |

## e0f184a against release 0.4.0 and the baseline

`docs/benchmarks.md` has the method. The suffix is the publishing site, `main` or `base`. [The last section](#the-442-s-image-a-preview-without-its-notice) explains the 4.42 s image.

| Run | Core-seconds lost to the host | Latency of each image, s |
| --- | --- | --- |
| b6d7635, run 1 | 2.6 | 2.52m 1.86m 1.81m 1.76m 1.98b 2.70b 1.99b 2.07b 1.89m 2.50b 1.33b 1.76b 1.99m 1.43b 1.97m 2.04b 2.04b |
| e0f184a, run 1 | 2.4 | 2.10m 1.83m 1.82m 1.86m 1.67b 2.04b 1.94b 1.78b 2.08m 1.69b 1.61b 1.95m 2.32m 1.48b 1.91m 4.42b 1.75b |
| b6d7635, run 2 | 1.6 | 1.88m 1.74m 1.78m 1.71m 1.87b 2.48b 1.77b 1.91b 1.75m 2.28b 1.36b 1.69b 1.90m 1.45b 1.95m 1.97b 1.99b |
| e0f184a, run 2 | 2.3 | 1.82m 1.75m 1.71m 1.75m 1.85b 1.76m 1.75b 1.51b 2.01m 1.50b 1.28b 2.05m 2.40m 2.03b 2.14m 2.06b 2.03b |
| b6d7635, run 3 | 4.1 | 2.08m 1.87m 1.91m 1.92m 1.91b 2.52b 1.96b 1.89b 2.02m 2.49b 1.26b 1.72b 2.34m 1.53b 1.92m 2.12b 2.14b |
| e0f184a, run 3 | 4.9 | 2.18m 1.86m 1.94m 1.93m 1.86b 2.07b 1.68b 1.67b 1.99m 1.41b 1.38b 2.30m 2.53b 2.14b 2.05m 1.95b 2.16b |

The next runs use the baseline's scenario. At e0f184a, the lost time includes the benchmarks that followed each run.

| Run | Core-seconds lost to the host | Latency of each image, s |
| --- | --- | --- |
| 1660c29, run 1 | 0.5 | 2.44m 4.87b 2.03m 4.41b 2.61b 2.49b 1.98m 2.76b 1.19b |
| e0f184a, run 1 | 26.6 | 1.79m 1.56b 1.96m 1.65b 1.65b 1.65b 1.80m 1.18b 0.93b |
| 1660c29, run 2 | 2.2 | 2.55m 4.52b 1.84m 4.49b 2.18b 2.17b 1.94m 2.49b 1.14b |
| e0f184a, run 2 | 31.1 | 1.73m 1.58b 1.65m 1.57b 1.76b 2.41b 1.55m 1.10b 0.95b |
| 1660c29, run 3 | 2.3 | 1.92m 4.64b 2.06m 4.95b 2.81b 2.39b 1.75m 2.67b 1.08b |
| e0f184a, run 3 | 7.3 | 1.57m 1.81b 1.73m 1.71b 2.02b 1.82b 1.51m 1.24b 0.98b |

## The 4.42 s image: a preview without its notice

**The machine was shared** for every run in this section: 12 of 32 cores, which other jobs used too, at load averages of 17 to 137. Links were packet-level with
MTU 1500, on ext4, with three ledgers and two relays a site. A patch outside the package logged each node's batch messages, fragments and link views. The original run left no
trace, so its cause is inferred from the same cut and the same latency.

With 60 MB frames, `base` needed 2 to 10 s for an image on those cores, so a fixed offset missed the commit. Cuts triggered by stages gave one slow image in 16. Frames of 20 MB with
the same 10,000 alerts restored the idle machine's timing, and gave 6 in 14. The preceding ocean outage and the 5,000 subscribers are not needed.

### Cause

`base` finishes between the cut and the stall, sends its preview, and commits when the links stall. The transport reroutes the preview through `archive`, and it arrives
0.6 to 0.9 s after the commit. `main` also needs the commit notice, which was sent once. In 12 traced slow images:

| Images | What happened to the notice |
| --- | --- |
| 9 | It arrived after 0.16 to 0.19 s, before the preview. `main` had no open commit for the image, because the cut had delayed the manifest too, and discarded it. |
| 3 | It was written to the cut links just before they stalled. Small messages are not acknowledged, so nothing rerouted it. |

`main` then held the bytes and could not publish them. It requested the batch within 0.4 s, but `base` ignores a request while a push is in transit. The retry waits
for the transfer timeout, about 4 s on that route. Usually `archive` was earlier: it fetched the overdue batch after about 2 s, and the gateway of `main` fetched it from there after 2.8 to 3.9 s.
Only subscribers who stay at `main` wait for this, and the scenario has one. On the backup link the gateway watches `base` instead of `archive`, which hides the fault.

A third fault appeared after those two were fixed, in one image of ten. A fragment that was ready but had no writable stream was not taken back from a stalled
channel, and left only when the channel went down, 1.5 s after the others.

| Option | Verdict |
| --- | --- |
| Keep a notice that precedes the manifest (7ba0ecf) | Chosen. It covers the first row without any delay. |
| Repeat the notice with each advertisement while the preview is in transit (aeda3e7) | Chosen. It covers any loss within 0.5 s of the route's return, and needs only the direction from `base` to `main`. |
| Take back ready fragments at a stall (b527398) | Chosen. |
| Answer the ignored request with the notice | Not built. It costs another round trip, and a lost request would again wait 4 s. |
| Answer it with the bytes | Not built. A second copy takes 0.35 s of a 10 Mb/s link, after every failover. |
| Acknowledge and reroute small messages | Not built. It changes every control message for the sake of one. |

*Wrong guesses:* that the preceding outage had left a low rate estimate, by which the batch was paced (it stayed at 8.2 to 9.6 Mb/s while the link was up and measured); that subscribers had returned
to `main` without a standby; and, after the first trace, that the notice was always lost. The first version of the test passed without the fix, because it
watched the gateway, which fetched from `base` over links that the test had not cut.

### Before and after

Each run cuts the primary and the backup for 4 s in ten images of 20 MB, at 0.3, 0.5, 0.2, 0.4, 0.7, 0.3, 0.5, 0.4, 0.6 and 0.9 s after readout, with three subscribers. The rows are in the
order of the runs, and every check passed. The three changes were not timed separately; each has a deterministic test that fails without it.

| Code | Seconds to the last subscriber | Over 3 s | Slowest from the commit to the gateway of `main`, s |
| --- | --- | --- | --- |
| f3c0589 | 4.13 1.80 4.15 1.61 1.45 4.29 4.55 4.45 1.94 1.65 | 5 | 3.44 |
| Both notice changes | 1.59 1.86 2.53 1.67 2.12 1.68 1.78 1.70 1.79 1.67 | 0 | 1.75, the third fault |
| f3c0589 | 5.82 1.80 1.69 4.26 1.96 4.27 4.03 4.35 1.90 1.66 | 5 | 4.85 |
| All three | 1.67 1.81 1.97 1.78 2.71 1.80 1.91 1.72 1.96 2.10 | 0 | 0.83 |
| f3c0589 | 3.73 1.74 5.52 4.44 1.92 4.46 1.66 4.66 1.96 2.27 | 5 | 4.70 |
| All three | 1.59 1.62 1.53 1.75 1.44 1.54 1.75 1.57 1.96 1.63 | 0 | 0.81 |
| All three | 1.49 1.75 1.50 1.78 1.93 1.51 1.87 1.63 1.79 1.70 | 0 | 0.84 |

The healthy first image of these runs took 1.43 to 1.84 s, and 2.38 s in the run with the 2.71 s image, during which the load average reached 78. One run of `link-faults` with all three changes
and 5,000 subscribers passed every check. It was limited by the processor (3.5 to 4.0 s for the first four images, 3.92 s for image 15, 11.25 s at most), so the headline figure needs a new run on an idle machine.

### Why an ocean cut costs 0.3 to 0.7 s

The slow image of that kind is always image 12, whose cut comes 1.5 s after readout, about when `main` offers its result. Image 9, cut at 0.5 s, took 1.41 to 1.69 s, which is less than a healthy one.
One run with 20 MB frames and 40 library subscribers, where healthy images took 1.36 to 1.54 s:

| Cut, s after readout | 0.58 | 0.77 | 0.98 | 1.05 | 1.21 | 1.36, 1.41, 1.44 |
| --- | --- | --- | --- | --- | --- | --- |
| Commit at `base` | 0.99 | 1.16 | 1.36 | 1.44 | 1.56 | Before the cut |
| Last subscriber | 1.08 | 1.53 | 1.77 | 1.68 | 1.95 | 1.12 to 1.36 |

Two timers run in sequence. `base` commits 0.35 to 0.41 s after the cut, which is the stall timeout. Subscribers at `main` then move when the gateway of `base` announces the batch, after 0.3 s
and their own 0.03 s. Subscribers who are still at `base` after an earlier cut skip the second. Neither timer was changed: a shorter stall timeout needs faster heartbeats than two ticks of the mesh, and
a shorter announcement delay would move subscribers during a healthy fan-out, which takes 0.3 s.

## 9a88eee against release 0.4.0

The method and notation are those of the series at e0f184a, and 9a88eee has the three fixes for a cut around the commit. Image 15 took 1.84, 1.93 and 1.96 s.
It was slow in only one of three runs before, so this series alone does not prove the fix; the repeated cuts above do.

| Run | Core-seconds lost to the host | Latency of each image, s |
| --- | --- | --- |
| b6d7635, run 1 | 5.5 | 2.18m 1.78m 1.74m 1.83m 1.93b 2.62b 1.83b 2.07b 1.79m 2.55b 1.59b 1.72b 2.11m 1.51b 1.95m 2.42b 2.12b |
| 9a88eee, run 1 | 1.9 | 1.88m 1.88m 1.92m 1.69m 1.87b 1.77m 1.77b 1.68b 1.83m 1.59b 1.24b 2.06m 1.84m 1.68b 2.11m 1.84b 1.91b |
| b6d7635, run 2 | 7.9 | 1.92m 1.87m 1.89m 1.94m 1.80b 2.48b 2.10b 2.02b 2.00m 2.36b 1.30b 1.64b 2.36m 1.67b 2.10m 2.23b 2.15b |
| 9a88eee, run 2 | 5.1 | 1.81m 1.76m 1.77m 1.77m 1.79b 2.02b 1.82b 1.94b 2.00m 1.56b 1.39b 1.94m 2.48m 1.57b 2.13m 1.93b 1.95b |
| b6d7635, run 3 | 3.4 | 1.76m 1.67m 1.71m 1.80m 2.14b 2.45b 1.71b 1.93b 1.67m 2.24b 1.22b 1.44b 2.32m 1.44b 2.00m 2.00b 2.03b |
| 9a88eee, run 3 | 1.6 | 1.78m 1.69m 1.90m 1.68m 2.02b 1.85m 1.67b 1.79b 1.78m 1.44b 1.14b 2.00m 1.99m 1.53b 1.99m 1.96b 1.88b |

## The distance to the limit at release 0.7.0

No change since 92fe2a14 has aimed at `link-faults`. The stages are those of [its run](where-the-time-goes.md), and the limits are estimates.

| Stage | Measured, s | Limit | Why |
| --- | --- | --- | --- |
| Last file at `base` | 0.72 | 0.58 | 60 MB take 0.5 s on the link, and follow the declaration and the first uploads. |
| From there to the last result at `main` | 0.41 | 0.23 to 0.38 | TCP repairs the last chunks in one or two round trips. |
| From there to the commit at `main` | 0.20 | 0.15 | One ocean round trip, and synced votes |
| Fan-out | 0.21 | 0.1 | TLS for 5,000 subscribers |
| A batch through `archive` | 0.85 to 1.06 | 0.5 | 420 kB at 10 Mb/s lose about three packets, and a slow link has no rate for spare copies. |

A p99 of 1.5 s needs a smaller batch, or one that leaves `base` before the failover. Neither was built.
