# CPU cost of the pipeline

## Problem

The target is 45 core-seconds for a 6 GB image, 238 ms a detector. Stand-in files are 100 times smaller, so fixed costs
dominate there. All figures are CPU times on a shared 32-core AMD EPYC virtual machine, at load average 50 to 110 unless
stated. Only figures in one row or one table were measured side by side.

## Roofline for one detector of 16 Mpx

| Stage | Bound (ms) | Basis | Profile (ms) |
| --- | --- | --- | --- |
| Map and hash two files | 14 | BLAKE3 at 4.4 GB/s | 20 |
| Decode two files | 60 | [rice-decoding.md](rice-decoding.md) | 127 |
| Two filters and the subtraction | 30 | Two copies of 64 MB at 12 ms, one subtraction at 5 ms | 92 |
| Background and peak search | 10 | Two passes over 64 MB | 29 |
| Stars and tolerances | | | 8 |

## Changes

| Change | Before | After |
| --- | --- | --- |
| numba Rice decoder, for each file | 238 ms | 59 ms |
| glibc keeps freed arrays, stand-in file | 9.9 to 11.5 ms, of which 1.1 in the kernel | 8.2 to 9.0 ms, of which 0.2 |
| glibc keeps freed arrays, kernel time of a full file (separate runs) | 105 to 263 ms | 2 to 15 ms |
| Stars from one eighth of the rows (separate profiles) | 21 ms | 2 ms |
| `MAP_POPULATE` for both files (separate profiles) | 39 ms | 20 ms |
| The last two together, whole task | 308 to 335 ms | 286 to 301 ms |

The first version of the row sample computed wrong row numbers. Every test passed, because none used a large frame. The
benchmark's own check caught it, with a purity of 24%.

Keeping freed arrays costs 300 MiB for each worker that has processed a full file, so a worker trims its heap after two
idle minutes.

Headers are parsed on demand, and a plain tangent projection goes straight to wcslib (0.3 ms) without an
`astropy.wcs.WCS`. Both were there from the first version, so their gain was not measured. In a stand-in file's profile,
decoding, star matching, filtering, background and opening the files each take 12% to 22%; no stage dominates.

## Filters

Both filters of one task; each alternative ran alternately with OpenCV.

| Implementation | 4,000 x 4,000, median (ms) | 400 x 400 (ms) | Cutout (ms) |
| --- | --- | --- | --- |
| OpenCV `sepFilter2D` | 100 to 105 | 1.0 to 1.2 | 0.11 to 0.15 |
| numba, row by row, four taps a pass | 77 | 1.3 | 0.29 |
| Strips of 16 rows times banded matrices, with OpenBLAS | 141 | 2.3 | 0.37 |
| numba, row by row, seven unrolled taps a pass | 58 | 1.0 | 0.19 |
| The same with fused multiply-add | 62 | 0.7 | 0.12 |

The matrix version was expected to take 25 ms, from the processor's peak rate, and was the slowest. OpenCV's time for each
pixel is the same in cache as out of it, so strips would gain nothing there. The seven-tap loop is used. Fused
multiply-add stays off: it gains nothing on full files, and would make the rounding depend on the processor. A whole task on
a full file took 250 to 318 ms (median 267) with this loop, and 296 to 316 ms (median 305) with OpenCV.

## Result

`benchmarks/pipeline.py --profile full --detectors 32 --exposures 4` gave 76.6, 50.4, 49.4 and 47.7 core-seconds an image
at load average 50. The first figure includes each worker's first use of its memory, spread over only eight files. The
target of 45 is missed on a busy machine; an idle one was not measured. About half of the time is decoding.

Two more changes showed no gain together (median 265 ms against 270 ms, within the noise) and were dropped: subtracting inside the filter
loop, and decoding the last two codes of each Rice block from one load.

## The first image

A worker's first full-size file took 1.1 s, of which 0.9 s was in the kernel, against 0.2 s later. The virtual machine's
host backs a page on its first touch, at 0.3 to 0.7 GB/s, and a worker touched four arrays of 64 MB and one of 16 MB.

| Version | First file, four alternating runs (ms) | Next two files (ms) |
| --- | --- | --- |
| 724a9bb | 1,017, 969, 801, 761 | 209 to 237 |
| Filters in place, a bit for each visited pixel, and the 128-lane decoder | 634, 214, 780, 482 | 138 to 257 |
| And the memory faulted in 1.5 s earlier | 188, 189, 203, 160 | 172 to 198 |

Filtering in place overwrites the pixels that the saturation test reads, so one more pass (4 ms an image) first lists the
bright ones. That pass also finds undefined pixels, which used to repeat both filters. By itself the change took a file
from 201 to 288 ms down to 177 to 214 ms (separate runs), and two workers from 650 to 382 MiB.

The fault-in starts with the first chunk of a large science file, for one idle worker a file. It moves the cost off the
critical path and does not remove it. Doing it when a worker starts would hold 140 MB for each worker of a stand-in
cluster, and would not help after the two idle minutes that release the memory.

`benchmarks/pipeline.py --profile full --detectors 16 --workers 2`, three alternating runs at load average 43 to 54, in
core-seconds scaled to 189 detectors. The first image counts the memory of 24 workers.

| Version | First image | Later images |
| --- | --- | --- |
| 724a9bb | 63.9, 58.0, 64.6 | 36.9 to 42.2, median 40.5 |
| Now | 39.2, 43.2, 41.6 | 26.5 to 35.6, median 32.0 |

## Cutouts at real size

A request decodes both files for up to 128 alerts. All cutouts of an image with 10,000 alerts cost 17 to 20 core-seconds
(28 to 29 at 724a9bb; 16 detectors, scaled).

With 40,000 alerts on four detectors, a subtraction takes 0.35 s, at 99.7% completeness and 100% purity. Sending their
3.1 GB of packets to one broker took these CPU seconds: 42 in the pipeline workers, 11 in each of two relays, 13 in the
gateway's main process, 11 in its worker and 12 in the broker. Eight requests run at once, so no stage needs more than a
35 s cadence, provided that a gateway worker serves at most three brokers. That was not seen end to end: the whole cluster
ran on two cores, and took 81 and 115 s. A cache of decoded images would save only the workers' time, and was not built.

## Why a cluster's workers cost twice as much

A site's workers took 55 to 67 core-seconds an image in a cluster on one machine, against about 30 in the benchmark. The
suspects were page faults, thread pools, the copies in shared memory and the reference.

Each job logged its resource usage, in a four-site cluster with 24 full-size files on a RAM disk and in a bare pool. Both ran
at load average 100 to 150. Times are CPU milliseconds a file.

| | Whole job | In the kernel | Map and hash | Decode both | Filters | Page faults | Threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cluster, three later images | 194 to 232 | 23 to 31 | 16 | 83 to 109 | 61 to 69 | 960 to 1,160 | 1 |
| Bare pool, four later images | 186 to 212 | 16 to 21 | 21 to 24 | 72 to 87 | 61 to 68 | 940 to 1,000 | 1 |

A job does the same work in both. The difference is how many run at once. `benchmarks/pipeline.py --profile full` on an idle
32-core virtual machine, without any cluster, gave these core-seconds an image in six runs, three each of b6d7635 and f54bf19:

| Workers, and files | First image | Second image |
| --- | --- | --- |
| One file at a time | | 38 to 56 |
| 4, 16 | 47 to 88 | 42 to 53 |
| 32, 128 | 74 to 127 | 76 to 81 |

A cluster on one machine runs 16 workers at each of two sites beside the relays, so it lies between those rows. Shared physical
cores and memory bandwidth both fit this, and the machine has no counters to separate them. A worker's first use of its memory
adds 0.66 s, or 11 core-seconds for 16 workers, to the first image and to one after two idle minutes.

Not built: filtering in strips that stay in the cache, which would show whether bandwidth is the limit. [Built later](worker-cost.md): decoding the
reference before its science file arrives, which would take a quarter of a job off the critical path for 64 MB a detector.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`pipeline.py` measures the CPU time, completeness and purity of the built-in subtraction on a synthetic sky. With 60 MB frames,
completeness is 99.7% and purity 100%. The ratios below come from two processes that ran the same files alternately.

| Measure, loaded machine | Result | Method |
| --- | --- | --- |
| CPU time for 60 MB frames, as a ratio to release 0.3.0 | 1.09, 1.07, 1.11 | 735 files, ~ffab2b1 |
| The same for 6 GB frames | 0.97, 0.93, 0.98 | 30 files, ~ffab2b1 |
| Peak resident memory of a worker with 6 GB frames | 525 MiB (release 0.3.0: 397) | The same |

## Verifying the inputs twice

The [audit](promise-audit-0.5.md) flipped a bit of a reference after a worker had hashed its mapping and before it decoded it. The batch had slightly wrong
fluxes and the status `ok`. Reading a private copy would be exact, but every worker would then hold both files whole, and a mosaic has gigabytes. The worker now
hashes its mappings again when the job ends, also after an error. A repair replaces the file and leaves the mapped one damaged, so the second hash still fails.
At the 4.4 GB/s above, this adds about 7 ms for each stored file of 32 MB. That is computed, not timed. A science file that is read from the relay's memory is not hashed.

A gateway's watch lists stay mapped for as long as a stream uses them, and bit rot reaches such a stream if the kernel drops a page and reads it again.
`OpenSelection.verify_segments` therefore compares a fast checksum before each batch and search.
