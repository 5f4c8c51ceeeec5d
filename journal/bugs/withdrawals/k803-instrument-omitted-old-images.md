# K803: a selection by instrument silently omitted the images of 0.6.0

**Found by** an independent tester, after an upgrade.

**Cause.** Release 0.6.0 recorded no instrument. Only the files state it, and a committed batch cannot change.

**Fix.** Searches, light curves, coverage, listings and `report` warn with the number of images that they omit for that reason. A stream has no warnings of its own, so a subscriber that
replays from a `start` first logs that warning of a search with `limit=1`.

**Not done.** Reading `INSTRUME` from every stored file: gateways have no files, and the label would differ between the batch and its index.
A stream that starts at `latest` or from a cursor gets no warning, and omits what a camera of 0.6.0 submits meanwhile (K953).

**Cost.** One search at the start of a replay by instrument.

**Test.** `tests/gateway/test_instruments.py::test_selection_warns_of_images_that_state_no_instrument`.
