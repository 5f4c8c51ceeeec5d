# K412: A file was published under the instrument of the majority (fixed)

**Found by.** An independent tester, with `polaris ingest` of two files of one `INSTRUME` and one of another. The third was subtracted from the
first instrument's reference, with only a warning on the client's stderr.

**Cause.** The instrument was chosen like the field and the band, by majority. A batch names a file whose band differs, but not one whose instrument does.

**Fix.** The client refuses files that state several instruments, as it already did for a reference. `--instrument` states that they are one image.

**Rejected.** A warning in the batch: the alerts would still come from another instrument's reference.

**Test.** `tests/client/test_keywords.py::test_files_of_several_instruments_are_refused_unless_one_is_stated`.
