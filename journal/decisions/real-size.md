# Real-size frames on separate machines

The targets for 6 GB frames every 35 s and 5,000 subscribers: alerts in 10 s (15 s with a fault), saved in 5 s.

All runs used virtual machines (AMD EPYC, ext4) on shared hosts, MTU 9000, with 150 ms and 1% loss on the ocean. Their
traffic passes through tunnels that use the machines' own cores, and speeds vary between machines and runs by a factor
of two or more. Each summit machine ran the part of the camera that feeds its relay (`benchmarks/multi_host.py`), so
ingest did not cross the network. The machines have one address each, so the "backup" is the one ocean link capped at
1 Gb/s. A killed relay got SIGKILL. Every delivery was compared with the committed batch.

## Release 0.4 on 16 machines

Four machines a site (8 cores; 4 at the archive), three ledgers a site, a gateway on each machine of `base` and `main`, and 5,000
subscribers on four more. The target was 6 s, or the time of a minimal probe on the same machines plus 1.5 s. Images were 35 s apart.
A [stand-in night](whole-night.md) or its rehearsal ran on other machines meanwhile. Every delivery was checked, and completeness and
purity were at least 99.7%. The copies were not read again with `polaris verify`. `base` published every image.

| Commit | Settings | Seconds to the last subscriber | Saved | Last file at `main` |
| --- | --- | --- | --- | --- |
| 8d8896b | `base` publishes, healthy links | 10.9, 10.9, 10.3, 10.2, 9.7, then 9.3 and 9.3 | 7.7 to 9.8 | 17 to 20; 33 behind a backlog |
| | The ocean cut 1.5 s after readout, for 20 s | 8.0 | 7.2 | 46 |
| | 1 Gb/s | 10.5, 11.1, 8.7 | 7.4 to 9.3 | 59 to 85 |
| dfd21cb (0.3.0) | Default, one ledger a site | 12.9, 11.4, 13.0, 12.0 | 9.9 to 11.1 | 19 to 23 |
| 8d8896b | Default | 8.9, 9.0, 9.7, 9.4 | 7.6 to 8.0 | 15 to 28 |
| c15569b | Default | 14.1, 13.5, 13.0, after an image that the camera submitted 14 s late | 8.3 to 10.3 | 17 to 18 |
| 7b2d199, other machines | Default | 19.0, 17.2, 20.8, 21.0 | 8.6 to 10.6 | 18 to 66 |
| 7b2d199, other machines | `base` publishes | 13.8, 13.2, 15.2, 15.6 | 11.7 to 14.1 | 16 to 24 |

The first three rows are one run of 11 consecutive images, which nearly filled the disks. The next two followed it on the same
machines. "`base` publishes" means `failover_threshold_s = 1` and `failover_threshold_s_per_gb = 0`.

**The machines' network is the limit.** The probe moved 1.5 GB over one hop, from each summit machine to one base machine. The slowest
of the four pairs took 11.3, 14.0 and 13.5 s, and the fastest 7.6, 9.6 and 6.2 s. On the machines of 7b2d199, the slowest took 18.8,
18.9 and 27.3 s. A relay sends to several peers, so it beats the slowest pair. The 6 s are missed, and the probe's bound is met.
Publishing from `main` within 11 s is missed, and cannot be had here.

With default settings the latency depends on why `base` fails over. In the run of 8d8896b it proposed as soon as it had its result,
presumably because the route's measured rate was too low for the threshold. At c15569b it waited for the timeout, and at 7b2d199 for
[twice its own time](failover-threshold.md).

| Per relay, 8d8896b (dfd21cb) | `summit` | `base` | `main` | `archive` |
| --- | --- | --- | --- | --- |
| Core-seconds per GB, without pipeline workers | 5.6 to 7.6 (12 to 17) | 16 to 21 | 18 to 20 | 11 to 13 (11 to 14) |
| The same with workers | | 24 to 32 (25 to 30) | 22 to 23 (23 to 29) | |
| Peak RSS of the relay's process, MiB | 852 (277) | 1,124 (601) | 864 (397) | 450 (212) |
| Peak PSS with its children, MiB | 819 (276) | 3,717 (2,144) | 3,391 (1,739) | 355 (226) |
| Bytes received twice | 0 | 0.5% (0.5%) | 0.1% (2.1%) | 0.1% (1.0%) |

The CPU times cover the whole cadence, so they include scrubbing and idle time: an idle relay takes 7 to 17% of a core, which is 1.6 to
4 s per GB. The probe's receiver took 1.9 to 3.4, and the machines' tunnels another 4 to 13. **The gain that one machine shows for a
forwarding hop does not appear here.** Only the summit's cost halved. The profiles show stream threads in `recv` and `send`, and store
threads handing results to the event loop. We suspect the wake-ups, which are [expensive on these machines](bulk-pause.md), because the
data arrive slowly and in small pieces. That was not tested. The relay's own process stays within 1 GiB plus 64 MiB a core. With its
eight workers it does not.

## Release 0.3 on 60 machines

Commit cf4ff34 with `failover_threshold_s = 10`, on 60 machines: 16 relays of 6 cores at each of summit, base and main,
6 at the archive and 6 gateways. Four more ran the 5,000 subscribers. No machine was screened or replaced.

| Images | Condition | Saved | Last subscriber |
| --- | --- | --- | --- |
| 0 to 9 | Healthy | 3.8 to 4.5 | 6.3, 6.0, 6.3, 5.5, 6.2, 6.0, 6.2, 6.4, 6.5, 7.0 |
| 10, 11, 12 | A relay killed mid-image at base, main, summit | 5.2, 5.0, 5.4 | 6.7, 7.4, 6.4 |
| 13 | Ocean cut 1.5 s after readout | 9.0 | 9.7 |
| 14 to 16 | 1 Gb/s | 8.0 to 8.3 | 9.0, 9.2, 9.1 |
| 17, 18 | Healthy links, seven brokers on full packets | 8.0, 10.3 | 8.7, 10.8 (brokers 27.8, 25.6) |

From image 13 on, ingest took 6 s instead of 3. The summit relay's restart just before looked like the cause, but that
relay's files were stored as early as ever. Another summit machine had begun to lose 30% of its CPU to its host, and
stored its last file after 6 s instead of 1.9. So the last six images also had a degraded camera host, and the last one
exceeded 10 s. `polaris verify` then read 120 GB at each site without a problem. The worst camera host scored 99.3%.

| Stage, healthy | Roofline | Ends at, from readout |
| --- | --- | --- |
| Ingest and sync of up to 14 files, 445 MB | 0.6 s at the cold buffered rate; 2.4 s at the 1.5 Gb/s of a relay's event loop | 2.6 to 3.4 |
| Summit to base | 2.0 s at the slowest raw sender, 1.8 Gb/s | 3.6 to 4.3 |
| Last subtraction at base | 0.15 s later; several files arrive together | 4.2 to 5.0 |
| Commit at base | One short round trip | 4.7 to 6.1 |
| Last subscriber | 0.2 s later | 5.5 to 7.0 |
| Base to main | 8 to 10 s at the 0.33 to 0.45 Gb/s that raw TCP carries between two machines over this ocean | 9.1 to 14.4 |

Base published every image, because main cannot have one within 10 s on these machines. It held its batch for up to
1.6 s until the route estimate said so. Two changes made the difference to the runs below. The summit
[sends to several relays](placement.md#one-peer-or-several), which took saved from 8.3 to 14.2 s (run 1, also 16 relays)
to about 4 s, together with the other changes since. And the threshold now counts from readout: it used to start when
base first heard of the image, 1 to 3 s later, so a threshold of 10 s could not give alerts in 10 s. That gain was not
timed by itself.

`O_DIRECT` was the first guess for ingest, and was dropped after a measurement: 400 MB took 0.13 to 0.20 s against 0.20
to 0.25 s buffered, or about 0.55 s when the pages were cold. One pair of relays already moved its share at the raw TCP
rate of its path (0.78 Gb/s).

## Earlier results

Seconds from readout to the last subscriber.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Commit | 1fb4545 | 2224fda | 2224fda |
| Relays at summit, base and main | 16 of 8 cores | 32 of 4 cores | the same machines |
| `failover_threshold_s` | 10 | 10 | 3, the default |
| Healthy | 10.9 to 15.4 | 7.9 to 11.9 | **6.3 to 9.0** |
| Healthy: saved | 8.3 to 14.2 | 5.1 to 6.5 | 5.2 to 8.3 |
| Base relay killed mid-image | 11.9 | 10.2 | 7.0 |
| Main relay killed mid-image | 11.9 | 9.1 | 7.9 |
| Ocean cut mid-image | 16.9 | the cut came too late | 5.7 |
| 1 Gb/s | 9.7 to 10.4 | 5.7 (one image) | 6.6 to 8.4 |

Run 3's ten healthy images took 9.0, 6.6, 8.8, 6.9, 6.6, 6.3, 7.3, 6.4, 7.1 and 6.5 s, and `polaris verify` then read
102 GB at each site without a problem. No machine was left out. **Saved in 5 s is missed.** The largest relay, with its
store process and without workers, had 723 MiB resident (one of the archive's eight; 614 MiB at main).

Runs 1 and 2 differ in machines, stream count and the data path at once, so the gain of each is not known. In run 1's
ocean cut the first subscriber had the batch after 9.0 s, and the rest was subscriber failover. With standby
connections that part took 1.3 s.

In runs 2 and 3, two of the 32 camera hosts failed their 99% check of completeness and purity (98.1% and 98.9%). A host
scores only its own detectors: the first had one, and missed one change of 52. Weighted by detectors, the hosts' worst
scores average 99.6%.

## Stages against their rooflines

The fullest relay has 12 files, 380 MB. Stages overlap, so the last column is the time from readout, in run 2.

| Stage | Hardware figure | Roofline | Ends at |
| --- | --- | --- | --- |
| Ingest and sync | Buffered write with fsync, 0.27 to 0.42 GB/s | 0.9 to 1.4 s | 2.2 to 3.3 s |
| Summit to base | Raw TCP, 32 pairs at once: median 1.5 Gb/s, slowest 0.28 (one 3 s test) | 2.0 s; about 6 s for the slowest pair's seven files | 4.7 to 6.2 s |
| Last subtraction at base | One file on one core | about 0.3 s | 5.5 to 5.9 s (first image 8.0) |
| Base to main | The same machines, plus half a round trip | 0.1 s after base | 6.4 to 7.9 s (first three 9.5 to 11.0) |
| Commit | One ocean round trip | 0.15 s | 0.2 s after main's subtraction |
| Fan-out | 0.24 GB from six gateways at 1.5 Gb/s | 0.2 s | 0.4 to 0.7 s after the commit (first image 1.3) |

Saved is about what the slowest machine allows. Main's extra seconds are not at any limit. They fell over the first three
images, which fits a stream pool that grows only with the measured rate. With a threshold of 10 s, base held its
finished batch for up to 5 s while it waited for main. With the default, base publishes every image: alerts come about
2 s sooner, and main subtracts nothing that is used. That is the operator's choice.

The first touch of memory on these machines ran at 0.35 to 0.7 GB/s, against about 10 GB/s for the second. That
probably limits buffered writes, since `O_DIRECT` reached 1.1 to 3.1 GB/s. It was not tried in the store.

## Sender, receiver or pair?

In run 1 most summit-to-base pairs took 3 to 5 s for their 380 MB and a few took 8 s or more. Raw TCP on three pairs
took 4.4, 5.1 and over 9 s. Yet with two relays a site and the same load on each, saved took 3.2 s.

`iperf3` with eight BBR streams ran over all 64 pairs of eight senders and eight receivers, eight pairs at a time. The
mean by sender was 0.9 to 2.2 Gb/s, and by receiver 1.1 to 1.4. A pair alone reached 1.0 to 1.8 Gb/s, so no shared
link was the limit. The conclusion was that the slowness is mostly the sender's, which a
[later test](placement.md#one-peer-or-several) overturned. The two slowest senders of run 2 also had the most CPU
steal time among the summit's machines.

| Option | Outcome |
| --- | --- |
| Spill unstarted files to the second-ranked receiver | Not built. The bytes would leave through the same sender. |
| More streams | Built. One stream carried 0.45 to 1.2 Gb/s and eight 0.9 to 2.4; 16 or 32 gained nothing. The link's budget of 32 streams gave each of 16 pairs two, and each of two pairs up to 16, which fits the 3.2 s. A fast short link now has eight on every channel. |
| CUBIC | 1.0 to 1.7 Gb/s, like BBR. |
| More, smaller relays | Tried, and a wrong guess. It was meant to halve the largest share, but [placement](placement.md) is uneven above 16 relays: the fullest of 32 had 12 files instead of 6 (13 with 16 relays), and eight had none. That was noticed only after the runs. An idle relay among 104 used 17% of a core. |

## Site throughput from 1 to 8 relays

`multi_host.py throughput` times an image of 1.5 GB a relay from readout to saved. Eight summit and eight base machines
of 8 cores were split into independent clusters of each size. Commit 09688c8 with the eight-stream change.

| Relays a site | Gb/s, three runs of each cluster | Ratio to the mean of one relay |
| --- | --- | --- |
| 1 (seven clusters) | 0.66 to 1.32, mean 1.09 | 1 |
| 2 (three clusters) | 1.55 to 2.79, mean 2.1 | 2.0 |
| 4 (one cluster) | 3.8, 4.0, 3.9 | 3.6 |
| 8 | 5.1, 6.2, 6.9 | **4.7, 5.6, 6.3** |

That missed the target of 6.5. With [several peers](placement.md#one-peer-or-several) the ratio is 8.1 to 9.7. Placement is even at this size, so a site runs at eight times its slowest pair. Raw TCP on the same
eight pairs gave 0.81 to 2.2 Gb/s, which is 6.5 Gb/s by that rule and 5.2 times its mean pair.

The worse runs: the eighth pair slowed to 0.4 Gb/s and overran the schedule, so the smaller clusters that contained it
have no figure. A later series (bed5b78, sizes alternating, 1.15 GB a relay) gave a mean of 1.07 Gb/s for one relay and
4.3 for eight, and two runs of eight that were slower still were stopped. The slowest raw pair was then at 0.26 to
0.5 Gb/s. The first attempt (905ac67, four streams) gave 1.8 to 2.1 Gb/s, with 17% steal time on the last sender and
runs that overlapped.

## 50,000 subscribers

Commit 905ac67: stand-in frames through all four sites, the standard mix, eight gateway and eight subscriber machines of
8 cores. All 500,000 deliveries were correct. From commit to the last subscriber, ten images took 2.7, 2.7, 2.6, **6.0**,
3.5, 3.2, 4.0, 4.3, 3.3 and 4.5 s, against a target of 5 s.

The roofline is 2.4 GB through eight machines at 1.2 Gb/s, or 2.0 s, and 99% of the subscribers had the last image
after 1.8 s. The tail looks like retransmission timeouts: over this run and the night's rehearsal, one gateway's
interface dropped 752,000 packets and its kernel counted 56,000 timeouts. These machines use BBR for all sockets by
default. Runs 2 and 3 above and the [whole night](whole-night.md) set the gateway hosts to CUBIC, the usual default.

## Release 0.5: second copies compete with the next image

The first run, at 7696fd4, needed 14 to 18 s to `base` for three of four images, against 5.5 to 6.8 s for plain TCP. One host of `base` had lost 328 s to its hypervisor, and we blamed it.
That was at most a part of the cause: after its replacement, 0.4.0 needed 7.2 to 8.3 s and 9cf0656 needed 8.5 to 20.3 s on the same machines.

Sampling each host's network and disk every 3 s showed why. The archive gets an image only after 25 to 60 s here, so the summit starts its own second copy 25 s after
"saved", and `base` 10 s later. With 9 s to "saved", that is the next readout. That image took 20.3 s, while each summit host also received 50 to 200 MB/s from its siblings. The
image after it fell between two copies, and took 8.5 s.

| Option | Verdict |
| --- | --- |
| Copy at once after the commit | Every image would then be copied at the summit, also when the archive keeps up. |
| Pause all bulk while any fresh chunk is pending | At a short cadence, or on a slow link, second copies and repairs would never run. |
| **Pause only copies to siblings, until a time after readout that grows with the file's size** | Built. It is 13 s for real detectors, and nothing for stand-ins. |

**Its gain has not been shown.** The only run with it, at 6c2a492, had four other machines after a night had destroyed some, and plain TCP from one summit host had slowed to 10 to 12 s.
The images took 20 to 38 s to `base`, which outlasts the pause, and 8 to 23 s to the summit alone, against 2 to 5 s before. Between the two commits the workers also lost their lower priority.
Release 0.4.0 then took 20 to 22 s to `base` and 9 s to the summit on the same machines. So the machines explain the first image, and the later ones are still slower than in 0.4.0.
The next step is an alternating series on screened machines, with second copies off as a third variant.

The seconds to the last of 5,000 subscribers in those runs were:

| Machines | Release | Alert latency, s | Plain TCP, s |
| --- | --- | --- | --- |
| First set | 0.4.0 | 9.5, 9.1, 11.1 | 5.3 to 5.6 |
| First set | 9cf0656, which does not yet pause second copies for a fresh image | 10.7, 13.0, 17.9; then 21.6 and 10.0 for the last two of three more | The same |
| Second set, with one slow summit host | 0.4.0, whose batches `main` supplied | 22.9, 24.5, 24.5 | 10.3 to 12.4 |
| Second set | 6c2a492 | **22.5, 37.7, 41.5, 28.2, 24.4** | The same |

## Eviction and the object store at real size

A rehearsal at 79cd077 was the first run whose disks filled: 22 GB a host, or 14 images a site, with a bucket on one MinIO machine each for `main`
and `archive`, and `local_retention_days = 0`. It had a power cut at `base` and at `archive`, a 70 s ocean outage, and destroyed hosts at `main` and `base`.
Twelve images reached `base` in 7.3 to 13.4 s, against 4 to 6 s for plain TCP. Then **the summit was full, evicted nothing, and refused the fifteenth image.**

| Finding | Cause | Change |
| --- | --- | --- |
| No eviction | Read from the code and the logs: a round could ask for eight images, and discarded its progress after 60 s. The other sites had to read them from buckets that delivered 320 MB/s to all readers together. Each new round added to reads that were still running. | A round takes 4 GB or one image, and may last twice as long as the one before. A simulator test with replies that take 100 s fails without it. |
| Whole uploads failed with `PreconditionFailed` | Presumably a request timed out, and its repetition found the key taken. The next attempt read every stored file of the image back. | The upload checks the existing object, as it does when it finds one at its start. |
| The buckets fell behind, at 60 to 80 s an image | One machine's network carried each image up to four times: upload, read-back, and the evictions of two sites. | None in the product. A site with a bucket should keep images on its disks for longer than `base` does, so that evictions read those. |

Counting a recent read as evidence for a later eviction would save reads. It was rejected, because a disk can be lost in between.

## 100 images at e0f184a: 58 seen, and the rest not collected

The run had 16 machines, three MinIO machines behind nginx for the buckets, and two subscriber hosts. `docs/benchmarks.md` has the faults and the figures. A rehearsal of eight
images at 323f791 took 8.7 to 9.9 s to the last subscriber against 4 s of plain TCP, so the 22 to 42 s above did not recur. The machines were other ones, and 0.4.0 did not run beside it.

The summit evicted throughout, which it had failed to do at 79cd077. The progress was read up to image 58. The records stayed on the machines until the end, and
the machines were shut down first. **The deliveries and the copies of this run were therefore never checked.** A long run should copy its records off as it goes.
