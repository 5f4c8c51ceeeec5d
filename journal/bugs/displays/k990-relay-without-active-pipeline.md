# K990: `status` was healthy while a relay lacked the active pipeline

**Found by** an independent tester, as a lead, after a host's replacement.

**Cause.** A relay reported errors only for pipelines that it had installed or had a table for. Only an activation compared the installed IDs.

**Fix.** A processing site's ledger compares each relay's IDs with the active pipeline and those of the instruments, and reports an absent one as `pipeline_broken`.

**Test.** `tests/health/test_affected_images.py::test_relay_without_the_active_pipeline_is_named`. On a running cluster, every display named a relay that had restarted without the plug-in.
