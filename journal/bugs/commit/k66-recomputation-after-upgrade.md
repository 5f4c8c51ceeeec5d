# K66: A batch of an earlier release cannot be recomputed (open)

**Found by.** A review.

**Symptom.** Today's pipeline gives other bytes for a batch that release 0.3.0 stored. If that batch is corrupt at every ledger
and gateway of all sites, it stays lost. No second version is served, because the digest is checked.

**Cause.** Corrections keep the ID `builtin-1`. Those of K94 to K107 do so too.

**Fix.** None. Only the earlier code, with the earlier versions of its libraries, gives the earlier bytes. A new ID for each
correction would not recompute them either, unless every wrong version stayed installed, and it would leave upgraded clusters on
the wrong one (`../../decisions/registration.md`). Stored batches are never rewritten.

The loss is not silent. In the simulator, the processing site logs both digests as an error, `verify` reports the batch as missing at
every site, and the sites that never had it count the image as overdue. No ledger or gateway takes the other bytes
(`tests/publication/test_restoration.py::test_batch_stays_absent_if_a_later_release_recomputes_other_bytes`).

**Test.** `tests/pipeline/test_known_limits.py::test_batch_of_release_0_3_0_can_be_recomputed`, which is expected to fail.
