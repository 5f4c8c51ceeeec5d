# K55: a late file waited for an uninstalled pipeline

**Found by** an independent tester.

**Symptom.** A file arrived after its image's pipeline had been uninstalled as documented. Its supplementary image never got a batch, and blocked `reprocess`.

**Cause.** The supplementary image inherited the parent's version, and nothing could change a sealed version.

**Fix.** The sealer inherits the version only while its site has it. The proposer replaces a version that both processing sites have uninstalled with
the active one, and warns of that in each result. That also ends the wait of images that are already sealed.

**Tests.** The last two in `tests/references/test_simulated_pipelines.py`.

**Cost.** An image whose version is uninstalled everywhere no longer waits for a reinstallation.
