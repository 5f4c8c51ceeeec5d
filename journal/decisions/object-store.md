# A bucket as a site's copy

## Problem

Ten years are 20 PB. When `main` and the archive filled, nothing could be evicted any more, and the summit refused images.

## Who claims what is in the bucket

These options were compared on paper.

| Option | Verdict |
| --- | --- |
| A tier below each relay's file store, with unchanged claims | The smallest interface, but a dead relay would withdraw ten years of receipts for files that any sibling can read. |
| Each relay lists the bucket and claims all of it | The same listing on every relay, and batches would still need the ledger. |
| **The ledger knows the bucket, and relays only move pixels** | A manifest object, written last, is the claim. The ledger has to write the batches anyway. |

The first plan listed everything at each start, because a ledger stores no receipt. That is 7,300 requests for ten years, parsed in the
process that commits batches. The ledger now stores what it listed, checks the damage markers and the list of groups before it counts
anything, and lists one group of 1,000 every 2 s for ever. It goes on at once while a group differs, which makes a rebuild the same code.

## Upload early, release late

Uploading only when an image is old would leave the newest 30 days out of a rebuild, and they would need a second copy on disk. So the upload
follows the batch, and only the release waits. The release reads every file back. That doubles the traffic, but a checksum in the object's
metadata cannot show damage inside the service, and the same function then serves `verify` and the scrubber.

The first version let the upload wait for the batch until the deadline. The benchmark showed `upload_s=61` for an isolated summit, which
misses the minute for a second copy where a site has one host. The wait is now 15 s.

## Reading through the bucket

Serving another site's request with ranged reads needs no disk, and was the first design. A chunk's read occupies a slot of the link's window,
though, so a slow bucket would hold up fresh chunks to the same peer. Files are restored to disk first instead. Reprocessing, cutouts and
repair then need nothing new, because a restored file is an ordinary one, and the offloader releases it again.

An unreachable bucket withdraws receipts, but the site does not fetch those images again, although the rule for dead relays would. It would
fill its disks during the very outage in which it cannot empty them.

## Keys

`images/ID/DIGEST/NAME` can never collide, but nobody can browse it. Two cameras can send other bytes under one name, so the plain key goes to
the first writer (`If-None-Match`) and the other gets a key with its digest. An object without our metadata counts as altered, and is replaced.

## Library

botocore has the whole credential chain and needs no event loop of its own. A file of 320 kB costs 8.7 ms of CPU to upload (two requests) and
3.6 ms to read, on a loaded machine, all under the interpreter lock. A relay therefore starts no request within a second of fresh data. The gain
of that pause was not measured by itself. `Content-MD5` replaces the library's newer default checksums, which not every service accepts.

## What went wrong

- A benchmark wrote manifests without their files. The scrubber rightly marked them damaged, and the search for 112 lost images then kept both relays
  at 100% of a core with requests for absent keys. A failed restore now goes last, at 20 files a second.
- A download asked each relay's disk for every file before the bucket. It now stays with a bucket that has answered.
- Only the active ledger rewrote a damaged batch, but any replica can be the one that finds it.
- Every relay without a fresh science file asks the bucket whether it can make the cutout. With a frozen bucket those look-ups could have filled the
  limit for real requests, so they have a timeout and a limit of their own.

## Audit

`--object-store --seed 1 --image-count 120 --fault-count 50` passed every check, with 8 altered and 7 lost objects and 4 outages of the bucket.
So did `--seed 2 --image-count 150 --fault-count 60 --ledgers-per-site 3`, with 10 damaged objects, 5 outages and 4 dead hosts.

## Open

With every site and MinIO on 8 cores, a working bucket added about 1.1 s to alerts that were 4 s apart, and 0.5 s at 12 s. A frozen one added 0.1 to
0.5 s. Shared cores may explain the first figure, but hardly the others. The three states always ran in one order, and the cause was not found.

## A second look at the cost to alerts

The benchmark now alternates four states, and pins MinIO. With the cluster on 12 cores and MinIO on 4 others, of a 32-core machine whose other work was
not pinned, the medians of 4 images, 6 s apart, were these. The load average is in brackets.

| Bucket | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| None | 2.17 s (89) | 3.49 s (71) | 1.78 s (28) |
| Working | 1.63 s (62) | 2.54 s (89) | 1.60 s (25) |
| Frozen | 1.81 s (42) | 1.68 s (67) | 1.51 s (21) |
| Refused | 1.88 s (42) | 1.77 s (45) | 1.70 s (32) |

No state was slower than no bucket, but the noise is larger than the 0.1 to 0.5 s in question.

`py-spy --gil` for 15 s with a working bucket: bucket code held a relay's interpreter lock for about 3 s, which is half of all the time that the
lock was held, and a ledger's for 0.1 s. No sample was in an import, and the bucket's threads are shared with nothing. The frozen state was not profiled.

So requests must not overlap an image, and the pause had two gaps. It lasted at most 3 s of a fixed window of 6 s, so at a cadence of 4 s, that of the
first measurement, every second image had no pause. By calculation it also missed 40% of an image that takes 15 s to arrive. And only chunks
prolonged it, not results. A token bucket now limits the pause to the same half of the time, and results prolong it. The comparison of the two versions
at 4 s was abandoned when the load passed 200 (7.0 s before, 8.3 s after, 3.2 and 7.7 s without a bucket), so **the gain is unmeasured**.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`benchmarks/object_store.py images rebuild latency --sizes-mb 60 3000 --manifest-counts 500 5000` ran three times on an 8-core AMD EPYC
virtual machine, with all four sites and MinIO on its one disk. MinIO used plain HTTP on loopback, and the links were TCP proxies.

| Step, for 189 files | 60 MB | 3 GB |
| --- | --- | --- |
| Upload | 1.4, 1.7, 2.1 s | 9.3, 8.0, 9.4 s |
| Read back and release | 1.2, 1.2, 0.8 s | 2.1, 2.3, 2.2 s |
| `verify` | 0.5, 0.3, 0.4 s | 1.2, 1.1, 2.4 s |
| `fetch` | 1.2, 1.0, 1.5 s | 8.8, 8.0, 10.0 s |

An empty site started and read 500 manifests from its bucket in 5.7, 3.5 and 4.5 s, and 5,000 in 27.5, 29.2 and 31.8 s. At that rate ten
years of manifests take about six hours. The reading of batches was not timed.

| Bucket at all four sites | Median alert latency of 5 `standin` images, 4 s apart | Of 3 images, 12 s apart (one run) |
| --- | --- | --- |
| None | 1.87, 2.12, 1.96 s | 1.67 s |
| Frozen | 2.10, 2.19, 2.41 s | 2.10 s |
| Working, with `local_retention_days = 0` | 2.91, 3.15, 3.45 s | 2.20 s |

No alert waits for the bucket, but the sites and MinIO share the 8 cores here, and a relay's requests overlapped every second image, which they
no longer do. That change has not been timed on a quiet machine, and neither has the cost on separate machines.
