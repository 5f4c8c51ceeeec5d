# Watch lists that need no replication

A filter holds about 100 cones, each of which costs a pass over the batch. Scientists bring tables of thousands to a million
positions, and sky maps. Three things had to hold: exact matches, a failover to a gateway that is cut off from the first, and no delay
to other subscribers. Only the chosen options were built and measured; the others were rejected by argument.

## Where a list lives

| Option | Problem |
| --- | --- |
| Replicate lists between gateways, like revocations | A list registered during a partition is absent exactly where it is needed, and 74 MB would share the links with images. |
| Match in the client | Each subscriber would download every alert. |
| Name a list by its digest, answer 424, and let the client upload it | Chosen. The gateway holds only a cache, so it needs no sync, migration or backup. |

The client races gateways, and starts the next after 1 s. An upload inside that race would have sent a large list to every gateway at
once, under a timeout of 10 s. A 424 therefore ends the race, one upload runs under its own stall timeout, and the race starts again.
The price is that a failover waits for the upload: 0.04 s for 10,000 positions and about 3 s for a million, on loopback. Uploading to
the standby gateway in advance would remove that wait, and is not built.

Quotas count the files of open streams, because a deleted file that is still mapped keeps its disk blocks. A shared `flock`, which lives
as long as the mapping, tells all workers which files are in use without any bookkeeping in the main process.

## What is uploaded

Parsing FITS or VOTable in the gateway cannot be cut into 5 ms slices, and its questions about units belong where the user can answer
them. A binary index built by the client would be the cheapest for the gateway, and would exclude curl and browsers. JSON lines can be
decoded a few thousand at a time. They cost about 33 ms of gateway CPU for 10,000 positions, including the requests (41 to 43 s for
1,000 lists and streams, against 8 s for the streams alone).

Sorting a million positions is one long step too. The list is instead cut into independent segments of about 10,000 rows, each sorted by
itself and used directly from a memory map. An upload then holds one segment in memory, and eight workers share one copy.

## The index

A k-d tree for each list would be private memory in every worker, and radii that differ by four orders of magnitude prune badly in it.
Covering each circle with a MOC multiplies the list's size and still needs the exact test. Instead, each position is stored under its
one HEALPix cell, at the finest of eight orders whose cells are wider than its radius. The *batch* is indexed under each alert's cell
and its eight neighbors, once for all lists. A match is then a binary search, followed by a comparison of chords. A test walks the rim of
the largest circle of each order around cell corners, including those at the poles, and checks that the index proposes every point.
Watch lists have since moved to [a grid](watch-list-grid.md), and only the searches still use those neighbors.

Overlapping circles can match quadratically: a million circles of 5 degrees match all 10,000 alerts. Candidates are therefore generated
16,384 at a time and folded into the five nearest for each alert. With 20 such streams and continuous uploads by one token, the other
1,000 subscribers got a batch in 0.23 to 0.36 s, against 0.22 to 0.34 s without.

## Figures and a miss

docs/watchlists.md has the table. Lists that cover the sky add about 0.35 ms of CPU each to a batch. The worst case, in which all ten
million positions lie in the one field and each delivery has 410 matches, took 1.9 to 3.7 s at a load average of 137. In one process, a
list costs 1.4 to 2.0 ms to match and 0.8 to 1.3 ms to encode.
A second run at a load of 53 took 0.69 to 1.1 s, so this case misses the target of 1 s on a loaded machine. Its 4.2 CPU-seconds would take
8 idle workers a little over 0.5 s, which we could not measure. The loop that encodes each match in Python is the first thing to vectorize.

## The import

cdshealpix imports `astropy.coordinates`, which takes 0.56 s of CPU and 27 MB. The commands import it only when they read a file. In a
stream worker, a lazy import would stop every stream for that long at the first watch list, and would cost the memory once for each
worker. The fork server therefore imports it, which adds that time to the start of a gateway and nothing to the restart of a worker.

## The bare 400

A filter of more than 32 KB never reached the filter compiler, because aiohttp's parser refuses the request line with plain text. Raising
that limit would let any unauthenticated connection hold more memory. The connection handler now answers with the usual JSON error,
and the client checks the length before it sends.

## Figures on a shared machine

`python benchmarks/watchlists.py --images 3` connects 1,000 subscribers, each with its own token and its own list of 10,000 positions,
to one gateway with 8 workers over loopback TLS. A batch has 10,000 alerts, and every match is checked. The 32-core machine was shared
with other work, so the table gives its load average and the gateway's CPU time.

| Case | Matches in a delivery | Commit to last subscriber, s | CPU seconds an image | Load |
| --- | --- | --- | --- | --- |
| Distinct filters and no lists | | 0.22, 0.37, 0.38 | 0.73 to 0.77 | 56 |
| Lists cover the sky, with 1% in the field | 4 | 0.34, 0.34, 0.22 | 1.1 to 1.2 | 82 |
| The same, while another token uploads a million overlapping circles and has 20 streams of them | 4 | 0.23, 0.35, 0.36 | All idle time | 55 |
| Every position is in the field | 410 | 2.1, 1.9, 3.7 | 3.8 to 5.0 | 137 |
| The same, in a later run of four images | 411 | 1.1, 1.1, 0.80, 0.69 | 4.1 to 4.2 | 53 |

`python benchmarks/watchlist_inputs.py CONFIG IMAGE_ID` fetches one batch of 57 alerts from a local cluster. These are seconds, from one
run at a load of 80:

| Input | Command, with start-up and upload | Python: read the file | Python: first fetch, later fetch | curl: upload, fetch |
| --- | --- | --- | --- | --- |
| 100 positions, CSV | 1.2 | 0.01 | 0.02, 0.01 | 0.04, 0.03 |
| 10,000 positions, CSV | 1.4 | 0.02 | 0.04, 0.01 | 0.08, 0.12 |
| 1,000,000 positions, CSV (a document of 74 MB) | 6.6 | 3.1 | 2.9, 0.03 | 3.6, 0.08 |
| 1,000,000 positions, FITS | 7.7 | 1.7 | 3.9, 0.03 | 2.8, 0.05 |
| Flat sky map, NSIDE 64 | 1.3 | 0.04 | 0.01, under 0.01 | 0.03, 0.02 |
| Flat sky map, NSIDE 1024 | 5.0 | 4.2 | 0.04, 0.01 | 0.17, 0.08 |

## An upload between two requests (K730)

A WebSocket handshake's 424 has no readable body, so the client repeats it as a plain request. If another subscriber had uploaded the list in between, the gateway answered 400, which ended the
subscription: for 74 of 300 subscribers in an independent tester's runs. The gateway now answers 503, which also helps clients of 0.6.0, and the client retries the 400 of a gateway of 0.6.0.
