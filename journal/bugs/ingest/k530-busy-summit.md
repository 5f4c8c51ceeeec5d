# A busy summit: one relay for all, and live nodes taken for dead (K530 to K534)

`benchmarks/image_cost.py` showed the first three with 96 single-file images in flight. The others were found by reading.

| ID | Effect | Cause | Fix |
| --- | --- | --- | --- |
| K530 | One relay a site took every image. | A science file has the placement index of its reference file. | An image whose index was used in the last 0.5 s takes another index with the same two holders of the reference. |
| K531 | "summit-relay-1 is unreachable: timeout", and repeated uploads | Only a health check within 0.5 s counted as a sign of life. | Any reply counts, and the timeout follows recent replies. |
| K532 | 769 manifests for 603 images | A sibling took over after a fixed 0.5 s. Each duplicate took the slow merge at twelve ledgers. | The delay follows the time that recent manifests took. |
| K533 | Above 512 streams, each image would need a handshake and a thread. | An idle upload stream had a thread. | It waits on the event loop. |
| K534 | With a full summit, 1,250 cameras would send 5,000 declarations a second. With a cut link, they would send 4,400 health checks. | Fixed intervals of 0.25 and 0.1 s | Both grow with the duration of the failure. |

Afterwards the benchmark had 226 manifests for 225 images and one reference, 104 and 122 files on the two relays, and no timeout.

## The wrong guess about K530

The first diagnosis was that every single-file camera has index 0, and the proposed fix was an offset by instrument. But small objects have
had an offset by their ID since before release 0.3.0, so cameras with their own references were already spread. The benchmark's cameras
share one reference, as would one fast camera.

Spreading every image would make two relays decode each of 1,200 references, for no gain. Only a busy index is therefore spread. The index
is stored in the manifest and the placement function is unchanged, so no stored file moves. The summit needs no reference and uses all its
relays. A processing site uses two, so one reference can occupy at most two relays' workers.

## One rule for the timeouts

`AdaptiveTimeout` is three times the slowest recent reply, with a half-life of 10 s and a limit of 2 or 4 s. An idle cluster therefore
detects failures as fast as before. A moving average over samples, as in TCP, was rejected: a camera with one image a minute would keep a
burst's timeout for ten minutes. The price is that such a camera starts each image with the minimum, and may repeat one request at a second ledger.
