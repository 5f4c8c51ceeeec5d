# K401: A slow summit published complete images as partial (fixed)

**Found by.** An independent tester, with a burst of five times the capacity: two and three complete images got batches with `missing` detectors.

**Cause.** The sealer took two seconds without a new file, on its own clock, for a camera that had stopped. Three things that are not the camera give the
same silence. The client uploads its oldest image first, and moves an image to the back of another queue at its deadline. A relay can spend seconds on one
write. And a ledger that is behind has the report of the file in its queue.

**Fix.** Each summit relay reports, for each instrument, the oldest image that it is taking in the second half of its deadline or later. A camera has
stopped only if every relay has sent a report, two seconds or more after the last file, that names neither the image nor an earlier one. After an earlier
one, the image gets its 50 s again. The report is empty in normal operation, and a relay that waits for the camera's bytes does not count as working.

**Rejected.**
- A lease from the client says most directly that a camera is alive, but cameras of 0.6.0 and HTTP cameras send none.
- Never sealing while the summit is overloaded makes the batch of a dead readout host late on every busy machine.
- Counting the uploads of every instrument lets one camera's old backlog delay the partial images of all others. They count only for a client that has every
  file of the image, because such a client may serve several instruments.

**Left.** A camera whose own host freezes for over two seconds near the deadline is still taken for stopped, and its late files get a supplementary image.

**Test.** `tests/simulation/test_slow_summit.py`. No run in `../../decisions/flow-control.md` had a partial batch.
