# K121: A restored deployment readmitted a replaced host

**Found by.** An independent tester.

**Symptom.** After a restore of `credentials/` and a repeated `polaris init`, `hosts replace` issued generation 1 for the
second time, and the replaced host stayed a member.

**Cause.** Only `polaris.toml` held the counter. `init` overwrote a certificate of any other generation, also a higher one.

**Fix.** No command lowers a generation: `init` and `hosts` restore it from the certificates and membership records, and the
others refuse. A replacement takes its generation from the clock, so it also exceeds those issued after the backup.

**Test.** `tests/deployment/test_restored_deployment.py`.

**Cost.** Generations are no longer small counts. With an outdated backup, the clock must not be behind the previous
replacement.

**Rejected.** Asking the cluster. The nodes that know a generation may be down, which is when hosts get replaced.
