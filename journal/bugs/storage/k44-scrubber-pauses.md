# K44: one absent relay stopped its site's scrubbing

Found by the audit. Seed 10752 found a rotten file 3 s after its drain timeout.

**Cause.** The scrubber waited for the relay, and each ledger had its own position.

**Fix.** While a relay is absent, the others are scrubbed in separate passes, and the main pass keeps its position for the
returning relay. The heartbeats between siblings carry that position. It is not in the inventory, whose every change goes to all
sites.

**Test.** `tests/simulation/test_scrubbing.py`: `test_answering_relays_are_scrubbed_in_every_pass_while_a_sibling_is_absent` and
`test_newly_active_ledger_continues_the_pass`.

**Cost.** Some files are read twice after an absence. `InventoryUpdate` has one more optional field.
