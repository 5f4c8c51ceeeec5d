# K398: status and the dashboard did not say which image was affected

**Found by** an independent tester, in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An image refused for space had only "not arrived". | The summit guessed from the mean file size, and no cluster-wide problem named it. | A relay reports its refusal, and `disk_full` names the refused images. |
| After a start of `main`, its backlog peaked at every stored image. | Until a relay reports, all its files are unavailable. | For its first 10 s, a ledger with a silent relay reports an unknown backlog. |
| "Detectors lack alerts" quoted another image's error. | It summed all images, and named the newest. | It quotes the newest, and names the others. |
| An overdue image could not be found. | The ledger sent only a count. | It sends the first five IDs, which the page shows as buttons. |
| A partial image was "missing" everywhere, also after its repair. | The copy state means "complete or not", and the rows came from the first batch alone. | `partial_copies`, and rows that name the supplement. |
| Stage times vanished at a restart. | They were in memory. | One catalog row for each object, read on demand. |
| Backticks, raw connection errors, and overflow at 390 px. | Only actions were formatted. | Every message is, and silent sites are named. |

**Rejected.** A copy state `partial` would not decode in a camera or gateway of 0.6.0. A write at each stage would put a sync before each message of a fresh image, so rows are
written once a second, and at most 32 in a tick. Counting only science images as overdue needs each manifest, so a status request examines at most 128 and remembers the result.

**Test.** `tests/health/test_displays.py` and `test_hidden_faults.py`, in Chromium. Every dialog is also checked at 390 px.
