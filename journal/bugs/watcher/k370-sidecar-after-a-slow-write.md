# K370: A sidecar that followed a slow write by over 10 s missed its image (superseded)

The code and the tests that this entry describes were replaced by [stated exposure keys](../../decisions/exposure-keys.md). Its trigger has not been run since.

**Found by.** An independent tester. It was a regression from K342.

**Symptom.** With `--file-count 4`, `night/E1_D00n.fits.fz` grew for 35 s, and `night/E1_meta.json` followed 13 s later. The image had been submitted 3 s earlier. The sidecar was archived alone, and the image stayed partial without notices.

**Cause.** K342 counted the 42 s from the first write for every missing file. Late detectors join their image, but a late sidecar joins only if its stem or directory names it.

**Fix.** K342's change is undone for an exposure that has every detector of its reference, or no reference: it waits 42 s from the end of the write.

**Open.** An exposure that also lacks a detector, as with a `--file-count` that is lowered for a dead one, waits from the first write. The longer wait would bring back K342, because the missing file may be the detector.

The shorter wait also applies to an exposure with every detector if one of its sidecars changes meanwhile, as an independent tester showed. With `--file-count 5`, the FITS files grew for 20 to 35 s, a line was appended to `E1_log.txt` 7 s later, and `E1_meta.json` followed after another 7 s. The image was submitted with four files and stayed partial. The final log and `E1_meta.json` were archived separately. No bytes or alerts were lost.

That is a regression from K363's fix, which starts the snapshot's timeout at the first write: `spool._examine_losses` then makes a snapshot with a changed sidecar due. K363's fix is kept because the old bug was worse: it stored an image with the next exposure's sidecar. No fix was attempted for this trigger. The snapshot could use `readout_time` while `_lacks_only_sidecars` holds, which is untested.

**Cost.** As before K342, if the sidecar never comes after a write of about 17 s or more, the image is declared after its deadline, and its batch waits `seal_timeout_s`.

**Test.** `tests/client/test_watch_timing.py::test_slowly_written_exposure_waits_for_its_sidecar`, with an expected failure for a missing detector, and `test_slowly_written_exposure_with_a_log_waits_for_its_last_sidecar`, with one for a changed sidecar.
