# K833: the dashboard showed old data as live, unknown rates as 0, and an estimate as exact

**Found by** an independent tester, under load.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Data 14 s old | The snapshot had the time at which the poll ended. A ledger whose listing failed kept its old images without limit. | The snapshot has the age of its oldest reply. The page adds the time since its request, and shows a banner beyond 6 s. |
| No traffic, and "stalled" | Polls more than 5 s apart left one sample in the window, for which the rate was 0. | The window keeps two samples. With fewer, the rate is `None` and the page says "unknown". |
| 449 kB for 2.07 MB | The size was the count times the mean of all images. | It is the sum of the listed images that the site lacks, and is marked as an estimate unless their number equals the count. |

**Under load.** With 16 cameras on three shared cores of a busy machine, listings took 16 s and more, and the banner counted up to 29 s. The whole poll had waited for them.
Listings now continue in the background, so problems, sites and rates stay live, and the banner names the parts that are old. Images are judged at the time of their listing. In a second run of that load, the nodes' states were at most 7 s old.
With 25% packet loss on the three links from `base` to `main` and `archive`, the data stayed at most 2 s old, and no outage was recorded.

**Tests.** `tests/health/test_outdated_states.py::test_old_data_is_not_shown_as_live`, `tests/dashboard/test_estimates.py` and `tests/health/test_model.py::test_backlog_has_the_size_of_its_own_images`.
