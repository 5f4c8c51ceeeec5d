# K81: A late image became on time

**Found by.** An independent tester.

**Symptom.** The on-time share rose while the publishing site was down or after its disk was replaced. Gateways with hung
workers counted as delivering.

**Cause.** Only the site itself stored its gateway outages, and any message from a gateway's main process ended one.

**Fix.** Each inventory carries the site's last 16 finished gateway outages, and every receiver stores them. A gateway counts
only while it advertises that a stream worker responds.

**Test.** `tests/health/test_delivery_outages.py` and `tests/health/test_hidden_faults.py`.

**Cost.** Up to 310 bytes in an inventory. A record is still lost if the site loses its disks before it has had contact with
another.

**Rejected.** Using the other processing site's own record. In an ocean outage, the two sites have different gateways.
