# K229: An image was never saved if a relay lost a file that the camera had changed (partly open)

**Found by.** An independent tester.

**Symptom.** In an outage, the camera edited a held file, and one summit relay then lost its disk. The new version got its alerts in an image of
its own. The unchanged files got no notice, and `polaris abandon` did not return.

**Cause.** The sealed manifest names the lost bytes, so the image reaches no milestone.

**Fix.** The watcher journals that a sealed file is lost. Once batches have results for the other files, it releases them. They are archived
again without alerts, and get their notices.

**Open.** No one image has the whole exposure. The original image stays unsaved, `fetch` fails for it, and `abandon` waits until its `--timeout`. Giving up a sealed file needs a manifest
that removes an entry from every site's custody. That has not been tried.

**Cost.** The remaining files are stored twice.

**Tests.** `tests/node/test_watcher_lost_file.py`. `test_lost_file_can_be_abandoned` is expected to fail.
