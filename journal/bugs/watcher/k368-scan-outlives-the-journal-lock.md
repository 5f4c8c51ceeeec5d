# K368: A stopped watcher's scan could write the journal after the next watcher had read it

**Found by.** A review of `test_watched_link_is_followed_to_its_next_target`, which failed in 4 of 19 runs under load.

**Symptom.** An exposure that appeared just as one watcher replaced another was not submitted until the next restart.

**Cause.** Cancelling the watcher released the journal's lock while its scan still ran on a thread. That scan recorded the exposure as pending after the
new watcher had listed the pending images.

**Fix.** A cancelled watcher keeps the lock until its scan has ended. The scan's requests to the summit then fail at once, as in an outage.

**Test.** `tests/client/test_watch_delivery.py::test_stopped_watcher_keeps_its_journal_until_its_scan_has_ended`.

**Cost.** A watcher that starts during that scan is refused. The stopping process already waited for the thread.
