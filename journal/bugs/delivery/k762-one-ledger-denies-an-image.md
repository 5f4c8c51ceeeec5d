# K762: `withdraw` and `reprocess` called a published image unknown

**Found by.** The release audit, seed 10752: three commands exited with status 1 and "site main knows no image", for images that a
subscriber had received. Ledgers of `main` lost their disks in that run.

**Cause.** The client looks the image up at each site, where any replica can confirm it, and then sends its request to the first
replica that is ready. If that one lacked the manifest, its 404 ended the command. This is the mistake of
[K79](k79-not-found-means-cannot-tell.md) within a site.

**Fix.** The routes for supplements and withdrawals never deny an image: without its manifest they answer 503, and the client repeats
the request. Only the client's first lookup at the sites can deny it, so a mistyped ID still gives status 1. Once that has found the image,
a later denial is retryable too. `reprocess --withheld` denies a `--reference-id` only if the ledger knows every reference, as the other requests already did.

**Rejected.** Retrying every 404 in the client: an unknown reference is a 404 too, and would wait for the timeout.

**Test.** `tests/references/test_unknown_images.py`. Six of its seven cases failed before, and the seventh is the mistyped ID.

**A rebuilding ledger** still answered a lookup with 404, and so did `verify ID` and `reference retire`. `report` and `reference list` accepted its partial catalog. Every such answer now passes
`check_catalog_complete`. It fails from a ledger's start until its relays have answered and it has read the manifests that were on offer at that moment. It never fails again, so neither continuous
ingest nor a later death of a relay makes an unknown ID a 503, and no request waits. A gateway's listing and `history.complete` need that state of the summit, which its inventory carries.
A camera's lookup at the summit is exempt. `tests/references/test_lost_catalogs.py` shows it.

**Cost.** If a ledger restarts while one of its relays is dead, those answers are 503 for a sixth of `deadline_s`. A ledger of 0.6.0 still answers `reprocess` with 404 during an upgrade.
