# K835 to K839: The gateway's page kept private data, and showed stale or misleading state

**Found by.** An independent tester, in a browser.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| K838 | After signing out, the next user saw the filter and a private alert's position. | Only the stream's state was cleared. | Every change of the token resets the forms, their errors and the command. The browser keeps no history of the fields. |
| K835 | A replay pushed the newest image out of the list, and rows had no date. | The list was in the order of arrival. | It is ordered by readout time. The publication time would let a late backlog do the same. |
| K836 | An open light curve kept a withdrawn detection and an old warning, and gained no exposure. | It was reloaded only for a withdrawal in the stream, which has another selection and start. | It is requested again every 15 s while the page is visible, and says when that fails. |
| K837 | A failed detector or a missing reference read as "no change". A filter that was applied in an outage skipped the outage's images. | The envelope's problems were ignored. A new stream replaced the old one at once. | Incomplete batches are counted and named. A new stream replaces the running one only after its first reply. |
| K839 | No flux and an empty plot without a zero point. A mistyped filter ended the subscription. Messages had library text and backticks. | As K837, and missing cases. | The flux in counts, a sentence instead of the plot, and messages of our own. |

**Cost.** One light-curve query every 15 s for each visible page that shows one.

**Tests.** Four tests of `tests/gateway/test_page.py`, from `test_signing_out_leaves_nothing_of_the_user` on. All failed first.
The test of the paused list now gives its first image the earlier readout time, and the test of a filter's error expects the running subscription's command.
