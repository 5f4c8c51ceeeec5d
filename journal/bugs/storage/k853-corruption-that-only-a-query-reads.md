# K853: Corruption that only a gateway's query process read was never repaired (fixed)

**Found by.** An independent tester, with one flipped bit. In a stored batch, it made coverage queries answer 503 for all 90 s of the run. In a row of `batches.sqlite`, it did the same to listings.

**Cause.** The query process reads the store without owning it, and only indexing reported a failure to the owner. Gateways do not scrub.

**Fix.** Coverage reports an unreadable batch as indexing does. Every `BatchReader` records a corrupt row, and the gateway's main process collects that with the unreadable batches.
It then treats the index as lost, as after a read of its own, without reading the row again, because its caches may still have the intact one.

**Cost.** One corrupt row restarts the gateway, which ends its streams.

**Lead.** A ledger's query process uses the same reader, and its ledger does not collect the record. That was not run.

**Tests.** `tests/gateway/test_corrupt_index.py`, and `test_coverage_reports_a_corrupt_batch_for_its_repair` in `tests/search/test_light_curves.py`. The tester's script passes with `--header`.
