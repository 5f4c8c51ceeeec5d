# K80: `doctor`, `verify` and `status` passed on faults

**Found by.** An independent tester.

**Symptom.** `doctor` passed with every ledger dead, `verify` passed after one of two copies at a site was deleted, and
failing gateway disks left the cluster healthy.

**Cause.** `doctor` took a cluster without ledgers for a new one. `verify` looked only at the union of the relays' files. No
ledger reported a gateway's storage.

**Fix.** `doctor` omits the health only if no node answers and the host's own nodes have no data. A relay names the indexed
files that a verification does not find. Ledgers report the `is_writable` of their gateways' advertisements.

**Test.** `tests/deployment/test_doctor.py`, `tests/references/test_cluster_second_copies.py` and
`tests/health/test_hidden_faults.py`.

**Cost.** On a machine without nodes, `doctor` fails before the cluster's first start. A verification makes one more `stat`
call for each file.
