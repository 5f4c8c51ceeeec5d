# Encrypted data streams in threads

A relay carried about 2 Gb/s on any host. Every byte passed through its event loop in 16 kB TLS records: `ssl` returns one
record a call, and each call gives up and takes the interpreter lock. Threads do not help, since 8 pairs of them carried less than 2.
The camera's upload went through aiohttp on the same loop, and was the slowest stage. The format and its security argument
are in [docs/transport.md](../docs/transport.md#encrypted-frames). CPU figures are core-seconds per GB.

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

ALPN tells the dialer whether the acceptor understands the secret, without a round trip. A node of 0.3.0 selects no protocol, and its data
streams stay on the class that control streams need anyway. That class lost its own thread pool, so the upgrade costs one `if`.

The design relies on OpenSSL reading no byte beyond the `Hello`'s record, which is its default (no read-ahead). If it ever did, the first
frame would fail authentication: the failure is closed, and every transport test would show it.

## Who runs a stream

| Option | Result |
| --- | --- |
| Non-blocking sockets in threads | Not built. `TCP_NOTSENT_LOWAT` ends a non-blocking `send` after 16 KiB or more, so a chunk would take up to hundreds of lock round trips. Python's socket timeouts have the same loop inside. |
| Two permanent threads for each stream | Not built. A relay has hundreds of idle streams, and each alert fragment and each 10 kB file would pay two hand-offs. |
| **The event loop until a frame is large, then a pooled thread with blocking calls** | Chosen. A chunk takes three lock round trips to send (encrypt, send, poll) and three to receive (prefix, body, decrypt). |

`SO_RCVTIMEO` with `MSG_WAITALL` returns a partial count every 50 ms, which keeps failure detection and the rate estimate at byte level on
a link that needs seconds for a chunk. uvloop makes a descriptor non-blocking each time it starts to watch it, so the stream sets it back.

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
