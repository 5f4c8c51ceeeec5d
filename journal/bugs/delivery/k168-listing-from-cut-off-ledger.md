# K168: A listing from a cut-off ledger counted as complete

**Found by.** An independent tester.

**Symptom.** In an ocean outage with the gateway link up, `images` omitted saved images without a batch, called a partial
image whole, and exited with status 0.

**Cause.** The gateway of `main` was current through the gateway of `base`, and accepted any answer of its own ledger.

**Fix.** The gateway sends `requires_complete=1`. A ledger answers 503 if it lacks an offered manifest after 2 s, or if the
summit and a processing site are both unreachable. If every ledger refuses, the gateway uses a plain listing and marks it as
incomplete, so the client asks another gateway.

**Test.**
`tests/references/test_cluster_outage_reports.py::test_listing_has_the_pending_images_of_an_ocean_outage_while_the_gateway_link_is_up`.

**Cost.** While the summit and a processing site are both down, listings exit with status 75. A ledger of release 0.5.0
ignores the parameter.
