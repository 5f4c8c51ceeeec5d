# K813 to K816: A program's inputs were shared, stale or awaited for ever, and its table was misread

**Found by.** Independent testers, and a review for the exposures that share a key.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K813 | A change to `{science}` reached the next extension and attempt. | Each run got a hard link to the job's copy. | Each run's file is written from the verified bytes. |
| K814 | A FITS table with a detector card was no sidecar, and a rewritten sidecar came in its oldest version. | `header_names` counted as pixels. Manifests were read in sequence order, which is by epoch and not by time. | The client's own finding decides. Versions are ordered by modification time, and exposures of one key get the nearest. Manifests of one submission count as one exposure. |
| K815 | No batch, if a header-only version had the science file's name. | It was written as a sidecar to the path of `{science}`. | No sidecar has an image file's name. |
| K815 | No batch at a relay with a full disk. | The run waited for the stored manifest. | The relay keeps the manifests of its latest 256 queried images in memory. |
| K815 | No batch while a sidecar's only copy was on a dead host. | The summit's loss report ended only the wait for science files. | Ledgers pass it to their relays. The program runs without the sidecar, and the batch says so. |
| K816 | A row whose label starts with `#` vanished, a logical null became false, and `1.2e+01` was no integer. | The readers. | A `#` line with every column and numbers in the required ones is a row. The stored bytes give the null. An exact integer may have any notation. |

**Wrong guess.** The order of the manifests explained only the supersession. A manifest has each name once, so the rewritten sidecar followed in a second one, after the run had started.
The first manifest now takes the newest version (`tests/simulation/test_keyed_images.py`).

**Rejected.** Failing the detectors of a lost sidecar, as for a lost science file: one telemetry file would cost every alert of the image, although most programs read no sidecar.

**Cost.** A mosaic's file is written once for each extension, and not once for the job.

**Tests.** The last four of `tests/pipeline/test_external_command.py`, and `test_external_calibration.py::test_each_run_gets_the_stored_bytes`. All failed first.
