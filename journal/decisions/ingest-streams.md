# The cost of one image, from the camera to "saved"

The target leaves about 4 core-ms an image for the client, the summit's API, the upload and the sealing. The real load is 1,250 cameras with
one image each in 20 or 60 s, so sharing work between the images of one client was not enough. All figures are from three cores of a shared
machine with a load average of 60 to 100. CPU times there vary by 30%, so the counts are the better evidence.

## What one single-file image cost

| Item | ca900d3b | Now |
| --- | --- | --- |
| Requests to ledgers | By the code, up to 14 HTTP requests: token, declaration, and two waits at each of three ledgers, each with a poll | 3 messages to one ledger, of which a burst shares the first |
| Calls into a ledger's thread for a wait | 2 for each poll, at three ledgers | 1 |
| UploadQuery, UploadReport, SubmissionUpdate, ObjectClosed | 6, 9, 6, 6 | 0, 3, 2, 0 |
| Commits of `uploads.sqlite` | 4 | 1, shared by overlapping uploads |
| Stored submissions at ledgers | 3 | 1 |
| Journal transactions | 2, each creating and deleting a file | 2, or about 0.3 with 24 images in flight |
| Relay threads for 1,250 idle cameras | 512, and then a handshake for each image | 0 |

Core-ms an image above idle, with only the summit running, 24 images in flight, the milestone "held" and no upload guard. One run each. The figures of the nodes include
all their work, and so the gains of the ledger's step, the mesh and the file store.

| Commit | Images a second | Declaring ledger | Each sibling | Both relays | Client |
| --- | --- | --- | --- | --- | --- |
| ca900d3b | 43 | 10.6 | 7.5 | 17.5 | 10.9 |
| 85adb0ab | 146 | 2.7 | 1.4 | 4.5 | 2.9 |

By the profiles, ingest is about half of the first figure and a quarter of the next two. With the client that is about 6 ms, so the budget
is missed by half. The largest remaining items are the client's 3.3 calls into threads (1.7 ms, of which 0.85 is their work) and the
`ObjectStatus` that ends a wait (0.45 ms). In `image_cost.py`, the stream and the journal's changes took the client from 20.4 to 8.8 ms.
The other changes were counted, and not timed one by one.

## One stream in place of HTTP requests

| Option | Result |
| --- | --- |
| Several images in one HTTP request | Not built. A lone camera gains nothing, and at 60 images a second a request would hold one or two. |
| A WebSocket | Not built. The command would import aiohttp, which its start-up avoids. |
| **The upload stream's handshake and frames, on the event loop** | Chosen. It needs no thread, and the ledger pushes updates. |

A connection is a session, so session IDs, poll counts and expiry timers are gone, and an update is computed once instead of twice. The HTTP
routes remain for other clients, on the same functions.

A wait went to all three ledgers so that a dead one delayed nothing. It now goes to one, and to the others after three times the longest
recent wait. A fixed 0.3 s would fire for every image under load. Seconds until "saved", with the fault 12 ms after the call:

| Files | No fault | Ledger paused before the call | Ledger paused | Ledger killed | Relay paused |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.07 | 0.36 | 0.68 | 0.33 | 0.66 |
| 24 | 0.18 | 0.46 | 0.52 | 0.21 | 0.74 |

My first upload guard started its own wait before the caller could, so every lone image still had two. The test had patched the guard out.

## Queries only for a stalled upload

Each sibling answered a new submission with its own queries, updates and commit. It now only keeps the submission, until no file has come
for a while. The declaring ledger skips its query for a new single-file image if a sibling responds. The declaration then has three copies
in place of five during its first second. It is lost only if the client dies, and all three ledgers stop and one loses its disk, within
that second. No camera has been told anything by then.

Putting the declaration into the ticket would have shared the relay's commit, but a ticket could then add a name. Silencing the active
sibling too failed a test at once: its update tells a passive ledger that the space is reserved.

## The journal

WAL would need one sync instead of four. The default journal is in a home directory, which readout hosts may share over NFS, where WAL
corrupts silently. It therefore keeps a rollback journal, which it no longer deletes, and overlapping writes share a transaction.

## Large images, the command and the watcher

Seconds from the call, for 189 files of 315 kB, three images each (`benchmarks/ingest.py --client python command watcher`), one commit after the other. The link
to `base` needs 0.5 s, so the first file matters more than the last.

| Client | First file, ca900d3b | First file, now | Sealed, ca900d3b | Sealed, now |
| --- | --- | --- | --- | --- |
| Python | 0.07 to 0.14 | 0.06 to 0.09 | 0.33 to 0.51 | 0.22 to 0.35 |
| `polaris ingest` | 0.36 to 0.63 | 0.30 to 0.51 | 0.60 to 1.07 | 0.48 to 0.94 |
| Watcher, `--settle 0` | 0.46 to 0.53 | 0.13 to 0.19 | 0.69 to 0.81 | 0.54 to 0.67 |

- The watcher inspected every file before it uploaded one. It now wakes when a file has settled. Starting with 16 files and doubling that in each scan published stale frames, and was removed (K555). The table's watcher row still includes it.
- The command is 0.2 to 0.4 s behind, nearly all of it imports: typer 60 ms, asyncio and the standard library 45, this package 130. Leaving out
  the watcher's modules saved 20 ms, and importing without garbage collection nothing. A camera that needs that time keeps a client or a watcher.
- The limit of 0.10 s was not reached. Client and relays need 0.35 to 0.5 core-seconds together, two thirds of it in the relays.
- For 32 MB files the client needs 6.2 to 6.7 core-seconds for 6 GB. A bare loop that reads, hashes, encrypts and sends needed 4.6 (1.5, 1.0, 0.5, 1.6) on
  the same cores. I expected parts that fit the cache to help: 1 MiB gave 4.3, and 256 KiB 4.7, so the part size stays.
- An image of up to four files is hashed before its upload, because a relay can forward only parts whose digest it knows. This gain was not timed.
