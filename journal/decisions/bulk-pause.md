# A relay's event loop under a backlog

Rehearsals of [the night](whole-night.md) on separate machines showed that catching up made new images late. All runs had
three ledgers and five relays a site, 5,000 subscribers, and an image of 189 files of 320 kB every 1.15 s. That is 30 times
the real rate of files, so the cost of each file matters far more than it does at the real cadence. Each row is one run, and
the machines lost up to 20% of their processor time to their hosts.

## Runs

One host at `main` and one at `base` were dead during an ocean outage of 53 to 80 s. Then the ocean healed. Separately,
`base` lost its power for 10 s.

| Commit | Contains | Slowest commit of a batch after the ocean healed | First batch after `base` restarted |
| --- | --- | --- | --- |
| 6c70b90 | The store in the relay's process, threaded streams | 10.5 s; 19 images took 4 s or more | 14 s |
| a8440af with the pause | The new write path, the hold-down and the bulk pause | **Collapse:** saving took 20 s or more, and did not recover | 16 s |
| e9d52aa, patched | Batched reports, a third of the repeats, 14 store threads instead of 36, a switch interval of 0.5 ms | 6.9 s | 13 s |
| ddc5653, patched | Batched reports, a third of the repeats, queries from the index, no release of the interpreter lock for control messages | 4.6 s | 11 s |

The rows change several things at once, so they do not give the gain of each. The second run also had a summit host paused,
and `relay_replacement_timeout_s = 90`, which added a refill to the backlog. No run without the pause followed the first, so
**the pause's own gain is not measured.** It did not prevent the collapse.

## What was wrong

A relay at `base` used 45 to 68% of a core without any fault, and 12 to 17% when idle. With a backlog its event loop
saturated. An iteration then took up to a second, and `/healthz` 2 to 11 s. A worker gets its next job only from the loop, so
the workers were idle while the relay finished about one image a second.

Our first guess was a timer, because ten images in a row were late by the same 26 s. It was a coincidence: the relay's
throughput happened to equal the cadence. The second guess was that bulk chunks took the loop's time, which led to the pause.
Profiles then showed two larger causes:

- **The interpreter lock.** Eight query threads released and took it again around each `stat`. The loop released it for each
  socket call, and then waited behind them. Handing a call to a thread and back cost 70 to 160 µs of CPU on these machines,
  against 2.5 µs for the `stat`. Pinning a summit relay to one core cut its context switches by 90% and its CPU by a quarter.
- **Repeated requests.** Every incomplete image makes its ledger repeat a share query, a request for files and a request for
  results. A slow relay has more incomplete images, so it gets more repeats. Answering them took 40% of the lock's time.

## Changes on the custody side

| Change | Reason |
| --- | --- |
| A relay starts no bulk transfer while it receives or processes an image under 3 s old | Priorities apply to each link, but all links share the loop. The bound keeps a slow pipeline from stopping the archive. |
| A relay with unfinished runs reports files and results every 0.1 s | Each file cost six messages with three ledgers. Sending was 21% of the loop's profile. |
| A request is repeated after 3 ms per listed file instead of 1 ms | See above. |
| A worker's CPU time comes from its CPU clock instead of `/proc` | Two reads of `/proc` per job were 8% of the loop's profile. |

Throttling bulk by the loop's measured utilization was rejected without a trial, because it would also limit a relay that
has only bulk to send. Giving each worker its own dispatch thread would make processing independent of the loop, and was not
built. TLS handshakes remain: after an outage a relay opens about 200 streams at once, which is 13 to 17% of its profile.

## One policy

Three mechanisms in two packages held bulk back: this pause, the link reservation, and the scheduler's pause on a link. They are now
`transport/bulk_policy.py`. The reservation gave way to a [throttle](racing-messages.md). The pause no longer asks the pipeline whether it is busy: it lasts 0.25 s
after each fresh chunk, which covers a stand-in file's run, and real-size images reach the 3 s limit either way. The summit needs no pause of its own, since it has one link.
The receiver's limits stay separate, because they protect another node's memory.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

Classes are strict: `CONTROL`, `ALERT`, `FRESH`, `BULK`. Within a class, messages precede chunks. A frame is given
only to a stream that has almost nothing unsent, so urgent data waits for at most one chunk.

Files and pipeline runs are served in the order of their *scheduling key* (`protocol/scheduling.py`): first by urgency, then
by readout time, oldest first. An image is `FRESH` until it has a batch or reaches `deadline_s`, and its chunks are `BULK`
from then on. So an image overtakes an earlier one only if that one is already late, or if the receiver refuses its files or
leaves queries about them unanswered for 12 s.

On an overloaded link, each image would stop being fresh before it is complete, and the next would preempt it. So when an image is
demoted with unsent files, four times the bytes that it has used go to the oldest images, ahead of fresh ones.

One policy (`transport/bulk_policy.py`) decides when pixels give way. Each of the first two pauses has a budget of 3 s, which only time without urgent work refills, at half its length.
So they take at most a third of the time, and end under a steady stream of images.

| While | Effect |
| --- | --- |
| A relay has received a fresh chunk in the last 0.25 s, within 3 s of the image's readout | That relay starts no bulk chunk to any peer, which keeps its event loop free for the image. It starts no chunk at all on a long link below 40 Mb/s, which the image's batch is about to need. |
| Any relay of the site has unacknowledged `ALERT` or `FRESH` data on a link | Bulk pauses on that link. On a long link of at least 40 Mb/s, fresh chunks pause it only until 0.15 s after the last one was written. From `main` to an archive, where no alert waits for a file, fresh chunks only go first. |
| An `ALERT` message of 64 KiB or more is unacknowledged on a slow long link | The streams that carry chunks, fresh ones too, are paced at 2 Mb/s for the whole link, and at one packet in 0.4 s or more each. This also holds back what TCP already has, so a batch finds an empty link right after the rate has collapsed. It needs rate control. |

- Fresh chunks take the cheapest live link, unless another has measured four times faster. Bulk chunks take every live link.
- Urgent messages use only streams without chunks. A fast long link keeps 16 streams for that. On a link that has measured slow, `ALERT`
  fragments are written at the measured rate, so that a batch does not overflow the link's queue.
- Empty frames follow urgent data and the end of bulk data, so that TCP detects the loss of a last packet
  without a timeout. They are sent every 20 ms, and at most 250 a second on a channel that carries only chunks.
- A fresh chunk that is unacknowledged after 3.5 round trips is sent once more, unless other fresh chunks occupy every
  stream or more than two streams are late. On a short link that happens after 0.25 s, if only one stream has
  unacknowledged data. Both waits grow by twice the queueing delay, so an overloaded peer gets no duplicates.
- A sender asks about a chunk that the receiver has not confirmed as stored after 15 s, but not while the receiver is
  still confirming the chunks around it.
- A receiver stops bulk chunks when 96 MiB await its disk, and fresh chunks at 256 MiB. It refuses chunks 160 MiB
  past those limits. A node queues at most 96 MiB of messages of each class.

## New images during a drain, on one machine

One run at 0d7d944, with all four sites on ten cores: 36 images of 60 MB, 1.5 s apart, and the ocean cut during the first 22. Alerts took 0.75 to 1.2 s
during the cut, and 4.1 to 4.9 s for the seven images after it. Those had their last file at `base` after 0.8 to 1.3 s, but were processed there only after
3.0 to 4.5 s. So the delay follows the transfer. `main` starts to subtract on the same cores at that moment, which this run cannot separate from the drain.
