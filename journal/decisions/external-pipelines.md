# External pipelines

A pipeline had to be Python in the relays' environment. A command is now an ordinary `Pipeline` that a worker builds for each job, so attempts, timeouts,
version pinning and the checks of `Detections` are those of the plug-ins. The fork server already kills all descendants of a worker, also in other sessions.

## Sidecars

A task starts when its science file arrives. Its sidecars are on other relays, and no task names them.

| Option | Why not |
| --- | --- |
| List them in `DetectorTask` | The pushed task has no manifest yet, so it would differ from the ledger's, and every pipeline would run twice. |
| Place a sidecar with its science file | A sidecar of the whole image is needed on every relay, and placement changes when a relay dies. |
| **The relay reads the image's manifests, and requests the sidecars from its siblings** | Chosen. No message changes, `reprocess` sees late sidecars, and rebalancing releases the extra copies. |

A run without its manifest or sidecars ends at once or after 0.5 s, and the ledger requests it again. Waiting longer would let one mosaic occupy all the
scheduler's slots. The price is that processing no longer overlaps the upload, which `sidecars = false` restores.

## What was wrong at first

- Starvation was judged by the worker, which sleeps while a program runs. An overloaded host would have failed detectors. The descendants' states and CPU times now count.
- Source Extractor subtracts nothing and cannot register, so `{science}` and `{reference}` alone gave no useful example. `{science_image}` and `{reference_image}` were added.
- Source Extractor counts NaN as sky without a flag, which gave a false alert at the edge of a shifted reference. An aperture on a bright neighbor's wing gave
  another, of about 50 alerts, under different seeing. The example skips both.
- A column `FLAGS` of such programs would have been read as alert flags, so ours is `alert_flags`.
- A table of 256 MiB was allowed. Reading that much CSV would exceed the timeout, so the limit is 64 MiB.

## Figures

One detector in a worker's function; one warm run each, on a shared machine.

| Pipeline | 200 x 200, crowded | 4000 x 4000 |
| --- | --- | --- |
| Built in | 0.15 s | 0.22 s |
| A command that only writes a table, with `{science}` and `{reference}` | 0.013 s | 0.17 s |
| The same with `{science_image}` and `{reference_image}` | 0.17 s | 0.73 s |
| The example, which runs Source Extractor four times | 0.35 s | 14.7 s |

| Reading a table | CSV | FITS | Parquet |
| --- | --- | --- | --- |
| 50,000 rows | 0.29 s | 0.008 s | 0.006 s |
| 500,000 rows | 3.5 s | 0.04 s | 0.10 s |
