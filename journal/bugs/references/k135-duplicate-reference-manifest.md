# K135: a duplicate manifest made a replaced reference the newest

**Found by** an independent tester.

**Symptom.** A summit ledger resumed from a pause, read an abandoned declaration of `v1` from its socket, and sealed it again. Later images used `v1`
although `v2` was confirmed.

**Cause.** The newest reference was the manifest with the highest sequence number, so duplicates were not harmless.

**Fix.** A reference's manifest lists the IDs that it replaces, and that relation orders the references. Sequence numbers only break ties.

| Option | Outcome |
| --- | --- |
| A longer delay before a resumed ledger seals | Rejected: a catch-up can outlast any delay. |
| Order each ID by its lowest sequence number | Rejected: a ledger with an old epoch can duplicate `v2` below `v1`. It remains the rule for manifests of earlier releases. |

**Test.** `test_duplicate_manifest_does_not_change_the_newest_reference` in `tests/references/test_simulated_order.py`.

**Cost.** A manifest grows by the IDs of its field's earlier references. After any new reference, a ledger reads all manifests of a field once for its next image.
