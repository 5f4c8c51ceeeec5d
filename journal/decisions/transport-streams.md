# Streams, chunks and processes

Figures are from `benchmarks/transport.py`: netns emulator, 1 Gb/s, 150 ms, 1% loss, MTU 1500, two relays a site,
TLS, no disk, unless stated. The 32-core machine was shared, so each figure has its load average. Above a load of
about 60 the figures describe the machine: goodput was 944 Mb/s at load 14 and 455 Mb/s at load 96.

## TCP against UDP

The UDP prototype was two aioquic connections exchanging 1,450-byte datagrams in memory, with no sockets and no loss.
One core sent 216 to 244 Mb/s and received 202 to 226 Mb/s (three runs, load 80). One process with TCP carried 2.8
to 3.8 Gb/s over a 10 Gb/s, MTU 9000 link (load 52). We kept TCP. Its cost is head-of-line blocking, which
transport-messages.md and transport-congestion.md deal with.

## Processes against threads

A relay drives all its streams from one event loop, and a site adds relays. On the 10 Gb/s link one relay carried a
median of 3.2 Gb/s and two carried 6.2 Gb/s. We built no threaded version, because an earlier loopback test of TLS
with BLAKE3 gave 4.5 Gb/s on one thread, 1.8 Gb/s on 32 threads and 36 Gb/s on 8 processes.

Streams use `SSLSocket` directly. OpenSSL then decrypts into the frame's final buffer, and the socket's writability
tells the scheduler what is unsent. This was not timed against asyncio's TLS transport.

## Stream count

The count belongs to the link, and the partner relays divide it. iperf3 with 1, 8, 32 and 64 BBR streams gave 83, 634,
929 and 680 Mb/s, so a link gets 32, and more only where send buffers limit them. A 10 Mb/s link gets 4 and carries
9.0 Mb/s. Three mistakes:

- The first version activated streams as the measured rate grew. Each late stream then began its own slow start.
  An unmeasured long link now uses all 32 at once.
- That hurts a slow link until it is measured. In one run the first 400 kB alerts on a saturated 10 Mb/s link took
  4.1 s instead of 1.0 s, probably because they interrupted the measurement. The probe now continues until it has one.
- With CUBIC, the low rate shrank the pool, which lowered the rate to 3 Mb/s. With all 32 streams it is 27 Mb/s.

## Chunk size

A chunk is 0.1 s of one stream, which is a whole stand-in file at 1 Gb/s. Median seconds for a 60 MB image:

| Comparison | Smaller chunks | 0.1 s | Load |
| --- | --- | --- | --- |
| 0.025 s, 6 images each | 1.29 | 1.17 | 19 |
| 0.01 s, 15 images each | 1.21 | 1.27 | 74 |
| 0.03 s, two runs of 6 each | 1.46, 1.24 | 1.50, 1.40 | 23 |

The differences are within the noise, and every chunk costs a custody record and a signal, so the larger size stayed.

## The first image

Without a probe the first image took 1.99 s. With 128 MB of padding at connection time it took 0.90 and 0.97 s, like
any later one (load 33). The probe also tells base that the backup is slow before an image needs it.
