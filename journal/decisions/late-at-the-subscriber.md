# Lateness is judged where the batch arrives

A subscriber that read at 30 kB/s held a batch 101 s after readout with `late=false`. The gateway sets the flag before the first
byte, and cannot know when the last one is read.

| Option | Problem |
| --- | --- |
| Compare `readout_time` with the subscriber's wall clock | A wrong clock gives a wrong flag in either direction. |
| Send the age, and add the time from the first byte to the last | It misses the time for which the first byte waited in socket buffers and proxies, which hold whole batches. |
| Put the flag after the alerts | The same buffers are behind it. |
| Send the deadline on the gateway's monotonic clock, and that clock in heartbeats | Chosen. |

A heartbeat can be delayed like a batch, so the client follows the sample with the least delay. The first heartbeat precedes
every batch, so its delay is about one network trip. A plain minimum would go wrong by seconds a day on a long connection, so the
estimate runs 100 ppm slow and later heartbeats pull it forward. The deadline is in the Checkpoint, which keeps the payload
shared between streams and keeps the JSON the same at every gateway.

On a local cluster, two images of 40,000 alerts went through a 30 kB/s proxy. The 0.3.0 client got them at 49 and 96 s, both
unflagged. The new one got them at 50 s, unflagged, and at 98 s, late.

## Server-sent events (K541)

No gateway can make `late` of an event cover the time after its write. Take two runs in which the subscriber's kernel acknowledges the whole event before the deadline. In one the
program reads it at once, and in the other after the deadline. The stream is one-way, so the gateway sees the same packets and has written the same bytes, but the right flags differ.
Only code at the reader can decide, and a plain reader runs none. The flag was therefore defined for the start of the delivery. `tests/gateway/test_late_events.py` is the second run.

That argument covers only what the buffers hold. The audit saw events whose writes the gateway itself finished after the deadline. An event of 32 kB or more therefore has `late` as its last key,
in a gzip segment of its own, and the gateway decides it when it writes the last 64 kB. The payload stays shared. Test: `tests/gateway/test_slow_events.py`.
