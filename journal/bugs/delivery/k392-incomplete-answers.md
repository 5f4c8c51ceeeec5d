# K392, K393: an incomplete answer looked like a success

**Found by** an independent tester.

**Symptom.** A search at a gateway that was cut off exited with 0, and its cone search said `OK`. `fetch --site main` denied a saved image in an outage.

**Cause.** The gateway knew, and said so only in a header and a warning, which no script or VO client reads. `fetch` asked only the named site.

**Fix.** The gateway refuses unless the request has `allow_partial`, so curl is covered too. `fetch` takes the file list from every site that answers, and only
the bytes from `--site`. Reading the command showed three more of the kind: a partial image gave status 1, `--batch` skipped images without a batch, and a
selection stopped at 10,000 images with a warning. The first two now give 75, and listings are read in pages.

**Failed attempt.** The cone search first sent its VOTable with status 503. The hop from the query process replaces the body of any error, so it uses 200, as the standard does.

**Regression.** Asking every site exposed an older fault: a site that still listed an abandoned lost file ranked highest, because it had more names. Abandoned names now count too.

**Not changed.** `GET /v1/images` still answers 200 with `Polaris-Complete: false`, because clients of 0.6.0 build their exception from that body.

**Test.** `tests/gateway/test_completeness.py`, `tests/client/test_download.py`, `tests/client/test_subscriber.py`.

Preferring the site with more abandoned files had a mirror image, which a cluster test showed in one of four runs: once an abandoned file had
arrived and was saved, a site that had not heard of it won, and `fetch` omitted the file. The number of amending manifests now comes first.
