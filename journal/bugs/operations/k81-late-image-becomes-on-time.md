# K81: A late image became on time

**Found by.** An independent tester.

**Symptom.** The on-time share rose while the publishing site was down or after its disk was replaced. Gateways with hung
workers counted as delivering.

**Cause.** Only the site itself stored its gateway outages, and any message from a gateway's main process ended one.

**Fix.** Each inventory carries the site's last 16 finished gateway outages, and every receiver stores them. A gateway counts
only while it advertises that a stream worker responds.

**Test.** `tests/health/test_delivery_outages.py` and `tests/health/test_hidden_faults.py`.

**Cost.** Up to 310 bytes in an inventory.

**Rejected.** Using the other processing site's own record. In an ocean outage, the two sites have different gateways.

**Open.** A site detects an outage `link_timeout_s` after its start. If it loses its disks before another site has received
that start, the batches that it committed in the meantime are timed to their commit
(`test_latency_includes_an_outage_in_which_the_site_loses_its_disk[0]`, an expected failure). Sending the time
of the last gateway contact with each commit would not close this: a gateway that dies just before the commit and one that dies just after serving
the batch have both sent a heartbeat within the last interval.

**Considered, not built.** The first gateway to return shows which batches it lacks, so the outage could be extended over those. That
would make a delivered image late whenever this gateway was emptied or behind, which needs no coincidence within `link_timeout_s`.

The other processing site could also record an outage for a site that falls silent together with its gateways. An ocean cut looks the same to it,
so images that `base` delivered on time would become late after a restart of `base`.

**Closed** by [a later design](../../decisions/delivery-records.md), which replaces this fix.
