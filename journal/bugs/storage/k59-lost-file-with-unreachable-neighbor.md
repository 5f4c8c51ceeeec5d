# K59: a lost file stopped its image while a neighbor of the summit was unreachable

Found by an independent tester. With a `summit-main` link and `main` down, a dead summit relay kept an image from its batch.

**Cause.** Any unreachable neighbor counted as a possible holder. The loss was also sent only to `base`.

**Fix.** One reachable neighbor suffices for the batch, and the loss goes to `main` if `base` is unreachable. Only the copies of reachable sites
make the batch wait. `files_lost` still needs every neighbor, and still counts an unreachable site's last inventory.

**Test.** `tests/simulation/test_dead_summit_host.py::test_unreachable_neighbor_of_the_summit_does_not_delay_the_other_detectors`, and the next one.

**Cost.** A file that only an unreachable site has gets its alerts in a supplementary image.

**Replaced test.** `tests/simulation/test_losses.py` required one whole batch after an outage of 100 s, which contradicts P4. It now requires a first batch on time
with the true reason, no report of a loss, and each detector's alerts exactly once. It still requires the whole batch after every outage that the
deadline allows, with the original schedule.
