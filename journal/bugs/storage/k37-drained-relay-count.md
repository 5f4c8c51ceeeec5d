# K37: `object_count` was 0 for a relay with the only copy of a file

Found by an independent tester. The documented removal of a drained relay lost the files of an unsealed image. A paused relay also
showed 0.

**Cause.** The count was the number of claims in the current report. Files without a manifest have no claim, and a silent relay
has no report.

**Fix.** The count is null without a report, or before the summit has read the relay's declarations. It includes open objects with
unsealed files on the relay, and manifests without a receipt for which the relay has confirmed no share.

**Test.** `tests/simulation/test_draining.py`.

**Cost.** A drain waits until the open images are sealed, for up to `seal_timeout_s`.

**The finder's script.** It waits 40 s for the drain and then expects one batch with every detector. Since K15 the image is sealed at 50 s, so
the script fails with three detectors in a supplementary image. Its replacement requires the drain to end, always removes the relay, and requires
each detector's alerts once over the image and its supplementary images. That passes.

**Checked again (T9).** A replacement that also fetches the image and compares every byte passes: the drain ends when the image is sealed, with no file left on the relay.
The script for a deleted second copy (K319), which had failed once under load, passed twice at a load average of about 80. That failure was not reproduced.
