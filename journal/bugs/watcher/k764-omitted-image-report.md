# K764: the watcher omitted the report of a saved image

**Found by.** The release audit, seeds 70701 and 70702. Every summit ledger lost its catalog just after a readout, and the watcher never
printed that image's line, although the image was saved and published.

**Cause, by reading.** The watcher asked for the image's status once, when its files were held, and ignored a failure.

**Fix.** If that request fails or shows no manifest, the watcher asks again when the files are saved. The summit has just confirmed them then.

**Test.** `tests/watcher/test_image_reports.py`, with a mocked client. The seeds were not run again.

**Second fix.** If that request fails too, a task repeats it, at most a minute apart, until the line is printed. The notice does not wait for it. A watcher that is stopped before then omits the line.
