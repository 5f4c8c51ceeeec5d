# K705: evicting small images stalled every relay of the summit

On 60 machines the summit began to evict after 930 s, with 20,000 images. About every 100 s all of its relays then went silent for seconds, small images took 10 to 30 s, and after the run `polaris status` said "degraded, no relay".

## Cause

Each release made a relay send its whole report to three ledgers, and the ledger asked for one more. Creating a report subtracted each running deletion from the claims by itself, so a round of 1,024 images was quadratic: 77 and 90% of two relays' samples were in `_create_report`.
The ledger also recomputed its holdings twice for each image. No test had evicted more than a few images at once, and no benchmark fills a disk.

My first guess was that the claims had fragmented again (K618). They had 148 to 407 ranges.

## Fix

A relay sends one report for all releases and requests of a dispatch, and subtracts the union of its deletions. The ledger releases all images of a step together.

| Measure | Before | After |
| --- | --- | --- |
| Reports for 60 evicted images in the simulator, two relays | 278 | 32 |
| A relay's samples in `_create_report` on the same cluster and data | 77 to 90% | 4% |
| Channels that the relays lost | All, repeatedly | None in 35 s |

The changes were not measured separately.

## What remains

With eight relays and 170 epochs a report has 14 kB, and each relay of the summit sends one for each image. Decoding and comparing them is about half of the summit ledger's 0.6 cores at 22 images a second.
Reports now [carry only the changed epochs](../../decisions/cursor.md#idle-nodes-and-reports) (`tests/protocol/test_report_changes.py`). That has not run on separate machines.
A restarted ledger drops the first such report of each relay, and gets whole ones a round trip later.
