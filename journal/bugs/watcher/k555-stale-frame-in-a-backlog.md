# K555, K556: A backlog published a stale frame and withheld its original (K555 fixed, K556 open)

Found by an independent tester. The watcher started on 24 files, of which a late one repeated the pixels of the oldest. The repetition got
the alerts, with the later exposure's time, and the original was withheld as `repeated_pixels`.

**Cause.** A scan takes the newest files, and only the files of one scan are ordered by age for the journal. An optimization had lowered the first
scan's limit from 512 files to 16, so that uploads overlap the inspection of the others.

**Fix.** That optimization is removed. A scan's first upload again waits for the inspection of all its files. With it, the first of 189 files had arrived after 0.13 to 0.19 s, and before it after about 0.5 s ([measurements](../../decisions/ingest-streams.md)). They were not repeated.

**Rejected.** Scanning the oldest files first would delay a new exposure behind the backlog (K33).

**Open (K556).** The same happens if the limits of a scan, 512 files or 512 MiB, separate the two files. A fix needs a pixel
sample of every older file before the newest is assigned.

**Test.** `tests/watcher/test_changed_identity.py::test_stale_frame_in_a_backlog_is_withheld_and_its_original_published`. `two_scans` is the expected failure.

## K559: A later preview takes the slot (open)

An independent tester saw a backlog in which a later, binned or cropped preview of a detector got the alerts, and its original was withheld by name. It depends on a race, and probably has the
cause of K556: a backlog is read newest first. It has no test.
