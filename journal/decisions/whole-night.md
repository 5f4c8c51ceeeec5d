# A whole night on separate machines

Default settings, driven by `benchmarks/whole_night.py` and judged by `whole_night_report.py`. The plot is the night at
e0f184a. The sections from [Method](#method) on describe the six nights of release 0.3, which had the same images.

![Alert latency and backlog through the night](../../docs/night.png)

## Release 0.5 at e0f184a: every copy without an operator, and a p99 of 4.9 s

The machines and faults were those of the next section, with 3 cores for a relay host at `summit`, 6 at `base`, 5 at `main` and 2 at `archive`, and 2 for a gateway.
The figures are in `docs/benchmarks.md`. The p50 fell from 2.04 to 1.57 s and the number of images over 4 s from 37 to 19, but the p99 only from 5.05 to 4.93 s.
The machines differ between the nights, so no single change gets the credit. The stuck connection did not recur, and all copies were verified within about two minutes of the last readout.

| Slow images | First subscriber | Last subscriber | Reading |
| --- | --- | --- | --- |
| Three crowded images in a row, in the ocean outage and after the death of a gateway | 0.7 to 2.6 s | 5 to 7 s | About 2.9 GB in 3.5 s leave the remaining gateways. At the real cadence these batches are 35 s apart. |
| The images just after the ocean outage | Uploads alone took 2.6 to 3.3 s | Up to 7 s | The summit refills a destroyed host and serves the backlog on 3 cores a host. |

Both readings come from the stage times, and neither was tested by a second run. The last hundred images were slower than the first (p50 1.81 against 1.24 s,
p99 2.60 against 2.02 s), with four relays and a gateway fewer.

## Release 0.5 at d69205f: nothing lost, and one stuck connection

One run at ~d69205f on 49 machines, with the images and the kinds of fault of the next section. The faults came at other times, and no host died during
the outage. Other clusters of 8-core machines ran audits meanwhile. The p50 was 2.04 s and the maximum 8.68 s. The p99 fell from 10.6 to 5.05 s, and the
last subscriber now follows the first by 0.5 s at the median. The tail is ingest in the 40 s after the ocean outage: the slowest image was uploaded only
after 5.0 s. That is when `main` pulls its backlog and the summit still makes second copies, but neither was shown to be the cause.

The four destroyed hosts again shared four files of each image. For 256 images those files survived only as second copies at `archive`, so this night
would have lost data in release 0.4.

**Their repair then crawled, at one image in ten seconds.** The wrong guesses, in order:

| Guess | Why not |
| --- | --- |
| The archive has no space | It had 4 GB a relay, above every limit. |
| Requests go to the dead relay, because the inventory lacks `absent_relays` | 23 of its 27 files of each image had arrived. |
| The archive defers archiving, or the link is paused for bulk | Other pairs of relays moved data on that link. |

The four files all belonged to one pair of relays. Their channel had 49.7 MB pending, a limit of one stream, and a first data stream on which `ss` showed
11 kB unsent, a BBR bandwidth of 0, no smoothed round trip and a last transmission 6 s earlier. Heartbeats use the control streams, so the channel
looked healthy. Why the kernel lost its round-trip estimate is unknown; the restarts of BBR and the throttle's very low pacing limit are the suspects.
After a restart of that relay, 180 images were repaired in a minute. The fix does not depend on the cause: a session ends when a written transfer
stays unacknowledged for 60 s. It is tested with streams that discard their frames.

**Neither the scoring nor the subscribers' comparison of contents finished**, because batch records were fetched at one a second. The guesses were
a token's budget and decoding, but the log had 1.03 s for empty batches too. That is the client's wait before it tries a second gateway: its first
was silent, and only streams remembered a failure. Requests now try an overtaken gateway last for a minute, and the comparison uses a process for
each core. With the first of three gateways paused, 200 batches of 500 subscribers were compared in 4.7 s on ten cores.

Also seen, and not investigated:

- At 300 Mb/s, `main` completed almost no image for six minutes, although the link could carry 70% of them. Afterwards its backlog fell by only 100 images in six minutes.
- The galaxy-profile warning appeared for 280 of 189,000 detectors of a synthetic sky.

## Release 0.4: three ledgers a site, and hosts that die for good

One run at 8d8896b. **It missed the latency target, and it lost data.**

There were 51 virtual machines, with MTU 9000, ext4, and 150 ms and 1% loss on the ocean: seven relays a site, three of them with a
ledger, six gateways at each of `base` and `main`, ten subscriber hosts and the camera. The [rehearsals](bulk-pause.md) had shown that
five relays leave little reserve at this cadence. [Real-size runs](real-size.md) used 20 other machines meanwhile. No machine was
screened or replaced.

The faults were six flaps of 1 to 10 s, a 70 s ocean outage, and 357 s at 300 Mb/s (three hours unscaled). Five machines were
destroyed, 57.5 s apart and each during the crowded images: the first ledger-and-relay host of `base`, `main`, `summit` (in the outage)
and `archive`, and then a gateway of `base`. Release 0.3's nights restarted nodes and whole sites instead, so the figures do not compare
directly.

| Requirement | Result |
| --- | --- |
| 1,000 batches at 5,000 subscribers, once and identical | Met: 10,281,437 alerts. `main` published 360 batches and `base` 640. |
| Every detector's alerts once | Met. Completeness was at least 99.2%, and purity 100%. |
| Ingest never fails, and no node crashes | Met. Saving took 0.7 s at the median and at most 6.1 s. |
| p99 within 5 s | **Missed:** p50 2.08 s, p99 10.56 s, maximum 15.87 s. 127 images took over 5 s. |
| 4,000 verified copies | **Missed:** 830, 830, 816 and 815, nine minutes after the last readout |
| A relay within 1 GiB plus 64 MiB a core | Met: at most 753 MiB with its workers |
| p50 of the first and last hundred images within 10% | Missed: 1.60 and 1.82 s, with four relays and a gateway fewer |

### The lost files

Four files of each of the first 170 images, which had all been saved, had their four copies on the four destroyed disks. `base`, `main`
and `archive` place a detector alike, and a seventh of that share is on the summit's first relay. `polaris status` named the files.

The copies fell from four to none over 173 s, and no site repaired its own. A site waits `relay_replacement_timeout_s` for a dead relay
if no other site needs the files, and a site that was waiting for a dead relay of its own counted as not needing them. The remedy is to
refill at once when an object is unavailable at a second site. In the simulator that keeps at least three copies through the same four
deaths. It is b2f5e9e, and no night has been run with it. Hosts that die together, or faster than the refill, still take every copy of some files.

The lost images also held up the others. They are the oldest, so they presumably kept the acquisition window occupied. Ninety seconds
after the last readout, `main` and `archive` had receipts for only 438 images, although nearly all files of 830 were on their disks. The
plot's backlog counts receipts, so it overstates what was missing. At the end they still lacked files of 14 and 15 images that `base`
held.

### Where the time went

Publication was not the cause. The *first* subscriber had a batch after 1.12 s at the median, 3.34 s at p99 and over 5 s only once
(5.9 s, at the death of the host of `base`). On each subscriber host, the median subscriber's p99 was 4.3 s. The tail is the last
few percent of the subscribers:

| Images | Last subscriber | Observation |
| --- | --- | --- |
| The seven slowest, 371 to 377 | 11.7 to 15.9 s | They follow the silent death of a gateway during three crowded batches. A few subscribers needed 14 s to resume. |
| Crowded images and their successors | 5 to 11 s, twice even before a host had died | Three crowded batches are about 2.9 GB in 3.5 s. One gateway of `main` lost 35% of its processor time to its host all night. |
| One image in 14 while `main` was behind, and its successors | 4 to 10 s | `base` waits 3 s for `main` after each [hold-down](failover-threshold.md), and three batches then arrive together. |

Deliveries are not recorded by gateway, so the share of the slow gateway is not known. During the ocean outage, when only the gateways
of `base` served, most images took about 1 s.

## Method

1,000 stand-in images, one every 1.15 s (30 times the real cadence), from twelve frames in rotation. Of every 50, three
in a row were crowded (40,000 changes), six were empty, and two had 4,000 changes on a few detectors. 5,000 subscribers
used the standard mix and the client library's stream.

There were 30 [virtual machines](real-size.md): four relays at each site, eight gateways, five subscriber hosts and the
camera. MTU 9000, ext4, 150 ms and 1% loss on the ocean. The primary ran at what the machines carry, a few Gb/s, and not
at the scaled 30 Gb/s. The "backup" was the same link capped at 300 Mb/s, so no route changed. The gateways had no link
to each other. In the first night, a real-size run shared the hosts for eight minutes.

The faults were six flaps of 1 to 10 s, 344 s at the backup rate (2.9 hours unscaled), a 70 s ocean outage, eight kills
of a node or a site (SIGKILL, each during the crowded images) and a paused ledger.

## The last two nights

Their p50, p99 and maximum were 1.88, 18.82 and 26.52 s at 91f13d1, and 1.58, 11.34 and 20.31 s at ee6495f.
**ee6495f passed all eleven checks.** 91f13d1 passed ten,
and failed "p99 latency flat". The limits, the images and the schedule were those of the earlier nights. One condition
changed: Python could now write bytecode on the hosts, as an installation has, which shortened each restart.

| Earlier failure | Where it is explained |
| --- | --- |
| Memory of relays | [memory-growth.md](memory-growth.md) |
| Memory of ledgers | [ledger-memory.md](ledger-memory.md) |
| Descriptors | [transport-pools.md](transport-pools.md) |
| The slow channel, and a backlog that lasted into the last hundred images | [transport-recovery.md](transport-recovery.md) |
| The image in flight when base was killed | [site-recovery.md](site-recovery.md) |

### The failed check at 91f13d1

The last hundred images committed as early as the first, but crowded ones took up to 4.6 s to reach the last subscriber. From
minute 6, the host of `main-gateway-1` took its processor time: means of 8 to 33% over each hundred images, peaks of 50%, and none
in the first hundred. The tails after crowded images appeared at the same time. We attribute the failure to that, although
deliveries are not recorded by gateway. In the next night no gateway lost more than 4% on average.

Nothing that concerns gateways changed between the two nights. The second ran because review had changed receipts and the worker
pool, so its pass comes from better machines and not from a fix. The weakness stands: **a subscriber stays with a gateway that is
slow but current.** Leaving it would need a client to tell a slow gateway from its own slow link, and we did not try that.

### Restarts hide growth

Only three nodes run through the whole night, all summit relays, which grew by 3 to 4 MiB at ee6495f. For the others, this table
compares the first hundred images with the 115 s before the node's first kill. Backlogs and faults fall into those windows.

| Nodes | Minutes until the kill | Growth, MiB | Descriptors |
| --- | --- | --- | --- |
| `archive-ledger` | 9 | 4 | 0 |
| `archive-relay` | 9 | 3 to 8 | 0 to 37 |
| `base-gateway` | 8 to 16 | 35 to 50 | 0 to 208 |
| `base-ledger` | 16 | 7 | 0 |
| `base-relay` | 6 to 16 | 30 to 50 | 0 to 2 |
| `main-gateway` | 14 | -1 to 16 | 0 to 1 |
| `main-ledger` | 14 | 6 | 1 |
| `main-relay` | 11 to 14 | 21 to 27 | -48 to 9 |
| `summit-ledger` | 17 | 5 | 2 |
| `summit-relay` | 15 | 0 | 0 |

So a relay with workers does exceed the limit of about 35 MiB during a fault and just after a backlog. Soon after the 300-image
backlog had drained, those that had not restarted stood at 17 to 39 MiB. Base's stood at 25 to 39 MiB after two more
backlogs. Python arenas are the [known remainder](memory-growth.md#what-remains). Without the site restarts, some of them might
have missed the limit.

### The ten slowest images at ee6495f

They are images 821 to 830 (12.5 to 20.3 s), read out from 0.3 s before base was killed until its restart. No image away from
that fault took more than 8 s. For the slowest, which is crowded:

| Seconds | Spent on |
| --- | --- |
| 9.2 | No path from the summit |
| 3.4 | Base's processes start, connect and receive the files |
| 2.3 | Its workers start, subtract and commit |
| 5.4 | The waiting batches, two of them crowded, reach 5,000 subscribers through the four gateways of `main` |

At bbfb776 the oldest image committed after 21.0 s, and now after 15.7 s. The last row is not fixed. Subscribers return to base's
gateways only after 20 to 60 s and between batches, so those cannot help. A quicker return would add thousands of TLS
handshakes to the same seconds.

After the kill of one base relay, one image took 25 s to be saved, and the next minute's up to 10 s. In the two traces that we read,
the files and alerts were on time, and base's receipt was late. At 91f13d1 the worst was 2.5 s. We did not find the cause.

## The first four nights

In each, every subscriber got all 1,000 batches once, identical and within 60 s, and 4,000 copies verified.

| Seconds to the last subscriber | 2224fda | cac9483 | bbfb776 | 9148bb7 |
| --- | --- | --- | --- | --- |
| p50, p99, maximum | 2.26, 15.95, 28.08 | 2.54, 27.87, 30.27 | 1.63, 14.97, 24.70 | 3.75, 14.73, 23.85 |
| p50 of the first and last hundred | 1.53, 3.28 | 1.52, 1.45 | 1.51, 1.24 | 3.77, 1.44 |
| Growth of a relay with its children, MiB | 140 to 330 (summed RSS) | 14 to 63 (PSS) | 9 to 53 | 13 to 72 |
| Change in a relay's descriptors | 40 to 100 | -66 to 33 | -5 to 30 | -52 to 38 |

The report's limits for "flat" (10%, or 16 MiB, or 8 descriptors) were set before the second night. Latency passes in
the third and fourth. Memory and descriptors **fail** in all. At bbfb776, 12 of 20 relays and ledgers exceeded the memory limit and
three the descriptor limit. About 40% of the growth at main and the archive came in the second hundred images, and the
rest followed backlogs, which were still draining during the last hundred. Summit relays gained about 1 MiB per hundred
images. [memory-growth.md](memory-growth.md) has the causes and the options tried.

cac9483 showed that every subscriber had the same standby gateway, and that all of them polled every gateway during an
outage. Both were fixed before bbfb776, where the slow ingest after the summit ledger's restart was gone too.

The ten slowest images of the third and fourth nights (15.8 to 24.7 s) still follow the kill of base, which leaves no path for
10 s. Their files are now complete 4 to 10 s after the restart, against 10 to 15 at cac9483, and the last subscriber
follows the first within 0.4 to 5.6 s, against 6.5 to 15 ([site-recovery.md](site-recovery.md)). The one image that was in
flight at the kill is processed about 5 s after its successors.

### A slow channel at 9148bb7

From the first image until base was restarted at minute 16, 8 to 11 files of every image reached `base-relay-2` too
late. That is nearly one summit relay's share for it, so one channel was probably carrying about 0.5 MB/s. No channel
failed, and the host was mostly idle. [Backup tasks](slow-relay.md) fetched those files elsewhere, which cost 2.3 s an
image, and main's backlog grew to 600 images. The restart cured it, so the cause is probably the state of a connection
and not the path. Candidates are a pacing limit left on a short link, and a low rate estimate that confines the channel
to one slow stream. The code allowed both after a congested start, because a short channel takes no further load
samples. 8196b86 resets that state. A unit test shows the defect, but nothing shows that it caused this night. No transport code changed between bbfb776 and 9148bb7, and the machines were the
same. This night's flat latency means little, since its first hundred images were slow.
[transport-recovery.md](transport-recovery.md) later reproduced both candidates.

## Results at 2224fda

| Requirement | Result |
| --- | --- |
| 1,000 batches at every subscriber, once and identical | Met: 5,000,000 deliveries checked, of 10,281,437 alerts |
| 4,000 verified copies | Met: each site read 60 GB again |
| Alerts match the injected changes | Completeness at least 99.2% and purity 100% above signal-to-noise 8 |
| 99% within 60 s | Met by all 1,000: p50 2.26 s, p99 15.95 s, maximum 28.08 s to the last subscriber |
| Latency, memory and descriptors flat | **Not met** |

| Mean of a node with its child processes | First hundred images | Last hundred |
| --- | --- | --- |
| Latency p50, p99 | 1.53 s, 4.44 s | 3.28 s, 11.95 s (p50 of the last fifty: 2.01 s) |
| Summit relay: MiB, descriptors | 143, 143 | 285, 181 |
| Base relay | 1,314, 267 | 1,486, 350 |
| Main relay | 1,349, 244 | 1,548, 345 |
| Archive relay | 201, 161 | 528, 253 |
| Ledgers | 97 to 107, 53 to 93 | 115 to 189, 59 to 98 |
| Gateways at base and at main | 1,175, 1,460 | 812 and 1,338, 1,480 |

Sums of resident sizes count shared pages repeatedly. Descriptors rose in steps at faults, as stream pools would. A summit
relay grew by about 4 MiB a minute, and by 70 MiB around its sibling's failure. Caches that are still filling would do
that, but this run cannot tell them from a leak, and most nodes restarted during it.

## The slowest images at 2224fda

The ten slowest (17.1 to 28.1 s) are images 821 to 824 and 827 to 832. They were read out from 0.3 s before the whole base
site was killed until 12 s after, when the summit had no path. Base was restarted after 10 s and had files again 2 s
later. The slowest image was complete at base after 12.5 s, but subtracted only at 22.0 s: the workers had to start, and
later images were finished before it. Subscribers then needed 6 to 9 s for some fifteen batches at once, two of them
crowded.

The rest of that night's plot, which is in the history of `docs/night.png`:

| Feature | Cause |
| --- | --- |
| A peak of 3 to 9 s every 50 images | Three crowded batches are about 2.9 GB for the subscribers in 3.5 s, which is more than the gateways' network carries. After an outage all subscribers stay on the four gateways of one site. |
| 5 to 12 s for 80 s after the summit ledger's restart | Ingest. Once several images overlapped, each was declared up to 3.4 s late and uploaded in 2 to 3.6 s instead of 0.7. Later stages were normal. The one camera process is the suspect; it was not profiled. This spoils the last hundred. |
| 3 s to the first subscriber for 25 s after the rate cap and after the outage | Base waited for `failover_threshold_s` before publishing. |
| The archive stays about 75 images behind from minute 13 | It drained within 12 s of the last readout. Bulk pauses while a link has fresh data, which at this cadence is probably almost always. |
| Spikes in the backlog | A site with a dead relay does not count that relay's images as held. |

## Earlier attempts

1. A rehearsal of 200 images (09688c8) found a bug. When a gateway's main process alone was killed, its workers wrote an
   HTTP error response into each open stream, and aiohttp raised `RuntimeError` in the client: 4,993 of 5,000
   subscriptions ended. The testbed kills the whole process group, which hid it. 2224fda fixes both ends. The rehearsal
   also had a few subscribers 20 to 28 s late on crowded images, with BBR on the gateway hosts. With CUBIC on those
   hosts, that tail did not return.
2. The first full night (2224fda) **missed the deadline** and was stopped near image 480: 15 of 408 traced images were
   committed after more than 60 s, the worst after 85 s. One base machine was losing 22 to 42% of its CPU to its host, and
   had six times the steal time of any other. Its channels kept timing out and returning. It was replaced for the run above.
   The weakness remains: **a relay that is slow but alive keeps its share of every image.**
3. The second was started after its first readout time by mistake, and was stopped. The camera submitted the overdue
   images all at once, and was still 60 s behind at image 168.

In the final run the load generator logged 226 "Fatal error on SSL protocol" messages from uvloop, about connections that
were already closed. No delivery was affected.
