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
