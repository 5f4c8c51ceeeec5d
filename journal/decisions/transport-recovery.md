# Channels that stayed slow

In one [whole night](whole-night.md) a summit-to-base channel apparently carried 0.5 MB/s for 16 minutes, and in all of
them a backlog drained at a fraction of the path's rate. We looked for states in which a low estimate keeps itself low,
and found three. Runs used the nodes of `benchmarks/transport.py` under scripted link changes: a packet-level link, MTU
9000, TLS, no disk, 8 cores of a shared machine. Each figure is one run.

## A short channel

The channel was one of 16 partners. After each start the link became 1 Gb/s and 2 ms, and the sender got twelve 320 kB
files every 1.15 s, which need 0.03 s. A cell gives the rate of a channel that fell behind, or the median time of a burst.

| Start | 9148bb7 | 8196b86 | 98d0db3 |
| --- | --- | --- | --- |
| The receiver is paused four times for 1.2 s | 0.04 s | 0.04 s | Not run |
| 6 s at 4 Mb/s and 30 ms, with overflow | **0.68 MB/s** | 0.04 s | 0.05 s |
| 6 s at 4 Mb/s, and the first stream's socket stays capped at 0.5 MB/s | **0.49 MB/s** | **0.50 MB/s** | 0.29 s |

Our first guess, the pause, does nothing: the kernel still acknowledges, so TCP sees a short round trip and the channel
takes no load samples. The second start leaves a pacing limit on the socket, which 8196b86 removes. The night's descriptor
counts fit its precondition. Each summit relay began with 35 to 75 descriptors that it later closed, as if some channels
had been taken for long ones. The logs cannot tell the second state from the third.

The third stands for any slow stream, such as one that is hashed to a bad path. Its rate set the channel's limit to one
stream, so no other was ever tried. A short channel now uses eight at any rate, and the window alone protects a slow link.
The slow stream would still hold a file for 0.64 s, so a chunk is duplicated after 0.25 s if its stream is the only busy
one. 60 MB bursts over a healthy 1 Gb/s link took 0.53 s before and after, with no duplicates.

## A long channel after a slow period

A pacing limit rose only in a round trip that was backlogged throughout and that delivered near the limit. With an image
every 1.15 s, bulk ran for about two round trips at a time, and delivery lags by one. The limit from the period at the
backup rate therefore hardly rose: in one trace it stayed at 45 MB/s for 9 s.

Four relay pairs had a backlog for 8 s at 300 Mb/s, 150 ms and 1% loss. The link then became 3 Gb/s, and 24 images of 60 MB
followed, each offered over 0.4 s. Without a backlog an image takes 0.64 s. If bulk pauses for 0.55 s an image, its
roofline is about 195 MB/s.

| Variant | Bulk, MB/s | Median image, s | With images offered over 0.8 s |
| --- | --- | --- | --- |
| 12ba23a | 27, 101 | 0.78, 0.69 | 4 MB/s, 1.06 s |
| 12ba23a without the slow period | 130 | 0.69 | |
| A limit rises after twelve blocked samples without overflow | 108 | 0.69 | |
| Bulk resumes 0.15 s after the last fresh write (its slow period was 6 s) | 190 | 0.72 | |
| **Both (98d0db3)** | **196, 191** | 0.70, 0.71 | 71 MB/s, 1.06 s |

We kept both, because the second helps the limit only if the gaps between images are long enough. Retransmissions of
fresh data now share the queue with bulk. At 1 Gb/s (`transport.py burst --bulk`) an image took 0.98 and 0.96 s, against
0.96 and 0.95 s. Those runs also showed that tail duplicates had stopped, since resumed bulk left no idle stream. 46b3d17
restored them.

| Other costs | 12ba23a | After |
| --- | --- | --- |
| `goodput.py --file-count 189`, RAM disk, Mb/s | 909 | 905, 909 |
| `goodput.py --file-count 80 --flap-s 10` | 745, 757 | 755, 750 |
| The same with 100 files, both versions at once on the same cores | 716 | 645 |
| `transport.py burst`, median, s | 0.85, 0.89 | 0.85, 0.87 |
| `transport.py alert --bulk --forward --rate-mbps 10`, medians of six runs, s | 0.75 to 0.80 | 0.73 to 0.85 |

One of the six new runs at 10 Mb/s had a channel failure, whose cause was not logged. That version kept opening streams on
the overflowing link, which 71ccfbe stops.

## Not solved

- After a step from 1 Mb/s to 1 Gb/s at 150 ms (MTU 1500), bursts caught up in 11 s before and 12 s after. Each run also had one
  channel failure, probably a stream in retransmission backoff.
- A cheap link that measured four times slower than a costlier one is measured again only by bulk or by a reconnection.
