# K147: the upgrade reverted the pipeline

**Found by** an independent tester. The fix of [K52](k52-lost-activation.md) caused it.

**Symptom.** A cluster of release 0.5.0 whose summit disk had been replaced after `pipeline activate` went back to `builtin-1` when it was upgraded.

**Cause.** That release kept such an activation only by guessing it from the newest image, and we had deleted the guess. An upgrade note was no fix.

**Fix.** At its first start on an earlier release's catalog without an activation, a summit ledger records the newest image's version as one, unless it equals the setting.

**Test.** `test_upgrade_keeps_the_pipeline_that_release_0_5_took_from_the_newest_image` in `tests/references/test_simulated_pipelines.py`.

**Cost.** A change of `pipeline_id` that 0.5.0 had ignored looks the same, and needs `pipeline activate`. The ledger logs a warning.
