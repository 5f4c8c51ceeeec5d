# Goodput against other movers, and TCP against paced UDP

The questions: how much of a lossy long link does the whole product fill, and would another mover or another protocol
fill more? Figures are from `benchmarks/goodput.py` at commit 609936f, with 32 MB files, 150 ms, 1% loss and a RAM disk
unless stated. The 32-core virtual machine was shared, so load averages are given.

The last section has later figures.

*Overall* includes connection set-up and the last straggler. *Sustained* covers 25% to 85% of the bytes. On runs this
short it can exceed the link's ceiling by up to 6%, probably because bytes that waited behind a loss are counted late.
Only Polaris Relay encrypts, verifies each block and syncs.

## Comparison

Mb/s in three runs. The 1 Gb/s movers ran at the same time on separate links; the 10 Gb/s movers alternated.

| 1 Gb/s, MTU 1500, 2 GB, load 23 to 46 | Overall | Sustained |
| --- | --- | --- |
| Polaris Relay, 2 relays, on ext4 | 778, 776, 762 | 831, 930, 934 |
| HDTN 2.0.0 with LTP, 2 process pairs, rate set by hand | 831, 830, 836 | 960, 965, 958 |
| rsync, 32 processes | 666, 560, 487 | 925, 915, 953 |
| GridFTP, 32 processes with 1 stream | 535, 473, 475 | 955, 960, 924 |
| rsync, 1 process (128 MB, one run) | 58 | 70 |

| 10 Gb/s, MTU 9000, 4.1 GB, load 12 to 36 | Overall | Sustained |
| --- | --- | --- |
| Polaris Relay, 4 relays | 3,702, 3,764, 3,896 | 6,273, 5,798, 6,168 |
| HDTN, 8 process pairs, rate set to 98% | 4,720, 4,272, 5,405 | 7,574, 6,674, 10,301 |
| GridFTP, 128 processes with 2 streams | 3,356, 3,540, 3,595 | 10,337, 8,591, 10,411 |
| rsync, 128 processes | 3,009, 2,573, 3,017 | 9,785, 9,804, 9,808 |

The target of twice the best peer at 10 Gb/s is missed. It assumed about 1.8 Gb/s for the best peer, the figure for
one process. Run as many processes, every peer fills the link. Polaris Relay was still accelerating when its 4.1 GB
ended, because it adds streams only as the measured rate grows. It beats the TCP peers overall because chunks go to
whichever stream is free, whereas a peer's slowest stream keeps its files.

## Tuning the peers

The first settings were unfair to both of the strong peers.

- **HDTN** sustained 218 to 731 Mb/s whatever the bundle size, batch size or process count. Kernel counters showed that
  a third of its datagrams overflowed the receiver's default socket buffer, and up to 8% the emulator's device queue.
  With a 4 MiB buffer, and an emulator that prefers reads to writes, it sustained 853 to 940 Mb/s.
- **GridFTP** with one process and 32 streams sustained 169 Mb/s (load 110), because it stalls at the end of each file.
  The same setting sustained 945 Mb/s on one 6 GB file. Many files need many processes.

## Other conditions

Polaris Relay with default settings, 1 Gb/s, 1.3 GB, one run each, load 46 to 53.

| Condition | Overall | Sustained |
| --- | --- | --- |
| 0%, 0.1%, 3%, 5% loss | 761, 772, 709, 668 | 970, 980, 932, 861 |
| 20 ms, 300 ms | 826, 584 | 952, 880 |
| Queue of 5 ms, 500 ms | 729, 748 | 961, 955 |
| 5% reordering | 734 | 903 |

Overall Mb/s with the peers, one run each, load 50 to 100 (26 for Polaris Relay's 6 GB file):

| Condition | Polaris Relay | HDTN | rsync | GridFTP |
| --- | --- | --- | --- | --- |
| 5% loss, 2 GB | 595 | 744 | 519 | 516 |
| 10 s up and 10 s cut, per second of uptime | 700 | 800 | 568 | 516 |
| One 6 GB file | 763 | 701 | not run | 853 |
| 20,000 files of 10 kB | 30 | 185 | 218 | 6 |

- Each flap costs about 2.7 s of handshakes and slow start. A second run gave 724 Mb/s, so the result is 70% to 72% of
  the link's rate, or 73% to 76% of TCP's ceiling of 955 Mb/s.
- The 6 GB file sustained 906 Mb/s, but stalled for 5 s after its first 11 MB. The cause was not found.
- Tiny files are the weak case. On the receiving relay, 56% of the profile's samples were in share surveys, which check
  every file of the acquisition window again while most of them are still queued.

## Paced UDP

Commit 0d7e82a holds `benchmarks/udp_prototype.py`: AES-GCM for each datagram, segmentation offload and bitmap
acknowledgements, from memory to memory, with the rate given by hand. Three runs, load 42 to 48. The TCP column is
the transport alone (`benchmarks/transport.py`), measured separately at load 33 to 58.

| Measure | Paced UDP | TCP streams |
| --- | --- | --- |
| 60 MB at 1 Gb/s, seconds | 1.05, 1.17, 1.01 | 0.87 to 1.10 |
| Bulk at 1 Gb/s, Mb/s | 819, 763, 884 (1 GB with its tail) | 923 (steady state) |
| One process at 10 Gb/s, MTU 9000, Mb/s | 2,331, 1,337, 2,437 | 2,800 to 3,800 |

At MTU 1500 the prototype cost 4.3 to 5.7 core-seconds per GB at each end, which limits a Python process to under
2 Gb/s. At 10 Gb/s, paced to 5 Gb/s, it sent each packet 1.5 to 3.4 times, which is what a wrong rate costs without
congestion control. It won nowhere, so the transport stays on TCP. HDTN shows that UDP in C++ with a known rate does win
on start-up, flaps and heavy loss.

## After the work on the ramp

Commit fecca11; [transport-ramp.md](transport-ramp.md) has the changes. Mb/s. On transfers of a few seconds the sustained
figure reads up to 18% above the ceiling, so compare the overall one.

10 Gb/s, MTU 9000 (ceiling 9,840), RAM disk, an idle 32-core machine, movers alternating. HDTN was not installed there.

| Mover | 6 GB overall | 6 GB sustained | 18 GB overall, sustained (one run) |
| --- | --- | --- | --- |
| `polaris:relays=8` | 6,205, 6,865, 6,542 | 11,611, 10,946, 10,316 | 8,240, 9,748 |
| `rsync:processes=189` | 3,277, 3,106, 3,536 | 9,762, 9,459, 9,867 | 5,583, 9,439 |
| `gridftp:streams=2,processes=189` | 3,147, 3,394, 2,871 | 11,036, 11,275, 11,193 | 5,033, 9,864 |
| `polaris:relays=8` at 724a9bb, in another series | 4,643, 4,716 | 7,958, 9,031 | |

In that other series, d8de80f gave 4,835 and 6,107 with 4 relays, 5,956 and 6,651 with 8, and 5,798 and 4,055 with 12.

The same link on 9 cores of the shared machine (load 26 to 43), 4.1 GB, one run each. Polaris Relay is short of processor
time there.

| Mover | Overall | Sustained |
| --- | --- | --- |
| Polaris Relay, 3 relays; 4 relays | 4,461; 4,316 | 6,684; 6,667 |
| HDTN, 8 process pairs, rate set to 98% | **5,415** | 9,468 |
| Single instance: Polaris Relay, 1 relay; a later run, in which a relay and its store peaked at 532 MiB | 3,398; 2,217 | 4,577; 2,700 |
| Single instance: HDTN at 60% (20, 40, 80 and 98% gave 1,709, 3,032, 3,095 and 2,874) | 3,439 | 5,819 |
| Single instance: GridFTP with 128 streams, stopped after 22 s | 208 | 219 |
| The same with the bytes in one file | 3,596 | 6,300 |
| Single instance: rsync, stopped after 22 s | 70 | 81 |

Twice the best peer is still **missed**: the ratio to the best TCP peer is 1.85 to 2.02 on 6 GB and 1.48 on 18 GB, and
HDTN with a hand-set rate is ahead on 9 cores. Twice its 5,415 would exceed the link's rate.

Polaris Relay at 1 Gb/s, MTU 1500 (ceiling 955), 2 relays, the same 9 cores (load 26 to 54), RAM disk unless stated:

| Condition | Overall | Sustained |
| --- | --- | --- |
| 189 files of 32 MB, ext4 (the first run at d4f5edf) | 909, 910, 911 | 952, 949, 953 |
| 10 s up and 10 s cut, 6 GB; its first five periods at d4f5edf | 764; 790 | 793; 797 |
| One 6 GB file | 902 | 953 |
| 10,000 files of 10 kB, ext4 | 117 | 172 |
| 2 GB at 0%, 0.1%, 1%, 3%, 5% loss | 865, 857, 835, 811, 791 | 976, 985, 960, 927, 901 |
| 2 GB at 20 ms, 300 ms | 926, 726 | 948, 914 |
| 2 GB with a queue of 5 ms, 500 ms | 833, 836 | 944, 992 |
| 2 GB with 5% reordering | 821 | 946 |

## All four movers in one run

bbfb776, an idle 32-core machine, 10 Gb/s, 6 GB, movers alternating. Overall Mb/s: Polaris Relay with 8 relays 6,517, 6,840
and 6,342; HDTN with 8 pairs at 98% 6,273, 6,244 and 6,282; rsync 3,274, 3,328 and 3,459; GridFTP 3,262, 2,870 and 2,862.

## Parallel S3 PUTs

The Rubin Observatory sends each detector's file as one S3 object. `movers/s3.py` does so with 32 curl connections over TLS and
BBR to MinIO, whose settings we did not tune. 1 Gb/s, MTU 1500, 32 MB files, RAM disk, a machine with a load of 50 to 110, one run each. Mb/s of uptime,
overall and sustained:

| Link | Polaris Relay | S3 PUTs |
| --- | --- | --- |
| Steady, 3.2 GB | 870, 955 | 748, 903 |
| 10 s up and 10 s cut, 2.6 GB | 608, 683 | 482, 631 (66 of 80 files when the run was stopped) |

The 608 is below the earlier 764, so we ran the transport of release 0.3.0 and this one at the same time, with 8 s up and 8 s
cut. Their medians were 669 and 713 Mb/s, which points to the load. [brief-cuts.md](brief-cuts.md) has S3 on a slow link.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`goodput.py MOVER...` sends the same files over the same packet-level link with each mover. *Overall* goodput includes connection
set-up, and *sustained* goodput covers 25% to 85% of the bytes. Both are in Mb/s of the link's uptime. The `s3` mover is the Rubin
Observatory's method: parallel PUTs over TLS to MinIO. **Each figure is a single run**, at ~09d16b0 or earlier unless it names a commit.

| Link and files | Overall (sustained) | S3 PUTs | Target | Machine |
| --- | --- | --- | --- | --- |
| 1 Gb/s, 3.2 GB in files of 32 MB (76ed1c9) | 859 (940) | 748 (903), loaded | The ceiling is 955 | Idle, RAM disk |
| The same with 2.6 GB, 10 s up and 10 s cut | 608 (683) | 482 (631) | 750, **missed** | Loaded, RAM disk |
| 1 Gb/s, 10,000 files of 10 kB, four relays; two relays (~497437d) | 150 (280); 114 (180) | | 440, **missed** | Idle, RAM disk |
| 10 Mb/s, files of 320 kB, 3% loss, 8 s up and 1 s cut | 8.09 | 8.04 | 8 | Loaded |
| The same with 1% loss, 10 s up and 3 s cut | 8.04 | 7.26 | 8 | Loaded |
| The same with 3% loss, 8 s up and 3 s cut | 7.51 | 6.17 | 8, **missed** | Loaded |
| 10 Mb/s, 3% loss, cuts that reset the connections (`--reset`), 12 s up and 2 s cut (~c5c05df) | 8.10 (8.36) | | 8 | Loaded |
| The same with 8 s up and 1 s cut | 7.38 (7.53) | | 8, **missed** | Loaded |
| The same at 5 Mb/s, 10 s up and 2 s cut | 3.68 (3.89) | | 4, **missed** | Loaded |
| The same at 2 Mb/s, 2% loss, 13 s up and 2 s cut | 1.42 (1.55) | | 1.6, **missed** | Loaded |
| 10 Gb/s, MTU 9000, 6 GB, four relays, as `polaris init` gives a site of one host; one relay (~96adb7a) | 6,282 (9,450); 4,607 (7,022) | | 8,500 sustained | Idle, RAM disk |
| The same without storage (`transport.py burst`, median of three images) | 6,700 | | | 16 idle cores |
