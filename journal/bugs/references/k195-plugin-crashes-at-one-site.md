# K195: a plug-in that crashed at one site failed its detectors

**Found by** a review, and reproduced on a local cluster.

**Symptom.** A plug-in imported at both sites, and raised an exception in every run at `main`. Each batch had only `failed` detectors, although `base` had results.

**Cause.** The proposer took the first result, and a pipeline that crashes finishes first. No worker can tell a fault of its host from one of the file.

**Fix.** The proposer compares the two sites. A result with crashes waits for the other site's while that site is reachable, and the one with fewer wins.
Batches cannot gain a status, so a crash is recognized by its reason, which earlier releases word alike.

Two options were rejected on paper. Treating repeated crashes as a fault of the relay would hold a batch forever if the files are the cause. Merging
the two results by detector would give a batch that neither site can recompute.

**Test.** `tests/publication/test_result_choice.py`.

**Cost.** A file that crashes the pipeline at both sites delays its batch by `failover_threshold_s`. If the other site is slow, as on the backup link, the batch
waits until the image is 40 s old, or for 60 s if it is late. If that site is unreachable or takes longer, the detectors fail with their reason, and need `polaris reprocess`.

The wait lasts at least 10 s, so an image whose first result comes at an age of 50 to 60 s can be late, and is flagged as such. A shorter wait would
meet the deadline only with a batch that lacks the alerts. It ends as soon as the other result arrives.
