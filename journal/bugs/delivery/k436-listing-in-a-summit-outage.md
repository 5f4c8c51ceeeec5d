# K436 (open): A listing lacks the images that a cut-off summit holds

**Found by.** An independent tester.

**Symptom.** While the summit is cut off, `images` and `fetch --since` exit with 0 without the images that only the summit holds, and
`fetch ID --batch` of such an image exits with 1 instead of 75.

**Cause.** The fix of K168 calls a listing incomplete only if the summit and a processing site are both unreachable.

**Why it is open.** The small fix, to refuse whenever the summit is unreachable, would fail every listing during that outage, also of earlier
nights. A readout time cannot bound the doubt, because a camera may submit an old file. The contract needs a decision.

**Test.** `tests/node/test_listing_completeness.py` is a strict xfail.
