# Encrypted data streams in threads

A relay carried about 2 Gb/s on any host. Every byte passed through its event loop in 16 kB TLS records: `ssl` returns one
record a call, and each call gives up and takes the interpreter lock. Threads do not help, since 8 pairs of them carried less than 2.
The camera's upload went through aiohttp on the same loop, and was the slowest stage. The format and its security argument
are in [docs/transport.md](../../docs/transport.md#encrypted-frames). CPU figures are core-seconds per GB.

## Roofline

Four pairs of threads on loopback, with nothing but AES-256-GCM and blocking socket calls. Medians of seven alternating runs of
0.67 GB, on 32 shared cores at a load average of 70, so the rates mean little beyond their order.

| Variant | Sending | Receiving | GB/s |
| --- | --- | --- | --- |
| One record of 4 MiB | 0.60 | 0.40 | 4.4 |
| Records of 1 MiB | 0.67 | 0.38 | 2.5 |
| Records of 512 KiB | 0.63 | 0.41 | 1.6 |
| Records of 256 KiB | 0.53 | 0.49 | 1.2 |
| 4 MiB, transparent huge pages | 0.54 | 0.39 | 3.7 |
| 4 MiB, CUBIC instead of BBR | 0.52 | 0.36 | 4.5 |
| 4 MiB, `TCP_NOTSENT_LOWAT` of 256 KiB | 0.51 | 0.41 | 3.2 |

The cipher is 0.12 of each figure (8.1 GB/s on one core, and 8.2 with a 128-bit key, so the longer key is free). The rest is the kernel's
copy and, for the sender on loopback, TCP at both ends. So the network half of a forwarding hop cannot cost much less than 0.9.

Three guesses were wrong:

- **Records that fit the 1 MiB L2 cache** saved no CPU, and lost most of the rate. Each call is a round trip of the interpreter lock, and on a
  busy host each of those waits for the scheduler. The design therefore minimizes calls, not cache misses.
- **Huge pages** gained nothing beyond the noise, and their first touch cost 3.3 core-s/GB against 0.77 on this virtual machine.
- **Decrypting in place** would have saved a buffer. `decrypt_into` refuses overlapping arguments.

`encrypt_into` exists from `cryptography` 47, but 47, 48 and 49 keep the interpreter lock during the call: four threads used 0.9 cores.
Version 50 releases it from a few kB. The lower bound is therefore 50. An earlier one would have passed every test and lost the gain.

## Where the keys come from

| Option | Why not |
| --- | --- |
| A TLS exporter (RFC 8446, section 7.5) | The natural choice, but Python's `ssl` does not expose it. |
| Kernel TLS | Absent from the test machines' kernel, and from Python 3.11's `ssl`. |
| Keys on the control stream, for separate plain TCP connections | Needs a second handshake that binds a connection to its key, a table of unused keys, and its own refusal of replaced hosts. |
| A secret from each end | One more round trip for each stream. TLS already rules out a replayed `Hello`. |
| **The dialer's secret in the `Hello`, on the stream's own TLS connection** | Chosen. Every existing certificate check comes first, unchanged. |

ALPN tells the dialer whether the acceptor understands the secret, without a round trip. A node of 0.3.0 selects no protocol, and its
streams stay on TLS. At first control streams stayed there too, so the upgrade needed no code of its own. They have moved since (see below),
and `TlsStream`, 50 lines, can go when 0.3.0 is no longer supported.

The design relies on OpenSSL reading no byte beyond the `Hello`'s record, which is its default (no read-ahead). If it ever did, the first
frame would fail authentication: the failure is closed, and every transport test would show it.

## Who runs a stream

| Option | Result |
| --- | --- |
| Non-blocking sockets in threads | Not built. `TCP_NOTSENT_LOWAT` ends a non-blocking `send` after 16 KiB or more, so a chunk would take up to hundreds of lock round trips. Python's socket timeouts have the same loop inside. |
| Two permanent threads for each stream | Not built. A relay has hundreds of idle streams, and each alert fragment and each 10 kB file would pay two hand-offs. |
| **The event loop until a frame is large, then a pooled thread with blocking calls** | Chosen. A chunk takes three lock round trips to send (encrypt, send, poll) and three to receive (prefix, body, decrypt). |

`SO_RCVTIMEO` with `MSG_WAITALL` returns a partial count every 50 ms, which keeps failure detection and the rate estimate at byte level on
a link that needs seconds for a chunk.

## The event loop behind the store's threads

Once the store had moved into the relay's process, relays on separate machines collapsed under a backlog of small files, with loop iterations
of a second. Every socket call released the interpreter lock, and the loop then queued behind 16 threads that each make short file system
calls. A control message cost five such waits: TLS write, `poll`, two TLS reads and a failing one. Leaving control traffic on TLS was the
wrong guess: OpenSSL calls always release the lock, even on a memory BIO.

Control streams now use encrypted frames, since `cryptography` keeps the lock below 2 kB. The loop calls `send`, `recv` and `poll` through
`ctypes.PyDLL`, which keeps it too, and joins the frames of one iteration. That gained less than expected, because uvloop itself releases the
lock after each descriptor's callback. So all streams now sit behind one nested selector.

Microseconds for each 200-byte frame: 24 pairs of streams on one loop, four frames each in a round, beside 8 threads that call `stat`.
Three runs each at a load average of 90.

| Streams | One uvloop reader each | One nested selector |
| --- | --- | --- |
| TLS | 681 to 1,275 | 682 to 815 |
| Encrypted frames, calls that keep the lock, joined writes | 401 to 610 | 283 to 364 |

Without the competing threads, all four took 30 to 60 in their better runs.

## Buffers

The first touch of a page costs 0.77 core-s/GB here, six times the cipher, so buffers are pooled. A chunk is held by the writer, the forwarding
cache, the next hop's stream and perhaps a duplicate, in four threads. Explicit release would need a count and would turn each mistake
into silently wrong bytes. A buffer instead returns when its last `memoryview` dies, through a finalizer on the exporting object.
The first version kept 96 idle buffers of each size, which allowed 768 MiB as chunk sizes followed a link's rate. A size that needs new
memory now evicts the others.

## The camera's upload

The relay's mesh port would have been the easy way in, but a camera's firewall, `public_host` and the certificate roles are all set up for
the HTTPS port. The upload stream takes its socket from aiohttp instead. With a `101 Switching Protocols`, the relay could not tell when uvloop had
written that reply, nor the client when the session tickets had ended. So a `GET` comes first, whose reply drains TLS, and the `POST` gets none.

The client still hashes each file before it sends it, in threads that run ahead of the uploads. A digest in a trailer would save one read from
the page cache, but the relay needs the digest first: it logs the upload while the bytes arrive, and refuses a conflict before it writes.

## End to end, and what is left

32 MB files from the camera through `summit` and `base` to `main`: one relay a site, loopback without an emulator, RAM disk, 2 GB an image,
medians of two to four images. The machine was shared, at load averages of 13 to 120. Wall times varied fourfold with that load, so only
CPU is compared, and it too moves by a quarter.

| Version | `summit` | `base` | `main` (receiving) | Event loop of `base` | Client |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 6.5 | 6.1 | 5.0 | 2.48 | 1.9 |
| Encrypted streams alone, with the store process | 4.5 | 4.4 | 3.3 | 0.87 | 1.6 |
| With the store in threads and one hash | 2.6 to 2.9 | 2.9 to 4.1 | 2.4 to 2.9 | 0.29 to 0.39 | 1.5 to 2.0 |

For 60 MB frames in 189 files, the streams alone took the event loop of `summit` from 11 to 6 core-s/GB, that of `base` from 14 to 9.4, and the
client from 7.5 to 4.2. The time to the last file at `main` stayed at 1.0 to 1.1 s. Handling those 320 kB frames on the loop instead of in threads
made no difference beyond the noise.

At load 13 to 18, 2 GB were saved after 1.65 to 2.5 s. `perf` then showed 65% of `base` in the kernel, and 0.42 s/GB of Python and XXH3 under the
interpreter lock, in a flat profile of 1,000 calls a chunk on the loop. That bounds one relay near 2 GB/s, which 6 GB in 3 s needs in full.

| Tried, and not kept | Result |
| --- | --- |
| Chunks and upload parts of 8 MiB | The loop of `base` fell from 0.32 to 0.24, and the median time to saved from 1.8 to 1.5 s. 16 MiB gained no more. It is the next step, and needs a smaller limit for peers of 0.3.0. |
| A switch interval of 0.3 or 0.5 ms | No effect beyond the noise. Threads give the lock up at a system call long before either interval. |
| 8 to 16 uploads for each relay instead of 4 | No effect beyond the noise. |

A third of the client's CPU is reading each file twice from the page cache, for the hash and for the upload.

The whole 6 GB were saved after 19.7 and 29.7 s at load averages of 65 and 86, with `base` at 2.7 and 2.9 core-s/GB and `main` at 2.0 and 2.7.
Each relay got less than one core then. The time on an idle machine was not measured for this entry.

## Waiting for writability without a thread

A stream whose socket is full waits in a thread. A prototype waited in a second selector instead, and sent chunks below 512 KiB from the event loop without
joining them to their header. It passed an empty buffer to `send` under `transport.py burst --bulk`, and gave no figure. It was dropped, so its gain is unknown.
