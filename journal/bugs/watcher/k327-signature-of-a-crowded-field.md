# K327: A watcher with a new journal took the next exposure of a crowded field for the previous one

**Found by.** A review of K280. It repeated on a cluster.

**Symptom.** An undated, quantized exposure under a reused path was archived without alerts.

**Cause.** The signature of K26 summed the files' samples, and tolerated two steps of each encoding. Static structure sets the step, so that exceeded the noise.

**Fix.** The signature takes its 32 pixels from the files in turn, and each must be within half a step, as in K280. With `-q 4` and noise of half a step, 99 of 100 new
exposures matched before, and none do now. All 1,200 files that were compressed, quantized again or decompressed match.

**Cost.** An undated file that is quantized twice since its last submission repeats its alerts, as it does with a journal (K280). Only 32 images of a larger mosaic are compared.

**Test.** `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_processes_the_next_undated_tiles_of_a_crowded_field`.
