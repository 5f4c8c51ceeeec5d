# K229: An image was never saved if a relay lost a file that the camera had changed

**Found by.** An independent tester.

**Symptom.** In an outage, the camera edited a held file, and one summit relay then lost its disk. The new version got its alerts in an image of
its own. The unchanged files got no notice, and `polaris abandon` did not return.

**Cause.** The sealed manifest names the lost bytes, so the image reaches no milestone.

**Fix.** The watcher journals that a sealed file is lost. Once batches have results for the other files, it releases them. They are archived
again without alerts, and get their notices.

`abandon` with the file's name then gives it up. The summit seals a manifest of late files that lists the other files of the damaged manifest, and
names that one in `replaced_sequences`. Milestones, eviction and `verify` use the replacement, and a status lists the old manifest without the lost file, so
no client takes it for saved. Without the name, `abandon` exits with 1 and names the file, because its camera may still have it.

**Rejected option.** A receipt for the damaged manifest could ignore the abandoned file. But a ledger that has not heard of the abandonment would read
such receipts as copies of every file, and report them as saved.

**What remains.** The lost bytes are gone, so the camera's new version is an image of its own, and no one image has the whole exposure. The tester's script
reports that, and so still exits with 1. K347 and K348 cover buckets and rival images.

**Cost.** A watcher stores the remaining files twice. A node of release 0.5.0 drops `replaced_sequences`, so every node must be upgraded before a sealed
file is abandoned.

**Tests.** `tests/node/test_watcher_lost_file.py` and `tests/simulation/test_abandoned_losses.py`.
