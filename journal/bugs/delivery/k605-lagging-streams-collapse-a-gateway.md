# K605: lagging streams collapsed a gateway

**Symptom.** On separate machines, 16,000 library subscribers fell behind in a burst of 100 batches a second. Their four gateways then stayed at 100% of
their CPUs for minutes after the burst, while the egress of each fell from 220 to 50 MB/s. Writes were 7% of a worker's profile.

**Cause.** [Groups](../../decisions/stream-groups.md) share work only between streams with one cursor. Each slow reader blocks at another batch, so each
became a group of one, with rounds that no other stream had. Every benchmark had had readers that kept up, and commits in sequence order, which keeps cursors short.

| A lagging stream paid for | Share of the profile | Now |
| --- | --- | --- |
| Its backlog, at each new batch | 20% | A cohort that waits for its interval is not planned again for a small batch. |
| A whole cursor and two checkpoints for each batch of its round | 20% | One cursor for each write. A suffix's checkpoint is the same for every stream. |
| Its own selection and encoding | 23% | It takes its payloads from the intervals that current streams have encoded, or from a span of 64 sequence numbers. |
| The columns and records of batches that had left the worker's cache after 20 s | Part of that | The cache holds 70 s, and lagging cohorts of one span are served together. |

Rounds of a long backlog end at the spans' boundaries, so lagging streams reach equal cursors and merge. They yield to current streams, and keep a fifth of a
saturated worker. Cohorts were taken from a set in arbitrary order, and are now first in, first out.

The changes were measured only together. `fanout.py small-burst` stops half of the subscribers' processes for 8 s at 100 batches a second, and then continues at 22.
With 16,000 subscribers and standby connections on the idle machine (one run, before intervals were encoded by themselves), the gateways made 61,000 deliveries a core-second,
which is their rate without a burst. The stopped half was up to 26 s late, and its processes needed 21 s of CPU time for their deliveries. The old code was not run on this case.

**Not built.** One block for each round, with columnar envelopes. An empty batch already costs the gateway one cached payload, envelopes are a quarter of the bytes,
and most of a subscriber's time is spent for each read, whatever its format.

**Mistakes.**

- At first a span was always encoded as a whole. A costly filter that lacked two of its batches then paid for all, and
  the test of [K545](k545-expired-rounds-starve-a-stream.md) failed. A span or interval is now encoded only for a round that needs 90% of it.
- At first every write of over 16 kB let the kernel queue 1 MiB. For 12,000 stalled readers that is 12 GB, so only a fresh large batch does.

**K500** (some streams of a saturated worker waited 85 s while most were three batches behind) did not recur in its case of 8,000 subscribers on one worker a site:
no delivery was missing, and the slowest took 22 s on four saturated cores (one run, shared machine). Its cause was never established.

Tests, in `tests/gateway/test_stream_groups.py`: `test_streams_at_different_cursors_share_encodings_and_merge`, `test_worker_or_stream_that_is_behind_encodes_nothing_again`
and `test_lagging_streams_yield_to_current_ones_and_still_advance`, which fails both without the priority and without the reserved share.
