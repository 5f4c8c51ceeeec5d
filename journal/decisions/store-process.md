# Processes against threads in a relay

Most of the mechanisms below were removed in 0.4. See [storage-path.md](storage-path.md).

A 60 MB frame took 1.7 s or more from readout to the last durable file at `main`, where the transport alone needs about
0.9 s for the ocean hop. All figures are from a shared 32-core virtual machine with ext4 and the packet-level emulator.
Other jobs ran throughout, so compare figures only within a row or a table.

## Diagnosis

`benchmarks/data_path.py` at load 70, for one `base` relay and its 95 files: the event loop ran for 0.48 s and the store's
threads for 0.32 s, with 5,800 context switches, 60 per file. Under `strace -c`, futex calls were as many as reads. The
loop releases the interpreter lock at each 16 KB TLS record, and a store thread at each system call and block digest.

I expected the store to dominate. With 32 MB files the event loop used twice the store's CPU time: 7.4 ms per MB.

## Options

| Option | Outcome |
| --- | --- |
| Threads in the relay | The previous design, commit f63d4dc. |
| Hash and write on the event loop, sync in threads | Not built: a stalled disk would stop heartbeats. |
| A longer switch interval | Not tried: these releases are voluntary, so the interval does not apply. |
| A child process with a socket and shared memory per thread | Chosen, commit 0773bd4. |

The process costs one copy per written chunk, two per read chunk, and 34 to 38 MiB. By itself it saves no CPU time. It
lets the two halves run at once.

## Result of all changes together

Three alternating runs of f63d4dc and of the code of 7569175, with 2 relays a site:

| Measure | Threads | Now | Load |
| --- | --- | --- | --- |
| 60 MB: readout to `main`'s last file, median of 3 frames, s | 1.66, 1.70, 1.80 | 1.38, 1.17, 1.12 | 29 to 61 |
| From the summit's last file to `base`'s, s | 0.26, 0.31, 0.37 | 0.05, 0.08, 0.03 | |
| CPU seconds of `base`'s relays per frame | 2.05, 1.85, 2.01 | 1.69, 1.52, 1.74 | |
| Sustained Mb/s on 10 Gb/s, MTU 9000, 1.9 GB | 3,012, 2,862, 3,108 | 3,357, 3,502, 4,203 | 30 to 65 |
| Sustained Mb/s on 1 Gb/s, MTU 1500, 1.5 GB | 879, 954, 890 | 923, 871, 890 | 54 to 110 |

## Each change by itself

| Change | Evidence |
| --- | --- |
| Store process | 189 files in the store alone: median 0.98 s to 0.71 s. Its share of the cluster's gain is not isolated: two runs gave 1.18 s at load 48 and 1.97 s at load 68, against 2.2 s with threads at load 70. |
| Group commit, single-chunk files | See [group-commit.md](group-commit.md). |
| One hashing thread in the client | The first file is stored 0.13 s sooner. See [ingest-client.md](ingest-client.md). |
| Forwarding from memory | Not isolated. With the two store changes above, `base`'s lag fell from 0.26 s to 0.04 s, and its CPU time from 2.01 s to 1.73 s (one run each). |
| Range operations by bisection | A difference of six ranges: 18.4 to 6.1 microseconds. A union: 10.7 to 3.9. |
| Keeping freed buffers (`mallopt`) | Page faults per 384 MB: 17,500 to 4,700 at the summit, 7,600 to 1,800 at `base`. With the range change, loop time fell by 13% and 6% (one run). |
| TLS writes of 512 KiB or more in a thread | Summit loop time: 1.74 to 1.26 s and 1.16 to 0.83 s in two comparisons. `base`: 2.10 to 1.79 s and 1.34 to 1.25 s. Arrival at `main` did not improve: 3.21 to 3.56 s and 2.82 to 2.84 s. Kept for the loop's headroom. |

## What failed

- Forwarding small uploads from memory too. The test of a corrupt only copy failed, because the good bytes in memory hid
  the damage on disk. Uploads are read from the file again. The table of results was measured before that removal.
- `TCP_CORK` around a payload, and a read loop that bypasses the `ssl` module's wrappers: no gain on loopback in three
  alternating runs.
- Doubling the stream count while a fast link is unmeasured, to shorten the ramp: 1,561 Mb/s against 3,502 in the next
  run, one run each. The ramp remains: a 1.9 GB transfer averages 2.1 to 2.4 Gb/s with its set-up.

## Two faults found on the way

The file digest took a chunk's payload from memory even where the chunk overlapped blocks already held. A held block of
other content, with a valid block digest, could therefore be in a file that was reported complete. Only payloads that were
written in full are now hashed from memory.

The profile showed reads waiting for a file's lock while the scrubber hashed it. Verification now releases the lock.
