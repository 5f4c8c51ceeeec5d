# K319: `verify` passes while a second copy that the relay has already missed is absent (open)

**Found by.** A review of K80's case, which failed in 4 of 13 runs at b134a68 and 20dca5e.

**Symptom.** One of a site's two copies is deleted. `verify` exits with 0, and only the relay's log names the files.

**Cause.** A verification reports a file as missing only if the index still lists it. The relay's periodic check removes such entries. In the failing runs that were read,
the order of the log's entries suggests that this check came first. The site's other copy is intact.

**Not fixed.** No attempt was made. The relay could keep the entry's name until the file is stored again or released, or the ledger could report an object
that is due for a second copy and lacks it.

**Test.** `tests/storage/test_file_store_corruption.py::test_verification_reports_a_deleted_file_that_is_not_repaired_yet`, an expected failure.
