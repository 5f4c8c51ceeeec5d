# K377: A fresh image's ingest is slow again behind 1,000 waiting images

**Found by.** A review of K14's case, which allows 12 s.

**Symptom.** One client has 1,000 late images in `ingest_image(wait=SAVED)` during an outage, and submits a fresh image of 189 files. On an idle machine,
the summit held it after 12.4 s at 03be329, and after 2.9 s at e4ab00d, in one run each. Under load, 03be329 took 29 and 28 s. No data is lost.

**Cause.** Unknown. It is a regression between those commits, which have the fixes K319 to K374. A reading of their changes to ingest showed no cause.

**Fix.** None was attempted, and no fix was undone: several of them end a false "saved". The next step is to bisect that range with the case.

**Test.** None in the suite shows it.

**Cost.** None, because nothing has changed.

**Later fix.** It was no regression: every waiting call repeated its submission in each poll. Waits are now [notified](../../decisions/named-submissions.md#waits).
