# K356: A gateway kept a wrong `late` flag after it had received the camera's clock

**Found by.** An independent tester.

**Symptom.** The camera's clock was 120 s ahead. A subscriber read a batch from a restarted gateway before the next image. After that image had brought a clock
sample, replays at an age of 20 and 32 s still had `late=false`, with a deadline of 12 s.

**Cause.** The stream worker cached the batch without a monotonic readout time, so its age came from the gateway's wall clock for as long as it stayed in the cache.

**Fix.** The gateway's state says whether it has a sample. A worker then loads such a batch again.

**Test.** `tests/gateway/test_replayed_age.py::test_cached_batch_uses_the_cameras_clock_once_that_is_known`.

**Cost.** Each worker decodes such a batch once more.
