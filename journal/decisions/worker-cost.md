# The workers' cost: shared calls, fixed costs and prepared references

**Result.** An empty pipeline costs 1.4 ms a file in a mosaic and 2.8 ms for a single-file image, where it cost 4 to 10 and 14. The budget of 0.3 ms is missed.
The built-in pipeline costs what it did in release 0.6.0 again, with unchanged results. With its field announced, a 6 GB image takes 20 to 21 core-seconds after the readout
instead of 28. The target of 15 is missed, also after [two passes were saved](#fewer-passes-over-the-pixels).

All figures are CPU times from three cores of a shared virtual machine at load average 70 to 190. One command varied twofold within a minute, so
compared versions ran **at the same time on one core**, which gave ratios that repeat within about 7%. Figures from different tables cannot be compared.

## Shared calls

Each file needed a turn of the relay's loop and a wake-up of a worker, whose caches were cold by then. A call now has up to 64 jobs and 2 MB, and one reply.

| Option | Why not, or how |
| --- | --- |
| A reply for each job, with the next job already sent | The culprit is known, but the relay still wakes for each file. Not built. |
| One reply, and after a failure every job runs alone | A hang would cost a fourth timeout, and the three attempts just fit the deadline. Not built. |
| Progress in shared memory | Needs a memfd or a temporary file. Not built. |
| **One reply, and a byte in a pipe before each job** | The relay does not poll the pipe. It counts the bytes after a crash or a timeout. |

- The worker ends a call after 40 ms, so no estimate of a job's duration is needed, and a slow pipeline gets single jobs.
- A call takes at most the queue's length divided by the workers, so the last jobs of an image spread over all of them.
- After 1 s the other jobs of a call return to the queue. The first draft returned the running one too, which would have let one hanging file occupy every worker.
- A crash loses up to 40 ms of finished results, which run again without a charge.
- Issuing twice as many small runs from the task scheduler was written and dropped unmeasured. It would double the work that a fresh image cannot pass.

| `image_cost.py`, one ledger a site, workers of both sites | Core-ms an image | For each run |
| --- | --- | --- |
| 189 files | 536 | 1.4 |
| One file, 31 images a second | 5.5 | 2.8 |

These include the next section's gains; the shared calls were not measured alone. At 31 images a second most calls presumably have one job.

## Fixed costs

Median milliseconds for a job in one process. The inputs are stored files, so each is hashed twice.

| Frame, pipeline | 0.6.0 | ca900d3b | Now | Now, with a cached reference |
| --- | --- | --- | --- | --- |
| 110 pixels a side, empty | 1.77 | 1.82 | 1.25 | 1.15 |
| 200, 9 alerts, built-in | 10.1 | 10.1 | 9.1 | 9.0 |
| 400, 52 alerts, two runs | 13.8, 14.0 | 15.6, 14.3 | 14.2, 13.3 | 12.9, 12.8 |
| 560, 315 alerts | 24.6 | 27.1 | 23.2 | 22.2 |
| 4,000, 53 alerts, before the last changes to the loops | 164 | | 163 | |

The immediate predecessor of this work, which has the later fixes of the subtraction, took 16.4 ms at 400 pixels beside 12.5 for 0.6.0.
The profile is flat: no line had over 7%, and about 3,000 small numpy calls take most of the time. Every change keeps the order of the arithmetic.
The detections of 400 seeded frames of `subtraction_rates.py`, of all kinds, have equal hashes before and after.

| Change, in microseconds under cProfile | Before | After |
| --- | --- | --- |
| `_measure_surroundings` as one flat loop, with a maximum over integer bits (400 pixels) | 400 | 160 |
| `_search_windows` with a vector test of 64 pixels for a peak (560 pixels) | 1,630 | 820 |
| `_sample_curvatures` with unsigned indexes (400 pixels) | 260 | 175 |
| `_measure_shapes` without arrays for three values (400 pixels) | 340 | 220 |
| `_list_runs` without row views (400 pixels); no gain seen at full size, which is bound by memory | 235 | 180 |
| Validation without `numpy.isin` and `numpy.any` (400 pixels) | 630 | 350 |
| WCS keywords classified once (two headers) | 980 | 620 |

Early returns without saturated pixels, hidden peaks or unsearched areas, and a compiled `_read_pixels`, were not measured singly.

Wrong guesses in `_search_windows`: a test of each row through row views gained under a fifth, and a vector test against the limit alone gained nothing over a scalar one,
presumably because nearly every row passes it.
numba on Python 3.11 failed to type two assignment expressions in loops, with "Type of variable cannot be determined".

## Prepared references

| Option | Assessment |
| --- | --- |
| Shared memory for all workers of a relay | Any worker could use it. It adds a copy and 16,000 page mappings a file, and the parsed headers would still be private. Not built. |
| The file's bytes beside its pixels | Half as much memory again. Not built: the file is opened and verified only if a pipeline asks for `path`. |
| **A cache in each worker, and a preference in the pool** | A job goes to the holder if that is idle or reaches it first. Otherwise another worker reads the file, which is no slower than before. |

- A job consumes an announced reference without a copy. Only one that recurs within 120 s is kept and copied, so a survey of new fields pays nothing for the cache.
- A full cache admits nothing. Eviction of the oldest would give no hit at all when 1,200 cameras cycle through too small a budget.
- An entry is added after the second hash of its job, and is valid only for the same inode, size and modification time. Bit rot of a cached file is left to the scrubber.
- `LossyRegions` reads the pixels after the pipeline, which may have overwritten them. It is bound to the pipeline's copy, or results would depend on the cache.
- The summit's ledger sends `ReferenceNotice` straight to the relay that placement names. The summit is upgraded last, so no relay of 0.6.0 gets one. If that relay is down, nothing is prepared.
- The benchmark found that a worker with a full cache took all queued preparations and cached none. It now passes them on.

`pipeline.py --profile full --detectors 6 --workers 2 [--announce]`, one run each, in core-seconds scaled to 189 detectors:

| Image | Not announced | Announced: before the readout | After it |
| --- | --- | --- | --- |
| First | 48.5 | 33.4 | 47.3 |
| Second, third | 28.4, 27.7 | 6.0, 7.2 | 20.2, 21.1 |

The benchmark hashes the science file twice, for about 2 core-seconds that a relay's memory copy avoids. The first image pays for the first touch of each page,
which is slow on this machine, and six files exaggerate that for the working arrays but not for the cache. **Preparation at the declaration therefore costs the first
image CPU time**, and gains only where cores are idle during the upload. A full-size image has not run through a cluster with it. `reference_cache_gb = 0` turns it off.

## Fewer passes over the pixels

With 32 busy cores the workers are bound by memory: compiled loops took 125 of their 172 core-seconds, and page faults 6. So the passes count, not the instructions.
A full-size job with a prepared reference now takes **7 to 11% less** (127 and 179 ms before, 119 and 160 after; pairs on one core at load average 30).
Scaled from 20 to 21 core-seconds, that is about 18.5. The target of 15 is still missed, and no run on 32 cores followed.

| Change | Milliseconds under cProfile: before, after | Results |
| --- | --- | --- |
| The refinement's pass also subtracts the background, and records the maximum of each row in each cell, so the peak search reads almost no pixels | 12.5 + 4.6 + 3.2, 15.2 | The levels come from the uncorrected samples minus the scale term. `subtraction_rates.py` meets every target. |
| The Rice decoder reports the tiles with eight differences of 0, and only those are searched for horizontal runs | 16.5 + 5.9, 17.0 + 2.3 | Equal bytes |
| Uncompressed pixels are read without astropy | A 384-pixel job: 1.05 times that of 0.6.0, then 0.87 to 0.89 | Equal bytes |
| A worker faults in its heap after each preparation, because the reference has taken the free part | First image after the readout: 63 and 24 core-seconds, then 30 and 40. The machine was too noisy for a conclusion. | |

A whole job on a 384-pixel Rice file costs 1.02 times what it did in 0.6.0. The subtraction alone still costs 1.46 times as much on those frames (9.4 against 6.5 ms), in small numpy calls.

- The filter is bound by arithmetic on one idle core: 11 to 15 ms whether or not the image is in the cache. Aligning its arrays to 64 bytes gained nothing.
- Fused multiply-add would halve its instructions, but a processor without it would either round differently or call a library for each lane. Not built.
- A job whose reference is prepared in a busy worker goes to an idle one, which reads the file again. We estimate a third of the jobs at moderate load, and did not measure it.
  Waiting for the holder would add up to one job's time to the batch; shared memory would not.

## What remains

| Item | Cost | Idea |
| --- | --- | --- |
| Both filters of a full detector | 36 ms | Non-temporal stores were [tried](pipeline-vectors.md). |
| Decoding and masking the science file | 17 + 2 ms | |
| Refinement and background | 15 ms | Fit the refinement on filtered stamps first, and apply it in the pass of the filters. |
| The reference's sky level and stars | Under 2 ms, 5% of a small job | They are not cached: the plug-in interface has no state for a reference. |
| An empty job: WCS, time, band and header of the science file | About 0.6 of 1.15 ms | Compiled header parsing, or reuse among the files of an image. |
| A new exposure time through `astropy.time` | 0.22 ms | ERFA directly takes 0.006 ms. `image_cost.py` repeats three times, and does not show this. |
| A task and two `Path` objects for each run in the relay | About 0.06 ms | A callback in place of the task. |
