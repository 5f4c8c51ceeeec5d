# K796: a cut-off gateway presented withdrawn alerts as standing

**Found by** an independent tester. For a whole ocean outage, `alerts ALERT_ID` and `fetch --batch` named no withdrawal, although `base` had committed one.

**Cause.** Both routes skipped the completeness check if the gateway had the batch, as if an answer about a stored batch could not change.

**Fix.** "Not withdrawn" is a negative answer. Both routes wait for the catch-up as a search does, and otherwise add `Polaris-Complete: false` and a warning. A known withdrawal is complete by itself.
The client prefers a complete reply, and else returns the batch with `may_be_withdrawn`. A packet download writes no file for such a batch and exits with 75, because its file names are its state.

**Rejected.** Status 503: the batch itself is right, and a subscriber beside a cut-off gateway still needs it.

**Cost.** A batch request at a gateway that is not current takes 2 s. If no gateway is current, a client of 0.7.0 fails a lookup with 75.

**Test.** `tests/search/test_withdrawals.py::test_cut_off_gateway_does_not_deny_a_withdrawal`.
