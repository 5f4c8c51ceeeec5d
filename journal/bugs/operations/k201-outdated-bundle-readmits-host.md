# K201: An outdated bundle readmitted a replaced host

**Found by.** A review.

**Symptom.** A host that had run with the bundle of a replacement accepted the replaced host again once an older `polaris.toml` was installed.

**Cause.** A node recorded only the generations that exceeded its configuration.

**Fix.** A starting node also records the generations of its configuration.

**Rejected.** Recording them in clients too. `polaris doctor`, run as root before a host's first start, would create a `membership`
directory that the nodes cannot write.

**Test.** `tests/deployment/test_outdated_bundle.py`.

**Cost.** One empty file on each host for each replaced node. A replacement cannot be withdrawn once a node has started with its bundle.
