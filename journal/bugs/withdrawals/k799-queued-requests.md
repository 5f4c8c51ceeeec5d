# K799, K952, K804: a request met a state that had changed

**Found by** independent testers, K952 by reading.

| ID | Effect | Cause | Fix |
| --- | --- | --- | --- |
| K799 | A queued `--supersede` whose reference was then retired withdrew good alerts with an empty batch. | Only the sealer checked that a file pairs. | The proposer, which has the final reference, commits such an image without its withdrawal and its files. `empty_reason` says why. |
| K952 | A withdrawal that had exited with 75 and "stays queued" vanished if a late file's image took its ID. | Only a running client repeated the request. | A ledger that examines the losing manifest seals it again, unless a later batch withdraws the same image. |
| K804 | Just after a site's last relay died, `reprocess` failed for good with "not every relay has pipeline". | Without a relay, the list of pipelines is empty. | An empty list is retryable. |

The ID of a cancelled supersession must still get a batch, or the chain would wait for ever. With its files it would report skipped detectors that nothing repairs.
The simulator's checker now accepts that change of a manifest, and fails if a superseding batch subtracts nothing.

A supersession whose subtraction fails still withdraws, as [decided](../../decisions/withdrawals.md): the operator has declared the old alerts wrong, and the exit status is 1.

**Test.** `tests/references/test_simulated_exposures.py`.
