# K385: an overdue image became "on time" when `polaris ingest` delivered it

**Found by.** An independent tester.

**Symptom.** An image was declared, and 102 s later `polaris ingest` delivered its files. Its latency was reported as 0.56 s.

**Cause.** The command's readout time defaults to now. Without fingerprints in the first declaration, that made it a retake with its own age (K11).

**Fix.** A declaration says whether its readout time is only the default. If so, it takes that of the ID's unsealed submission, unless a fingerprint or a
label contradicts it. A retake without either needs `--readout-time`, and otherwise errs toward "late".

**Test.** `tests/simulation/test_submissions.py::test_command_without_a_readout_time_keeps_that_of_the_declaration`
