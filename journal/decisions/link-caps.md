# Caps on a link

`max_mbps` and `bulk_max_mbps` must hold within 10% for a whole site, although any of its relays may have all the traffic or none.

| Option | Verdict |
| --- | --- |
| An even share for each relay | One busy relay of four would get a quarter of the cap. |
| `SO_MAX_PACING_RATE` | It applies to one socket, a pool has up to 128, and a paced socket delays the votes behind its chunks. |
| Max-min allocation from reported demands | The sum is only as exact as the measured rates of the relays that are not backlogged, and small images make those bursty. Not built. |
| A replica of one token bucket at each relay, charged with the siblings' byte counters | The sum is exact. But replicas differ by a report's delay, and the relay with the fuller one would take everything. |
| **The same, with a rate that falls exponentially with the debt** | Chosen. A difference between replicas changes a share by a factor, and the loop's gain does not depend on the number of senders. |

The cap is applied where a transfer is taken, so the channel is application-limited. It therefore never measures the cap as the link's capacity, which would make a link with a low bulk cap slow for fresh images too.

## Measured

`benchmarks/transport.py` on a packet-level link of 1 Gb/s, 150 ms and 1% loss, MTU 1500, on four cores of a shared machine. One run each.

| `goodput --relays 4` | Sending relays | IP packets, Mb/s | Payload, Mb/s |
| --- | --- | --- | --- |
| `--max-mbps 200` | 4 | 202 | 194 |
| `--bulk-max-mbps 200` | 1 | 200 | 191 |
| `--max-mbps 10` | 3 | 9.9 | 9.5 |

| Seconds | Values |
| --- | --- |
| `burst`: a 60 MB image on an idle link | 1.05, 0.88, 0.85, 0.76 |
| With a backlog | 1.05, 0.99, 1.10, 1.19 |
| With a backlog and `--bulk-max-mbps 20` | 1.26, 0.84, 0.82, 0.87 |
| With a backlog and `--max-mbps 400`, where the bytes need 1.25 | 1.65, 1.59, 1.53, 1.65 |
| `alert --bulk --max-mbps 10`: 500 bytes, and 400 kB | 0.079, and 0.41 to 0.59 |

## What went wrong first

- **The probe took the cap.** The three idle relays sent their padding for up to 30 s, and the backlog got 120 of 200 Mb/s. The probe now gets one second of the cap. Exempting it would save the first
  image its slow start (1.26 s above), but a link that flaps every 13 s would then carry 80 Mb/s beyond any bulk cap.
- **Backlog travels in the class of fresh chunks** when an image was demoted unfinished, so that an overloaded link completes whole images. That would have exceeded the bulk cap and delayed the next image. Such chunks now need the bulk bucket.
- In the simulated site of `tests/transport/test_link_caps.py`, reports that take 0.2 s make the rate of four relays swing between a quarter and 1.7 times the cap from one quarter second to the next. The mean still holds.
- In a whole cluster with both ocean links capped at 10 Mb/s, `base` first took over only by its timeout, after 1.4 to 1.6 s, because the link stayed unmeasured. A cap that traffic has approached is now the link's rate, which gave 0.6 to 1.1 s.
