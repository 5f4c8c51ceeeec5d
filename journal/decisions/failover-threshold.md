# Why the standby published every image on a small host

**Problem.** On 4 cores, `polaris demo` published all 8 images from `base`, including the 4 with every link up, so its
failovers could not be seen. The same happened with 6 GB frames on 60 machines at the default threshold.

**Cause.** The first guess was that `main` was starved of processor time. It was not slower than `base`. With both sites
subtracting on the same 4 cores, `base` needed 3.3 to 3.5 s for a stand-in image (1.6 to 1.8 s with `main` cut off), so the
fixed 3 s had expired before *either* site had a result. From then on the commit is a race, and `base` always wins it,
because it gets each file one ocean crossing earlier. The threshold measured the image and the host, not `main`.

A second rule made it worse and mislabeled it. `slow_route` fired when the whole image, *sent now*, would miss the
deadline. On a healthy 1 Gb/s link that is true about 0.6 s before the deadline, so the threshold was really 2.4 s, and a
`main` that had stalled was reported as a slow route.

| Option | Result |
| --- | --- |
| Smaller frames or a higher threshold in the demo | Hides the fault, which crowded fields and real sizes also trigger. Not built. |
| `main` reports its progress to `base` | The best information, but a new message across the ocean for a decision that is only an optimization. Not built. |
| **`base` uses its own time as the measure** | Chosen. It already runs the same work on the same files. |

`main` now gets the threshold or twice the time that `base` needed, whichever is longer, and at most three thresholds.
`slow_route` compares the transfer from the image's *start*. When `base` needs 1.5 s or less, which is any host with
enough cores, a stalled `main` is still replaced at 3.0 s. An unreachable `main` and the backup link fail over at once, as
before.

The threshold also grows with the image, by `failover_threshold_s_per_gb = 1.8`: 10.8 s for 6 GB. That replaces the manual
setting of 10 that the real-size runs needed (real-size.md). It was checked in the policy's tests, not again at 6 GB.

`taskset -c 28-31 polaris demo`, packet-level links, MTU 1500, one run each. Other jobs shared those cores (load average 8
before and 26 after, on 32 cores), so compare the sites and not the seconds.

| Image | State | Before | After |
| --- | --- | --- | --- |
| 0, 1 | healthy | base 3.5 s, base 3.3 s | **main** 5.4 s, **main** 4.4 s |
| 2, 3 | primary link, then the ocean, cut | base 1.8 s, base 1.7 s | base 3.2 s (`slow_route`), base 2.9 s (`unreachable`) |
| 4 | healthy, catching up | base 5.0 s | **main** 9.3 s |
| 5, 6 | main killed, then starting | base 1.6 s, base 9.2 s | base 2.6 s, base 16.0 s (both `unreachable`) |
| 7 | healthy | base 3.5 s | **main** 6.0 s |

**Cost.** On an overloaded host a healthy image now waits for `main`, where `base` would have been earlier by about the
transfer time, and a stalled `main` is replaced later: after twice the standby's own time instead of at once.

## What the rule of twice the time cost on separate machines

The rule assumes that an image which is slow at `base` is about as slow at `main`. Two cases broke that.

| Case | Result at `base` | Commit | Change |
| --- | --- | --- | --- |
| 60 MB every 1.15 s while `main` catches up, which also loads `base` | 3 to 5 s | 6 to 10.5 s, image after image | For 15 s after a timeout, `base` does not wait (`recent_timeout`). |
| 6 GB on 16 machines, where `main` has the image after 18 s or more | 8.8 to 10.9 s | 16.4 to 20.3 s | A finished result waits for at most `failover_threshold_s`. |

An image that fails over during the 15 s does not extend them. Otherwise `main` would never publish again, because the files
of an image that `base` has published travel as bulk. One image in 13 therefore still waits while `main` is behind. At the
real cadence the hold-down ends before the next image.

The time after an outage in which `base` does not wait rose from 2 to 5 s. With five relays a site, `main` had the first five
images after an outage only 3.1 to 5.7 s after their readout.

## One rule from the primary's progress

The rules above guessed at `main` from the standby's own time, so a finished result waited 3 to 5 s and was then published anyway.
They had grown to four reasons, an extension and a hold-down. The option that was first set aside replaced them all: `main` reports
its number of results, at most once a tick.

| Estimate of when `main` finishes | Assessment |
| --- | --- |
| Extrapolate its rate of results | Results come in bursts, and no rate exists before the first. Not built. |
| The route's measured rate alone | It lags a collapse by 3 s or more, and says nothing of the workers. Kept only as a lower bound. |
| **Its lag: the age of the standby's next result** | Chosen. Both sites process the same files, so the standby's curve is the schedule. It needs no rate and no size, and no memory of earlier images. |

*Wrong guess:* that the lag covers a failed relay at `base`. Its files reach neither site, so both curves stop at the same count, and
the results of the backup tasks then look new. `base` waited a full second for files that `main` had not been sent (3.25 and 3.64 s
against 2.0 s for a healthy image, one run on a loaded machine). After backup tasks, the lag now counts from the first result.
