# Light curves, coverage and histories

## Problem

"A new source with a second detection" could not be written as a filter, and an exposure without a detection left no trace at a position. The targets
were a light curve in 0.5 s, and the history of 10,000 alerts in 0.3 s, with 100 million stored alerts.

## Light curves

A non-detection needs the footprints that contain the position. Reading them from the batches would cost 2,000 reads for a deep field, so each
footprint is a row of the search index, with a negative cell that is its size class followed by its HEALPix cell at that order. A position then has 9
cells in each of 16 classes. Each batch also has one row with the labels that decide who may see it. That replaced the header lookups of searches by
instrument and by program. Delta and byte-split encodings of the cell and the position paid for the new rows: 71 bytes an alert with them, 78 without before.

Indexing had built one Arrow table for each batch, which was 4% of a cluster's CPU time with small images. It now builds one for each file. That gain was not measured.

## Histories

A batch touches every row group of its field, which for the deep field is 20 million alerts in 1,250 groups.

| Design | Outcome |
| --- | --- |
| Read the Parquet row groups | 3.4 s for the deep field, including the first compilation, and 0.2 s for an ordinary one. It remains as the fallback. |
| Decoded row groups in memory | Not built. The deep field needs 640 MB, and a dozen other fields would evict it. |
| A second index that is always written | Not built. It costs 32 bytes an alert at gateways where nobody uses it. |
| The same as a cache that exists only while histories are in use | Chosen. 0.15 s of CPU time for the deep field on a shared machine, of which 0.09 s is `preadv`, 0.03 s the loop and 0.01 s checksums. |
| That cache through `mmap` | Not built. A bad sector would be a SIGBUS in every request. |

A block is a row group sorted by declination, so an alert scans a strip of about 45 rows. The loop is compiled, because variable stars make the number of
matches, here 2 million, much larger than the number of alerts. The time grows with both the field's alerts and those matches, so a field of 100
million alerts would miss the target. A table of running totals for each source would not, but needs object identities, and repair after each late or withdrawn batch.

The first run on the idle machine, at 401ffc3b, added 0.22 to 0.35 s in the deep field and 0.11 to 0.13 s elsewhere. Three changes together then cut the constant part
from 0.10 to 0.05 s on the shared machine: converting the previous batch while idle, and removing the calls of `np.unique` for each batch and for each block (17 ms in the deep field).
The second run, at 64683f1b, added 0.15 to 0.24 s and 0.04 to 0.07 s. The first light curve after a start took 0.56 and 0.53 s, probably to open the 24 files.

"Earlier" compares the exposures' own times, because the readout time defaults to the time of the ingest, and a camera may send a backlog in any order.

The manual's first filter compared `magnitude` with `history.previousMagnitude` of any band, and an independent tester showed that it selected a red, fading
source seen in g and then in r (K642). `history.previousBandMagnitude` costs 4 bytes an alert in the cache, a CRC-32 of the band. An operand with the previous band
would have cost the same, but a survey that alternates its bands would never have matched. The figures above are from before that change.

### The first request (K644)

The first history compiled the loop and read Parquet. Loading the loop at every start would put numba into gateways where nobody uses a history, and loading it where the cache's directory exists
missed the first use. A stream with such a filter now announces itself to the query process when it opens, so the loop and the cache are ready while it waits for a batch.

With 30 million alerts on a shared machine, without numba's cache, three alternating runs of `search.py --idle-s 10` added 1.99, 1.67 and 3.44 s before, and 0.10, 0.12 and 0.14 s after.
A batch that came 2 s after the stream opened still waited 0.7 to 1.3 s, against 1.6 to 3.5 s. So does a replay that starts at once: only a cache that is always written could avoid that.

The first light curve parsed each file's metadata, 11 ms for 512 batches. The query process now opens up to 48 files when it starts. It also read every batch's header to find the withdrawals, 0.2 s
for 3,000 under a profiler. It now scans the image IDs instead whenever over 1% of the batches are new, where the threshold was 20,000 batches.
With 90 million alerts, the first light curve 5 s after that start took 0.62, 0.67 and 0.72 s before both changes, and 0.42, 0.39 and 0.45 s after; at once, 0.82 and 0.46 s. Later ones took 0.29 to 0.35 s on that shared machine.

### Timeouts of the brute-force tests

Two of them timed out once on a loaded machine. We suspected the preparation and a cold numba cache, but compiling adds only 0.65 s of CPU time. The query process has nice 19, which is 1.5% of a busy core.
On one core beside a busy loop, the first test did not end within 220 s, with a cold or a warm cache. With the loop idle a tenth of the time, it passed. The tests check results, so their fixture now gives
that process the normal priority, and all 15 pass beside the busy loop in 72 s. `tests/gateway/test_isolation.py` still checks the low priority. In production, a saturated gateway stalls its streams with a history.

## Streams

A payload must be reproducible, because a stalled stream releases it and resumes at an offset, and a history changes. The history is therefore bound to a copy
of the selector, whose key has its digest, and the stream keeps that copy until the batch is sent. Replays that wait for a history have their own slots: in the
scheduler's, a stopped query process would have blocked the other replays of the token. A request does not force the batch store's commit, which runs on the thread that
receives batches, and waits for it instead. At 22 batches of 130 alerts a second, on the shared machine, the median delivery took 0.15 s without and 0.48 s with a history.

## Completeness

Gaps in the sequence numbers were the first idea. They miss the end of an earlier epoch, say nothing about readout times, and stay for good when a manifest is
superseded. The gateway instead sends its set of batches to a ledger, which returns the exposures of all other science images. A pending image has no footprint yet, so it
counts wherever it is. With many cameras, `history.complete` is therefore often false at the first delivery.

## Covered probability

The union of HEALPix polygons overstates each edge, and needs a MOC for each detector. The client instead draws 524,288 points of equal probability along the nested curve, and tests them
against the corners. The result matched the integral of a Gaussian across two detectors within the test's 0.003.

## Wrong guess

The test of the nights first expected the sky-noise limit in a frame with 90 bright stars in 256 by 256 pixels, and got a limit 4.3 times higher. The pipeline raises
the limit until it holds on 97.5% of the detector, so it is conservative between the stars of a crowded field. With 16 stars it is within 13%.
