# K209: A host from a backup before a key rotation admitted a revoked reader

**Found by.** An independent tester.

**Symptom.** A host that was replaced from such a backup served a reader who had been revoked since, and accepted tokens of the retired key.

**Cause.** A node ignored revocations whose key its bundle lacked, and only bundles recorded a key's retirement.

**Fix.** A node accepts any revocation from a ledger, which has verified it. One that it gets from a gateway and cannot verify is
enforced, but neither stored nor sent on, so a compromised gateway cannot make it permanent. `retire-key` records the key's ID as a revocation.

**Test.** `tests/protocol/test_revocations.py`: `test_host_from_a_backup_before_a_key_rotation_learns_later_revocations` and
`test_host_from_a_backup_before_a_key_rotation_refuses_the_retired_key`.

**Cost.** The outdated gateway does not run (K230) until it has a current key. If that key is lost with the newer `deployment/`, rotate again.
A key that release 0.5.0 retired has no such record.
