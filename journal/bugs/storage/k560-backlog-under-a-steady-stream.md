# K560: a backlog drained slowly while fresh images kept arriving

Two symptoms had been filed as one bug. They have different causes.

## The backlog

**Cause.** [K498](k498-steady-images-starve-bulk.md) limited a link's pause to 10 s without a gap of 0.25 s. Each relay measured the gaps of its *own* urgent transfers, but paused for those of *any*
relay of the site. With four relays, each has gaps, so no limit ever applied, and the site has none, so bulk never ran. K498's test had one relay. An outage also counted as a gap, so a link that is up for 10 s at a time
would never have carried bulk. A link that had once measured slow had no limit at all, and the relay's own pause took a third of what remained.

**Fix.** One token bucket serves both pauses. Urgent work of the whole site drains it, whether or not bulk is paused, and only time without urgent work refills it. An outage freezes it. A burst gets up to 3 s, and a steady stream nothing.
A batch on a slow link still pauses bulk without a limit.

| Rejected | Reason |
| --- | --- |
| A bucket that refills at all times, as the relay's did | A steady stream of small images would pause bulk for a third of the time at each of two levels, and gain nothing from it. |
| Pause only while the urgent bytes exceed the link's bandwidth-delay product | It depends on the rate estimate, which a pause keeps low. |
| Pause only while they exceed a multiple of their own mean | The multiple that bounds the pauses of four relays is higher than an image of the stand-in reaches. |

**Measured.** Eight small images a second for 60 s, four relays a site, packet-level links, and an ocean cut from 8 s to 28 s. One run each, on four saturated cores of a shared machine. Cells are the images that `main` lacks.

| Seconds after the cut ended, within 1 | 2 | 11 | 23 | 30 | 35 | 40 | 59 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (88467ca7) | 180 | 203 | 210 | 221 | 208 | 181 | 7 |
| After | 186 | 110 | 85 | 64 | 35 | 0 | 0 |

**Test.** `test_backlog_moves_while_the_relays_of_a_site_take_turns_with_fresh_images` in `tests/transport/test_bulk_policy.py`.

## The scenario's `goodput_mbps`

`link-faults` has an image every 7 s, so the cause above does not apply to it. The report timed the largest period in which `base` held more than `main`, from 5% of its bytes on. If 5% arrived before a cut, or
over the backup, the outage itself counted as catch-up. A catch-up now ends with each change of the faults.

On the samples of one run on an idle machine (92fe2a14), the old formula gives 91 Mb/s and the new one 507. The earlier runs' samples were not kept, so we could not recompute their figures.
`duplicate_bytes` was 9.7 MB, of 1,020 MB of images, and `resent_bytes` was 0. We take the duplicates for the deliberate copies of overdue chunks, and did not find out why release 0.6.0 has fewer.
