# K555, K556, K559: A backlog published a stale frame or a preview, and withheld its original

Found by an independent tester. The watcher started on 24 files, of which a late one repeated the pixels of the oldest. The repetition got
the alerts, with the later exposure's time, and the original was withheld as `repeated_pixels`.

**Cause.** A scan takes the newest files, and only the files of one scan are ordered by age for the journal. An optimization had lowered the first
scan's limit from 512 files to 16, so that uploads overlap the inspection of the others.

**Fix.** That optimization is removed. A scan's first upload again waits for the inspection of all its files. With it, the first of 189 files had arrived after 0.13 to 0.19 s, and before it after about 0.5 s ([measurements](../../decisions/ingest-streams.md)). They were not repeated.

**Rejected.** Scanning the oldest files first would delay a new exposure behind the backlog (K33).

## K556, K559: the same across scans, and for previews

The limits of a scan, 512 files or 512 MiB, could still separate the two files (K556). A later, binned or cropped preview also took its detector's slot (K559).
That was reported as a race, and had three causes, each of which failed a test by itself: the preview was in an earlier scan, it was first in the
declaration, or its upload finished first.

**Rule.** Of two complete files with one detector or with equal pixels, the older one gets the alerts.

- A backlog that exceeds one scan is indexed before any file is assigned (`client/watch/backlog.py`): the key and the pixel sample of each file. The order stays
  newest first, but a file's older relatives inherit its rank.
- The watcher declares an image's oldest file first. The summit classifies files in the order of declaration instead of arrival, and waits for a
  detector's first declared file as for a missing one.

| Option | Result |
| --- | --- |
| Oldest first | A new exposure waits until the whole backlog is hashed (K33). |
| Fresh files skip the index | A fresh stale frame or preview of a file in the backlog is still published. |
| Every older file with an equal sample goes first | A dead detector links all exposures, which is oldest first again. |
| Only the oldest file with an equal sample goes first | Wrong if files differ outside the sample: the original need not be the oldest. The "padded" test has that. |
| The same, but equal samples are told apart by the data digest | Chosen. A dead detector's files are hashed twice. |
| The watcher uploads files with equal detector cards one after another | Serializes every camera whose detectors have no cards. Only the summit knows the pairing. |

**Cost.** Indexing 20,000 cached files with 100 cards each took 7.5 s of CPU time on a shared machine, including the first scan's inspection. By that rate, the first upload
waits for about a minute behind K33's backlog of 151,200 files. A file of which gzip or bzip2 hides the sample is decompressed to its middle once more. Samples of touched or moved files
are now also all read before the next upload.

**A stopped upload (K559).** If the original's upload stopped for five sixths of the deadline, the image was sealed with the preview. A later file now takes the slot of an absent original only if their digests or samples show equal pixels.
Any other is withheld as `key_reused`, and the original gets the slot when it arrives. If the original is lost, that file needs a release. `tests/watcher/test_slot_claims.py` failed first.

**Tests.** `tests/watcher/test_backlog.py`.

## K716: the index delayed a fresh exposure (K33 again)

The minute that we had accepted as a cost was 106 s on real processes, and made a fresh exposure late behind K33's backlog of 151,200 files.

**Fix.** A file that was modified within five minutes waits only until the 8,192 files before it are indexed, which are 43 mosaic exposures. Its originals among all indexed files still precede it.
The other files wait for the whole index, as before. The fresh batch took 109 s before (five cores), and takes 15 s (three cores). Each ran once, on a busy machine.

**Rejected.** A cheaper first pass over every file: the wait would still grow with the backlog. No index for fresh files: the usual stale frame repeats the previous exposure.

**Cost.** Until the index is complete, a fresh stale frame or preview of a file that is over 8,192 files older gets the alerts. Its original is then withheld by name, so nothing is repeated.
`test_fresh_file_does_not_displace_its_original_in_a_long_backlog` is the expected failure.

## K715: a version waited past the deadline for a vanished original

The wait for a detector's first declared file counted from the last arrival. After a summit's loss, six gzip versions were there 20 s after the readout, and their batch came at 71 s.
The wait now also ends at five sixths of the deadline after the readout, if no relay is taking a file of the image. The batch then came at 50 s. Once the deadline has passed, the longer wait costs nothing and stays.
