# The latency of the commands

None but `status` and `ingest` had been timed ([command-startup.md](command-startup.md)). `benchmarks/commands.py` runs each against a local cluster with two relays a site, on inputs that no
change had been tuned to: 2,000 files of 10 kB, one file of 200 MB, 500 single-file images, and 44,608 alerts. The client reaches the nodes without delay.

Five cores of a shared machine at a load of 60 to 100, which also ran the cluster; ext4 without a journal, packet-level links, MTU 1500. Seconds from launch to exit, one run each:

| Command | Before | After | What remains |
| --- | --- | --- | --- |
| `status`; of an image; of 2,000 files | 0.49; 0.27; 0.32 | | Imports take 0.2 s. |
| `images`: 10; 507 | 0.42; 0.47 | | Imports, with aiohttp |
| `alerts`: 10; 44,608 as a table; as CSV | 0.48; 0.91; 0.58 | | Imports, and 10 µs a row of a table |
| `fetch --batch`: one small; 10,000 alerts; 500 images | 0.57; 0.66; 2.8 | | The batches are fetched in sequence, so a distant client pays a round trip for each. |
| `fetch`: one file; 200 MB | 0.29; 0.98 | | One stream, and the sync |
| `fetch`: 2,000 files | 11.5 | 4.5 | Half is the creation and sync of each file. |
| `fetch`: 500 images | 26.2 | 3.9 | Four status requests an image |
| `reference add`: one file; 200 MB | 1.3; 4.9 | | Two of the ledger's ticks of 0.5 s. The link takes 1.6 s for 200 MB, and the copy inside `main` follows it. |
| `reference add`: 2,000 files, after the receipt at `main` | 6.9 | 1.4 | The same ticks |

## The three fixes

- **A 404 closed its connection.** The client asks a site's relays in turn, so every other file cost a TLS handshake, and with eight relays each file would have cost 3.5. A reply that was read to its end now leaves
  the connection in the pool. We also raised the files in flight from 4 to 8, and did not time that by itself.
- **Each image of a selection had its own client,** with a new TLS context and new connections, one image after another. They now share one, four at a time, and are reported in order.
- **`reference add` waited for a retry.** The copies inside a site had arrived within a second, but were claimed only at the next query, whose interval is 3 ms a file. The last copy now ends that wait.
  We had first read the 10 s as CPU time; three of the five cores were idle.

| Not built | Why |
| --- | --- |
| Ask the relay that placement names first | It would save 3.5 round trips a file with eight relays. `client` may not import `custody`, so placement would have to move to `protocol`. |
| No garbage collection during imports | 0.02 of 0.19 s |

## `polaris ingest` and the watcher

The target is 0.2 s more than the Python client. `benchmarks/ingest.py --client python command watcher`, 189 files of 315 kB, `--settle 0`, on the same cores with cached bytecode:

| Client | Declared, s | Held, s |
| --- | --- | --- |
| Python | 0.03, 0.04 | 0.26, 0.29 |
| Command | 0.30, 0.31 | 0.57, 0.54 |
| Watcher | 0.26, 0.32 | 0.57, 0.61 |

All of the difference precedes the declaration. The command's is the interpreter and its imports, of which no module takes over 10 ms. The watcher waits up to 0.1 s for its next scan, and then reads and hashes
every file for its identity before it declares any. Its profile is flat, and nothing was changed.

## On the idle machine

c8e09593 and 80385dc0 alternated three times, with `commands.py --image-count 100` on 12 cores and the other benchmarks on 20. Five of the six runs lost 95 to 199 core-seconds to the host, and reached our timeout before their last commands.
The 2,000 files took 13.0 and 11.3 s before, and 7.4, 5.5 and 4.0 s after. No run of c8e09593 got as far as the selection or `reference add`.

The one undisturbed run, of 80385dc0, gave 0.22 to 0.34 s for `status`, 0.37 s for `images`, 0.37 and 0.89 s for 10 and 40,608 alerts, 1.2 s to fetch 100 images, and 2.1, 3.6 and 3.9 s to add the three references.
In it the Python client took 0.20 to 0.24 s, the command 0.44 to 0.47 s and the watcher 0.45 to 0.57 s. **Both miss the target,** by 0.05 and 0.1 s.
