# Idle channels

Thirty idle nodes took 2.2 to 3.2 cores, and the target is 0.5. They have 356 channel ends, which sent 2,400 heartbeats a second. Each was a full `Feedback` that ran the scheduler at the
receiver. Every node also ticked 20 times a second, and twice a second recomputed its routes, its reports and the schedule of every peer.

Figures are from `benchmarks/image_cost.py idle` on three cores of a shared machine, at a load of 65 to 170, where equal runs differ by 25%.

| Change | Count a second, in the whole cluster |
| --- | --- |
| A tick comes when a heartbeat or a stall is due, and every 50 ms only for an active, stalled or dialing channel | Ticks: 600 to 280 |
| An idle channel's heartbeat is an empty frame, which release 0.6.0 already counts as life | `Feedback`: 2,400 to about 200 |
| Only partners have fast heartbeats, while they respond | Heartbeats on links: 1,600 to 1,020 |
| The view is recomputed only after a change, and an estimate must change by 5% or 3 ms | Views: 60 by the timer, plus reports, to 23 to 45 |
| The scheduler skips a channel with nothing to send | Not counted alone |

Together with bundles and the ledgers' own sleep, 2.55 cores became 1.2, and 0.9 to 1.1 after the relays' and voters' changes. An otherwise idle machine measured 0.75 at 7f932f72.
**The target is missed.** What remains is about 1,800 heartbeats and 600 frames of periodic messages a second, each on [cold caches](message-bundles.md#a-wake-up-costs-more-than-its-work).

## Failure detection

A stall is now found at its exact time instead of at the next tick. Both ledgers knew of a silent cut after 2.01 to 2.12 s (three cuts), as before.

A link still stalls after 0.35 s. When its partner channel has been silent for that long and no other channel has delivered a byte, all its channels stall. Without that rule, a relay would move fresh
files to another relay behind the same dead link. A relay without a responsive partner asks all peers on the link for fast heartbeats, so a dead relay does not slow the detection of a later cut.

A remote relay that is not a partner stalls after 0.625 s instead of 0.35 s. Messages are forwarded and files are placed on it only while the partner is unresponsive.
At first that made one case slower, two relays that die together, because the second never answered the request for fast heartbeats. The shorter timeout now applies from the request on.

## Mistakes

- The first version skipped the scheduler on idle channels, and with it the samples of demand. A pool that urgent traffic had grown would not have shrunk. `observe_idle` takes them.
- With the estimate rounded to milliseconds, jitter alone sent 120 link reports a second.

## Not kept

| Option | Result |
| --- | --- |
| `SO_RCVLOWAT` of 36 bytes, so that a heartbeat of 35 wakes nothing. A tick reads it, and takes its arrival time from `TCP_INFO`. | The relays' read callbacks fell from 1,088 to 303 a second, but their ticks doubled in cost: 0.92 and 1.16 cores against 0.96. Worth repeating on an idle machine. Commit 01341c90, on the branch `experiment/mesh-deferred-heartbeats`. |
| Heartbeats 30 ms after the period, and skipped after any other frame | Not built. It saves 250 frames a second and adds 56 wake-ups, an estimated 2%. |
| Hold periodic messages at a relay to merge them | Not built. It delays the ledgers' own failure detection, and helps only where hosts share a clock. |
| Two heartbeats a second between relays that are not partners | Not built. It saves 8% of the frames, and doubles the time to their stall. |
