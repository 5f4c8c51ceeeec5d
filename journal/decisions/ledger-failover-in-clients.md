# Moving clients between ledger replicas

## Problem

A dead replica refuses connections, but a paused or powered-off one is silent. The client's timeouts were 5 s for a ledger and 2.5 s
for a relay, and alerts must arrive within 5 s of readout.

## Options

| Option | Verdict |
| --- | --- |
| Shorter timeouts. | Rejected. On a loaded host they fail requests that would have succeeded, at every replica in turn. |
| Send every request to all three replicas. | Rejected. Two of three requests are cancelled, which closes their TLS connections, and three replicas would each think that they declared the image. |
| Hedging: ask the next replica after 0.3 s, and keep the first request open. | Chosen. A slow replica costs one more request, and never an error. |

The replica that answered is asked first from then on. "Not found" needs a majority, since an emptied replica says it about
everything. A verification or a listing is too costly to hedge, and moves only when its replica fails a health check.
Operators first ask which replica is ready, and a replica with a new disk is not ready until it has its siblings' manifests.

An upload cannot be hedged cheaply. It moves when its relay has ignored a health check for 0.5 s *and* the next relay answers
one, so a summit that is slow as a whole loses no upload. The files that the silent relay had acknowledged are sent again too,
because it may not have forwarded them.

The active pipeline version was a row in one ledger's catalog. Replicas now repeat the newest activation to each other, and the
request returns when a majority has it. A replica that has just started waits for a sibling before it pins an image.

## Result

Three ledgers and two relays a site, stand-in frames (189 files, 60 MB), network namespaces, three subscribers. The 32-core machine was shared, with a load
average of 45 to 70. The camera's ledger and one relay failed together, 0 to 0.7 s after the first file. Each figure is one
image's alert latency in seconds.

| Fault | Latencies |
| --- | --- |
| None | 1.9, 1.8, 1.6 |
| Killed | 3.2, 2.2, 2.4, 2.9, 3.0, 3.0, 1.5 |
| Paused | 2.8, 3.2, 3.0, 2.2, 2.0, 2.4, 1.5 |

Every image was saved and had all of its 9,934 alerts.

## Calibration frames

Eight bias frames shared the queue of science images, so a science image waited for all of them. A queue of their own would still have
taken half of the connections, so a calibration file now waits until no other upload is running, and it is pushed as backlog. A
science image behind eight bias frames of 189 files was held after 0.86 s, against 0.61 s alone; the last bias frame took 4.7 s.
