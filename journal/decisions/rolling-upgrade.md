# Upgrading from 724a9bb

Fourteen nodes started on 724a9bb, on packet-level links, and were replaced one at a time while a 0.5 MB image arrived every
second. Ingest clients, `polaris subscribe` and the operator commands of both versions ran against the cluster.

| New commit | Order of the nodes | Images | Slowest commit |
| --- | --- | --- | --- |
| 17aee29 | Random | 114 | 2.7 s |
| 9a74cec | `summit` first | 126 | 2.7 s |
| 5cabf82 | `archive` first | 115 | 2.6 s |
| 5cabf82 | Random | 120 | 3.0 s |

In each run both subscribers got every batch once, with equal digests and on time. No node crashed, and `verify` of both
versions passed. `differing_results` rose while the processing sites ran different versions of `builtin-1`.

In the first run, the files of one image at one site did not match the camera's list 15 s after the last image. The check
did not record which. After the shutdown every site had exactly the camera's files, byte for byte. A surplus copy that
awaited rebalancing is the likely cause, but that is not established. The other three runs had no mismatch.

`tests/node/test_stored_formats.py` keeps the data directories of that release readable.

# Upgrading from dfd21cb

The runs above were made by hand, so nothing kept the property true. `tests/deployment/test_upgrade.py` now takes the
old source from the repository's history. It runs on the current environment's packages, with a `dist-info` directory
of its own: without that, the old relays would load the new subtraction through the entry point. A second virtual
environment would be more faithful, but needs a registry during the test.

Fourteen nodes on loopback are restarted one at a time. The old `polaris ingest --wait saved`, the old `polaris subscribe`
and an SSE client run throughout, and an image is published in every mixed state. Each "saved" is compared with the disks.
On loopback that comparison alone could hardly fail, so after each restart of a ledger or relay at `summit` or `base`, one
image is ingested while the relays of `base` are paused, and must not be reported as saved.

| Order | Result | Cost while versions are mixed |
| --- | --- | --- |
| Site by site from `archive` to `summit`; in each the ledger, the gateways, the relays | Nothing lost, repeated or late | The site that is being upgraded gives no receipt. The other three still do. |
| All ledgers, all gateways, all relays | The same | No site gives a receipt until its relays are done, so "saved" waits. |
| The reverse of the first | The same | An old ledger drops the new alert fields and the problems of single extensions from the batches that it assembles. |

Without those pauses, the three runs had 45 to 54 images, and took about 95 s each on a loaded 32-core machine. The expected order, all
ledgers first, is therefore not the best one. The summit goes last because an old proposer does not check the reference
that a new summit predicts.

The first run passed although the new summit relays had logged 2,509 exceptions: a handler hashed every message before it
checked the type. The deployment tests now fail on any logged exception. Old nodes log the new message types as dropped,
and `differing_results` rises while the two processing sites have different versions of the subtraction.
