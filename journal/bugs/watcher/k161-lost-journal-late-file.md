# K161: K26 remained for a compressed image with a late file

Found by an independent tester. The exposure was published again if its first detector had been late.

**Cause.** The declaration and the lookup each sampled their first file, which was not the same one.

**Fix.** The lookup samples eight files, ordered by a hash of their names so that one late readout host is unlikely to
have all.

**Cost.** A lookup has up to 210 keys.

**Tests.**

- `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_recognizes_a_compressed_image_with_a_late_file`
