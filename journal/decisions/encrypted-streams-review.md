# Independent review of the encrypted streams

The data streams and upload streams use a record layer of the project's own on top of AES-GCM
([encrypted-streams.md](encrypted-streams.md)), so a model that had written none of it checked it before release. The review read
`runtime/{framing,encryption,blocking_sockets,buffers}.py`, `transport/{connector,data_stream,stream,retirement}.py`,
`node/upload_stream.py`, `client/node_connection.py` and every caller of `allocate_buffer`, and ran two real meshes through a proxy
that alters their bytes. It is a reading and a set of tests, not a proof, and it did not look at side channels.

It found no way to read, alter, replay or reorder a frame.

| Question | Answer | Evidence |
| --- | --- | --- |
| Does each stream and direction have a fresh key? | Yes. The dialer draws 32 bytes for each connection, after the certificate checks. The directions have different HKDF labels. | Test: no secret repeats across four kinds of failure and the reconnection |
| Can a nonce repeat? | No. The count rises before the cipher is called, so an exception skips a nonce and fails the stream. A partial `send` resumes from the ciphertext and does not encrypt again. Only one owner uses an encoder, because the event loop encodes only while `is_writable` is true, and then no thread is sending. | Reading |
| Are headers and lengths authenticated? | Yes. The prefix is the header's associated data. A payload has none, but it can only have the nonce after its header's, and its length is in that prefix. | Existing test of every single-bit change |
| Is a key replaced in time? | Yes. Both ends count plaintext bytes, and change key before the record that would pass the limit. That may fall between a header and its payload, at both ends alike. | Existing test against the documented schedule |
| Is plaintext used before its tag is checked? | No. The header is parsed only after both tags. A failed `decrypt_into` leaves unauthenticated bytes in a pooled buffer, which the next user overwrites. | Reading |
| Can stale pooled bytes be sent? | No. The encoder fills its buffer exactly. `read_parts`, `_read_parts`, `join_parts` and `read_payload` each fill theirs, cut it to the bytes read, or raise. | Reading; test that the link carries no payload, file name or secret in plaintext |
| Are alteration, replay, reordering, reflection and truncation detected? | Yes. The chunk is not delivered, returns to its sender, and arrives on a new stream. An injected end of a retired stream is accepted only if every transfer on it is acknowledged. | `tests/transport/test_altered_streams.py`; reflection in the existing codec tests |
| Is allocation bounded? | Yes: one frame of at most 4.25 MiB for each stream before authentication, on a stream that has passed TLS. | Existing test |
| Can a key reach a log? | No code logged one, but see the first finding. The TLS contexts ignore `SSLKEYLOGFILE`. | Test at level DEBUG |
| Do identity and the refusal of replaced hosts carry over? | Yes. The checks precede the secret at both ends. A mesh repeats the generation check for each delivery, and the client for each file. The upload routes need the ingest or admin certificate. | Reading |
| Is there a new primitive? | No: AES-256-GCM and HKDF-Expand from `cryptography`. Leaving out HKDF-Extract is correct for a uniformly random secret (RFC 5869, section 3.3). | Reading |

## Findings

1. **Fixed.** The generated `repr` of `Hello` contained the stream secret, so one future log line would have leaked it. It now omits it.
2. **Fixed.** Alterations were tested on a decoder and on one stream, but no test showed that a chunk survives one.
3. **Open, minor.** Upload streams are limited by number (512), not by bytes. Each can hold three or four buffers of 4 MiB, so a holder of the ingest
   certificate that fills them all takes a relay past its memory limit.
4. **Open, minor.** A replaced dialer has left TLS on a data stream when the acceptor's `ReplacementNotice` arrives there, and sees an
   unsupported wire version. It is refused all the same, and the notice reaches it on a control stream.

Two things are safe only because of their callers. A decoder that has failed a tag does not refuse further calls: all callers close
the stream. `Connection.send_request` would write plaintext to a connection that has become an upload stream: the pool keeps the two kinds apart.
