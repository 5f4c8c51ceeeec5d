# K436: A listing lacks the images that a cut-off summit holds

**Found by.** An independent tester.

**Symptom.** While the summit is cut off, `images` and `fetch --since` exit with 0 without the images that only the summit holds, and
`fetch ID --batch` of such an image exits with 1 instead of 75.

**Cause.** The fix of K168 calls a listing incomplete only if the summit and a processing site are both unreachable.

**Fix.** A listing is complete only while its ledger hears the summit. Otherwise `GET /v1/images` answers 503 unless it has `allow_partial=true`, as a
search does, and `images`, `fetch` and `reference list` print what they have and exit with 75. Batch advertisements carry the contact with the summit,
so that a gateway denies a batch only while it has that contact. A known ID still succeeds.

**Cost.** Every listing fails during a summit outage, also of earlier nights. The client asks twice for an incomplete page, because a gateway of
0.6.0 refuses the new parameter.

**Considered, not built.** To keep ranges complete that ended before the outage: a camera may submit an old file, so no readout time bounds the doubt.
To exempt selections that only a published image can match (`--min-mjd`, `--problems`): that is consistent with a search, but `fetch --min-mjd` would
again omit a night's held images with status 0.

**Limit.** As for searches, an outage shows only after `link_timeout_s`.

**Tests.** `tests/ledger/test_listing_completeness.py` failed first. `tests/references/test_cluster_outage_reports.py` runs the commands.
