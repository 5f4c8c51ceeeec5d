# The ingest client

Ingest is the first stage of every alert's latency. A 6 GB image must be hashed, encrypted and sent in a few seconds,
and nothing moves until the files are declared. All figures are from a shared 32-core machine with a load average of 80
to 100, so only the ratios mean much.

## Threads or an event loop

An event loop encrypts on one core. A blocking `SSLSocket` releases the interpreter lock for a whole 1 MiB write. Both
ran alternately against the same four summit relays: 24 files of 32 MB, four uploads per relay, until the summit held
the image. The aiohttp variant replaced only `FileUploader._send_file`, and was not committed.

| Sender | Elapsed, three runs | Client CPU | CPU on the event loop's thread |
| --- | --- | --- | --- |
| `http.client` in threads | 3.21, 3.27, 2.93 s | 1.7 to 2.1 s | 0.04 to 0.06 s |
| aiohttp on uvloop | 5.74, 4.85, 4.74 s | 2.1 to 2.3 s | 1.45 to 1.65 s |

At that cost, 6 GB would occupy the loop's thread for 12 s however many relays there are. Threads won. They also keep
aiohttp's import off the command's path, and pooled connections do not belong to one event loop.

The price is cancellation: a blocked thread has to be woken by shutting its socket down. The first version used
`HTTPSConnection`, which hides the socket during the TLS handshake. With one ledger paused, `polaris report` could not exit
until a 60 s timeout expired, and an end-to-end test took 70 s. The handshake is now a separate step.

## Concurrent uploads per relay

Four were chosen for 32 MB files, so that files finish in turn and the next hop starts early. For 189 files of 315 kB on
two relays that was too few, because each upload mostly waits for its sync. Four alternating runs each:

| Uploads per relay | Until held | Until the first file is stored |
| --- | --- | --- |
| 4 | 1.49 to 1.83 s | 0.19 to 0.25 s |
| 8 | 1.16 to 1.63 s | 0.15 to 0.35 s |
| 16 | 1.23 to 1.48 s | 0.15 to 0.26 s |

The count now follows the mean file size: 16 MiB in flight per relay, within 4 to 16 uploads. Two hashing threads instead
of eight made no difference beyond the noise.

## Reading headers

| Reader | Import | CPU for 189 Rice-compressed files |
| --- | --- | --- |
| astropy | 0.85 s | 255 to 327 ms |
| `model.fits_header`, which parses only the cards that are asked for | negligible | 19 to 23 ms |

The field falls back to `OBJECT` but not to `TARGNAME`: two public JWST frames of the same field have the target names
`ABELL2744` and `ABELL2744-PREIMG`, and would not have matched.

## The time before the first upload

The client asked for the token and synced its journal after it had read the headers. It now does both at once. For 189 files
of 315 kB on a nearly idle 32-core machine, the median of 15 images is:

| Step | Ends after |
| --- | --- |
| Token, with the journal's sync, beside the next step | 10 ms |
| Headers and fingerprints | 24 ms |
| Upload plan, with the ledger's sync | 37 ms |
| First file durable | 52 ms |
| Last file durable, and the manifest sealed in the same millisecond | 316 ms |

I expected the overlap to save 7 ms, and more on a disk with slow syncs. On an idle machine with fast ones it is lost in the noise:
`benchmarks/ingest.py --repeats 15`, run alternately, reached `declared` after 39, 46 and 37 ms before, and after 35, 39 and 39 ms
afterwards. Under a load average of 85 the two steps had taken 25 to 68 ms. The remaining 21 ms of header reading are spread over
system calls, card parsing and the band's keywords, and are 1% of an alert's latency, so I left them.

At the proposer, most of the reference check went into parsing each file name to decide whether the image has a lone file. It now
counts the files first.

## Dead or slow

A timeout short enough to leave a paused relay quickly would also abandon one that is syncing a large file, and double
its load. So an upload that lasts over 0.5 s is accompanied by health checks. A paused relay is left after 2.5 s, while
a relay that answers gets 10 s plus the time to write the file at 20 MB/s.

## Which journal belongs to which cluster

The token journal must survive exactly the events in which the summit forgets. The ledger's address and data directory
change when its machine is replaced, and the CA changes at each rotation, so either would silently start an empty journal.
The token-signing public key outlasts both. `--resubmit` erases the token durably, because otherwise a later retry
without the flag would record a new one.

## Late files in a watched directory

An image's file list is fixed when it is declared. The first watcher answered a conflict by submitting all unsaved files
under the next ID. If it crashed before it recorded them as saved, and a sidecar then appeared, the whole exposure would
have been alerted twice. It now asks the summit file by file, and only the conflicting files get the next ID.

The watcher first never took a truncated FITS file, since it cannot be told from a half-written one. A file from a
crashed camera was then never archived. It is now taken after 120 s without a change, unless a visible process has it
open for writing. If a writer on another host pauses for longer than that, the finished file becomes `ID+2`.

## Hashing threads delayed the declaration

The earlier finding that the number of hashing threads did not matter was wrong: it looked only at the total time, on an
overloaded machine. Milliseconds from the call, for 189 files of 315 kB, medians of three alternating runs at load 28:

| Hashing threads | Uploads per relay | Upload plan received | First file stored | Held |
| --- | --- | --- | --- | --- |
| 8 | 16 | 175 | 201 | 657 |
| 1 | 16 | 42 | 67 | 609 |
| 1 | 8 | 47 | 81 | 649 |
| 1 | 4 | 58 | 77 | 753 |

Submitting the files to eight busy threads took 107 ms, against 5 ms with one. There is now one thread per MiB of mean
file size, up to eight, and at most 8 uploads per relay, which halves the command's TLS handshakes.

`polaris ingest`, from its launch to the last durable file (medians of five, load 21): 0.92 s before, 0.65 s with one
hashing thread, and 0.65 s with 8 uploads too, at 1.56, 1.14 and 1.01 CPU seconds. Its first file is stored after 0.31 s,
against 0.08 s through the Python API. Importing without garbage collection gained 53 ms in one comparison and 8 ms in
the next, and was not kept.

## A file that stays truncated

The watcher took a closed, truncated FITS file after 120 s under its image's ID. Nothing is ever overwritten, so that image
kept the truncated bytes, and a writer that resumed got `ID+2`. Never taking the file would lose the only bytes of a camera
that crashed, and a longer timeout only moves the problem. It is now archived as `ID+truncated`, which leaves its name in
`ID` free. A file that lacks only its final padding keeps `ID`, because some writers never add it.

The watcher submits each image a second time to confirm that it is saved, possibly hours later. That read the files again
without checking them, so it could send a file that was being rewritten. It now skips those that have changed.

## Batches, and one read

A file cost its relay three round trips between threads and its share of a sync, whatever its size. A frame now carries several whole files. A
large file's digest follows its last part, so the hashing threads and the second read are gone. The second read had also caught a file that
changed during ingest. The size and modification time now do, and so does a comparison of digests if a file is sent twice.

Seconds from readout for a 60 MB science frame, on an idle 32-core machine with emulated links of 1 Gb/s. They are medians of three frames, on
two different machines.

| Client | Relays a site | Summit | Base | Batch at one subscriber | Client CPU |
| --- | --- | --- | --- | --- | --- |
| b6d7635 | 2 | 0.72 | 0.77 | 1.45 | 0.55 |
| Batches of 2 MiB | 2 | 0.45 | 0.88 | 1.55 | 0.35 |
| b6d7635 | 4 | 0.50 | 0.65 | 1.23 | 0.67 |
| Batches of 2 MiB | 4 | 0.25 | 0.77 | 1.48 | 0.39 |

**Batching alone made the alerts later.** The expectation that the summit's 0.7 s were the largest share of the latency was wrong, because the link to
`base` needs 0.52 s for the frame and ran at the same time. What counts is when that link starts, and whether it stays full. Batches of 2 MiB
delayed the first file from 0.06 to 0.10 s, and the bursts overflowed the link's queue (100 to 1,400 packets an image, against none). A batch now
has at most half the bytes that its relay has already been sent. With that and two relays, three runs gave 0.42 to 0.49 s at the summit, 0.75 to 0.81 s at
`base` and 1.43 to 1.62 s to the batch, which is no better than before. Four relays were not measured again.

## A relay that goes silent after the upload

Faster ingest widened a gap: a relay that has taken its share still needs the link's time to forward it. Pausing it then cost 2.9 s with
`--wait saved`, and without it the alerts waited for the relay's return. The client now probes those relays in the background until the image is
saved, and uploads a silent relay's share again. A command that exits cannot do that, so closing a client waits until 0.7 s after the upload.
Waiting for `saved` in every call was rejected, because ingest must return during an outage. In `benchmarks/summit_failure.py`, a killed
host now costs at most 0.1 s, and a paused one 0.2 to 0.6 s.

A 6 GB image needs seconds to leave the summit, so 0.7 s covered little of it. No promise was broken: the image was not reported as saved, and
its batch names the [unreachable files](unreachable-files.md) within the deadline. But a pause then cost 40 s instead of 1 s. The closing watch now
adds the image's time at 500 MB/s, and only while the summit reaches another site, so an outage still does not delay the command.
