# Filling a long link sooner

At commit 724a9bb a 10 Gb/s link took 7 s to fill, each flap cost 2.7 s, and at real size `main` received the first
images 4 to 5 s after `base`. We logged `TCP_INFO` of every stream, the transfer limits and the custody messages once a
round trip. Links are packet-level with 150 ms and 1% loss. Runs used 9 cores of a shared 32-core machine (load 20 to
70), and are single runs unless stated. Final figures are in [goodput-peers.md](goodput-peers.md).

## The first burst

With 16 relay pairs a channel had two streams and an 8 MB probe, and added streams only as its measured rate grew. Each
new stream then needed its own handshake and slow start. Now a channel opens 32 streams in advance, and uses all of them
as soon as the rate shows that the link is not slow.

`transport.py burst --relays 1 --mtu 9000`, with the partner count patched to 16, seconds:

| Burst | 724a9bb: first; later | c6a1130: first; later | Roofline without loss |
| --- | --- | --- | --- |
| 380 MB at 1.5 Gb/s | 6.23, 5.66; 2.39 to 2.74 | 2.46; 2.32, 2.37 | 2.12 |
| 190 MB at 450 Mb/s, 5 ms queue | 5.94, 5.53; 3.63 to 3.99 | 3.90, 4.13; 3.74 to 3.86 | 3.48 |

The pool and a wider window alone gave 2.94 s for the first 380 MB, and 2.75 s with `SO_SNDBUF`, which is within the
noise. The price is overflow: 12% to 17% of the packets instead of 4% to 12%, and more on the first burst's last round
of slow start.

Keeping all 32 streams after an overflow slowed a 60 MB image on two relays (median 0.97 s against 0.85 s), so the
streams in use fall back to the link's budget.

## The rate signal

The receiver's byte count jumps when a retransmission releases buffered data. It read up to 2.2 times the link's rate,
and the capacity derived from it 1.4 times, so a pacing limit of 1.15 times the capacity dropped a quarter of the
packets. Limits now follow TCP's acknowledged and selectively acknowledged bytes.

| Change | Gain by itself |
| --- | --- |
| Restart BBR every 8 s | Removes a pause of all streams for 0.45 s in every 10.5 s (PROBE_RTT): 4% in the traces. |
| Pace bulk at 1.05 times the recent delivery rate | Overflow on a flapping link fell from 19% to 11.5%. Goodput was within the noise. |
| Loaded bulk chunks wait for urgent data | 350 kB over a saturated 10 Mb/s link: medians of 0.72 to 0.79 s against 0.93 to 1.05 s at 724a9bb (three runs). With a 500 ms queue, 1.30 s against 1.19 s. |
| Loss with a rising rate and no queue is not overflow | 2 GB at 5% loss: 707 to 771 Mb/s overall. |
| Restart paced bulk streams at the first underused sample | Shallower dips in the traces; goodput unchanged (608 and 610 Mb/s). |
| Larger bulk chunks during slow start; empty frames after the last bulk chunk | Not isolated. Traces at 10 Gb/s showed idle streams waiting for 64 KiB reads, and one run waited 4.5 s for its last megabyte, for a reason that we did not establish. |

## Flaps

The floor for a new session is about 0.6 s of handshakes, 0.8 s lost in slow start, and 0.3 s of bytes that are in flight
or behind a loss at the next cut. Megabytes stored in each 5 s of uptime after a reconnection, of 597:

| Variant | MB |
| --- | --- |
| Probe padding fills the read-ahead | 222 to 288 |
| At most one probe frame waits, and the limit grows slowly while a queue remains | 363 to 404 |
| The same with 64 streams a channel | 383 to 396. One round trip sooner, but twice the handshakes. Not kept. |

Two smaller causes: the first custody query waited 1.1 s on a data stream in 2 of 10 reconnections, and now goes as copies
on the control streams in 0.08 s. A request that preceded its target's connection was dropped; it is now kept for 1 s.

Not built: TLS resumption, which saves no round trip in TLS 1.3 without early data, and keeping warm idle streams through
an outage, which would save about 1 s but break the rule that a session's streams fail together.

## Descriptors and unprovoked failures

Pools never shrank, and each end echoed the other's requested count. The dialer now retires surplus streams. A bare
close would fail the channel of an older peer, so it takes a new frame that the peer announces.

Two older faults appeared with more idle streams:

- The acceptor's handshake could time out after the dialer's had finished, which failed the channel. Three runs at
  10 Mb/s had 4 failures, and the next four had none, with a longer timeout and earlier pacing.
- One lost keepalive probe reset an idle stream after 105 s, because `TCP_USER_TIMEOUT` had long expired. We first
  suspected the retirement. In 175 idle seconds at 3% loss, 724a9bb had 2 failures and d4f5edf none.

## Tiny files

10,000 files of 10 kB on ext4, Mb/s overall and sustained. The receiving store took 2 ms a file even on a RAM disk,
because eight threads passed the interpreter lock at each of some twenty system calls.

| Variant | Mb/s |
| --- | --- |
| One call and two syncs a file | 54, 66 |
| Batches of up to 64 files on two threads, with one directory sync | 103, 148 |
| The sender also reads a single-block file once instead of twice | 134, 189 (a later run: 117, 172) |

Each file still costs the sender a store call, a frame and a custody entry.

## Wrong guesses

- Topping up the read-ahead continuously first slowed alerts on the backup from 1.0 to 1.35 s, because loaded bulk
  chunks ignored the pause. It also let the probe queue 48 MiB ahead of real chunks.
- Counting overflow only while chunks were waiting left short bursts unpaced: 1.10 s instead of 0.88 s for 60 MB.
- Unused pool streams counted as idle, so tail duplicates rose from 6 to 44 MB an image until that was corrected.
- Three or four benchmarks at once on 9 cores gave 200 to 800 Mb/s for any code. Those runs were discarded, and so was a
  pass over the other conditions with two at once (651 to 868 Mb/s overall).
