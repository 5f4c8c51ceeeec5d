# K115: A listing omitted pending images while the ledger was down

**Found by.** An independent tester.

**Symptom.** With the ledger of `main` dead, `images` and `fetch --since` lacked a saved image without a batch, and exited
with status 0.

**Cause.** The client ignored `Polaris-Includes-Pending`.

**Fix.** Such a listing is incomplete in the sense of K68, so the client asks another gateway or fails with status 75.

**Test.** `tests/gateway/test_completeness.py::test_listing_without_a_ledger_is_incomplete`.
