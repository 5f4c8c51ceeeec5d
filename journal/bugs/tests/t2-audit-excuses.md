# T2: The audit excused false replies

**Found by.** A review.

**Symptom.** A rotten or destroyed copy counted for every later "saved" reply. `missing` passed for any detector of a slow image.
A ledger's full disk stopped the deadline's clock. With two cameras, any other bytes passed. Conversely, seed 10751 failed on a
true reply of an emptied summit about the exposure that it had.

**Cause.** The checks had no notion of when an excuse ends, or of whose bytes a reply describes.

**Fix.** A rotten copy counts until its relay removes it, and a lost one for the time in which the cluster can notice. Without a
fault at the summit, a file that was on its disks after half of the deadline may not be `missing`. Only a failing sync disables a
ledger. A reply to a camera is judged by that camera's bytes, and a status by the digests that it names. Each acknowledged
exposure must be exactly one image, and a rival image passes every check of an ordinary one.

**Test.** `tests/testbed/test_audit.py`, which fails each check with one defect.
