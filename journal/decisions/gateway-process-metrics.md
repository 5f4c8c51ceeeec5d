# Process metrics of a gateway with several workers

The kernel gives each scrape to any stream worker, and each worker reported its own `process_cpu_seconds_total`, so the counter
went up and down. The options were compared by argument.

| Option | Problem |
| --- | --- |
| A label for each worker | A scrape holds one worker's series, so the others go stale. |
| The multiprocess mode of prometheus_client | It needs a directory of files, and omits process metrics. |
| Only the main process's values | They omit the workers, which use most of the CPU time. |
| The main process sums itself and its workers from `/proc` | Chosen. An exited worker stays in the sum with its value at the latest scrape. |

The garbage collector's counters have no such source, so gateways no longer export them.
