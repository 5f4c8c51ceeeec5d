# The arrivals feed

Nothing told a downstream system that a site holds an image. The feed had to skip nothing across restarts, failovers between
ledgers and a lost ledger disk, at 22 images a second, without work in proportion to the history.

## The cursor

| Option | Why not |
| --- | --- |
| A log of arrivals at each ledger, and an offset | Each replica has its own order, and an emptied one has none. It also adds a write to each image. |
| A readout time | A backlog arrives hours after newer images. |
| **The set of manifest sequence numbers that the consumer has passed** | Chosen. A page is `(receipts + evicted) - cursor`, which is range arithmetic. |

A ledger that knows too little returns fewer images and leaves them outside the cursor, so safety needs no readiness check.
`incomplete_reason` only decides whether `--no-follow` may exit with 0, and when a client asks another ledger.

- Evicted images are listed without locations. Otherwise a consumer of the summit that was away for a day would miss them.
- `latest` passes only what is held now. Passing `unavailable` too would avoid a replay after a dead relay returns, but at a ledger's start
  that set also has images that the site never held, which would be skipped.
- The cursor contains its selection, because one that has passed other instruments' images is wrong for any other selection.
- `--night` with `earliest` would read every manifest of ten years. The first request uses the index of readout times instead, and starts with all other manifests passed.
- The subscribers' sketch was not reused: the request is a POST, so a thousand epochs (about 20 kB) need no compression.

## Embargoes

An embargoed image must be listed when it is released. The following were rejected on paper:

| Option | Problem |
| --- | --- |
| Leave it outside the cursor | Public and embargoed images alternate, so 30 days give millions of ranges, and every request examines them again. |
| A time of the last pass, and "list what was released since" | A shortened embargo or a new program of the reader releases images in the past, which are skipped. |
| One queue for all programs | The longest embargo blocks the others. |

The first version gave each combination of program and recorded terms a queue: the contiguous set of everything examined since its first embargoed image. A check walks it
until 8 of its own images in an epoch are still embargoed. The cursor's size is constant (tested over 24 alternating images). The costs are that each queue reads the
stream's exposures once more, from a shared cache, and that 8 images declared under a clock far ahead would delay the later ones of their epoch.

An independent tester found two faults in the queues. Their presence disclosed labels (K620, see [programs](programs.md)), and `--no-follow` ended before a released
image that was queued behind an embargoed one (K622). Each program now has its own epochs, so the first rejected option has no holes, and the queues are gone.
The limit of 8 went too: a late file is sealed behind days of embargoed images, so any such limit omits some. The ledger instead caches, for each block of 1,024 numbers,
the embargoed ones and the earliest start among them. A request costs one check for each block, and one for an epoch without a release time. After a restart the
ledger reads each embargoed manifest once, 5,000 a page. We did not measure that with millions of images.

`latest` with a dead relay lists that relay's older images once when it returns. We kept and tested that, because the alternative can skip an image.

## Figures

`benchmarks/arrivals.py`, one run on a shared machine with a load average near 40. The four sites, the camera and the consumers had 3 cores
together, so the camera needed 57 s for a schedule of 40 s (22 a second, and 100 a second for 5 s). The burst rate itself was therefore not reached.

| Case | Result |
| --- | --- |
| Line after the camera's "saved", 1,270 images of 20 kB | median 0.055 s, maximum 1.7 s |
| The same with `fetch` | median 2.1 s, maximum 8.5 s |
| Replay of 1,270 images: Python; command; command with fetch and both checksums | 1.4 s; 1.5 s; 5.8 s |
| 5 images of 410 files, 304 MB: the same | 0.17 s; 0.8 s; 10.5 s |
| 12 files of 32 MB with fetch and both checksums (by hand) | 4.6 s |
| Resumption at the end | 0.75 s, nearly all imports |
| One HTTP request with curl, 5 images | 0.05 s |

A fetch costs about 3 ms of CPU for each small file. The profile has no dominant item: a request, a sync, a link and thread switches.
Pages are built in slices of 5 ms, in at most a third of the ledger's thread, and read manifests past the ledger's cache.

## S3 PUTs

rclone 1.73 writes a PUT in place under its final name, keeps it open while the sender stalls, and removes it when the connection breaks. The watcher's test for open
writers therefore suffices if both run as one user. botocore's default PUTs and multipart uploads arrived byte for byte. Debian 12 has rclone 1.60, without `serve s3`.
