# K128: An outage lasted until a stopped ledger returned

**Found by.** An independent tester.

**Symptom.** On-time images were late whenever that replica answered. A link that was removed while down stayed down in
`report`.

**Cause.** A ledger ends an outage when it sees the link again, and clients read one arbitrary replica.

**Fix.** Clients read every ledger that answers, and end each outage at the first return that any has recorded. A replica
without a majority opens no outage. At its start, a ledger ends the outages of removed links.

**Test.** `tests/health/test_delivery_outages.py`.

**Cost.** One request for each ledger. A paused replica delays `report` and `status IMAGE_ID` by about 3 s.
