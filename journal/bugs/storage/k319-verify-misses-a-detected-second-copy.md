# K319: `verify` passed while a second copy that the relay had already missed was absent

**Found by.** A review of K80's case, which failed in 4 of 13 runs.

**Symptom.** One of a site's two copies is deleted. `verify` exits with 0 before the copy has been made again. That takes about 1 s, or 15 s for
one of the copies of a single file, and has no limit while the copying stalls.

**Cause.** A verification reported a file as missing only if the index still listed it. The relay's periodic audit, a read or an earlier
verification removes that entry. A quarantined copy had the same effect.

**Fix.** The object's catalog row keeps the name and digest of a missing or quarantined file until the file is stored again, and the share reply
names it in `lost`. The ledger reports it while the site holds fewer copies than it expects, so a second copy that is no longer due is no problem.
Release 0.5.0 ignores both new fields, and its rows and replies decode with their defaults.

**Rejected.** Reporting every second copy that is due and absent would fail `verify` for a minute after each image and after each disk replacement.
`status` counts those copies. Reporting a loss after its repair would call an intact copy missing.

**The case.** K80's case also fails when the site replaces the copies before `verify` reads them, which is the right answer. Of 9 deletions before the fix,
2 gave status 0 with the copy absent, and 5 with it already replaced. Of 24 after the fix, none gave status 0 with the copy absent.

**Tests.** In `tests/simulation/test_repair.py`: `test_verification_reports_a_lost_second_copy_until_it_is_made_again` and
`test_verification_ignores_a_lost_second_copy_that_is_no_longer_due`. Also
`tests/storage/test_file_store_corruption.py::test_verification_reports_a_deleted_file_that_is_not_repaired_yet`.

**Cost.** One name and digest in the relay's catalog for each lost file. A relay that loses its catalog forgets them.
