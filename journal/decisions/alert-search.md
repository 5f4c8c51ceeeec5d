# Searching alerts

A light curve needed a replay of every batch. The target was a cone over 100 million alerts in 1 s, with the filter language of the streams.

## One meaning for a filter

Translating a filter to SQL would be a second implementation, with its own rules for nulls, `float` comparisons, `LIKE` and the types of
extra fields. The index therefore only chooses candidates, and the streams' `AlertSelector` decides each one through an adapter that reads
a column when the filter first needs it. Cones reach the index by an abstract run of the compiled filter, in which AND keeps the smaller
coverage, OR needs both, and anything else covers the sky. An extra field's type depends on its batch, so a file holds only batches
with the same extra fields.

## Who reads the files

| Reader of one row group of 16,384 alerts, in a file of 10 million | CPU time, loaded machine |
| --- | --- |
| DuckDB, `WHERE cell BETWEEN`, one thread, cached metadata | 13 and 18 ms |
| pyarrow, `read_row_group`, all columns | 0.8 and 1.2 ms |

A search has to run in short steps, so that tokens share the process, and a watch list needs about one row group for each position and
file. pyarrow therefore reads. DuckDB does the merges, which need a sort that spills to disk. One DuckDB statement for a whole search was
not measured: it cannot be divided into steps.

Files are sorted by HEALPix cell and not partitioned by it, so a deep field and an empty one cost the same to maintain. They stop growing at
between 4 and 32 million alerts, which bounds a merge's disk space and keeps time ranges selective. A cone reads about one row group of
each file, and took 0.05 s over 10 files. Ten years would be over a thousand files, which was not measured, and would need another level.

## Fresh and complete

Batches that no file has are converted from the batch store during the search, so the index is never the reason for a missing alert. A
gateway that knows of a batch and lacks it refuses the search. Without `limit`, a result that would be cut off is an error, because a CSV
file cannot say that it is incomplete.

## Smaller steps

| Change | Before | After |
| --- | --- | --- |
| Find the newest million of 10 million by a partition of the times, instead of a sort after each file | 5.6 s | 4.1 s |
| Collect a text watch list's cells in one list instead of one for each row, for a million rows | 7.3 s | 2.2 s |

Both are CPU times on a loaded machine, one run each. The same list took 2.4 s with astropy's reader.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`search.py --images 10000` searches 100 million alerts at one gateway on the idle machine, over loopback, and checks each count against
astropy's separations. A fifth of the alerts are in one *deep field* of 12 square degrees, and the index is in the page cache. Each cell is
the range of three runs in seconds, at 2e3b43f. HTTP returns Parquet, Python an astropy table, and the command CSV, including its start-up.

| Search | Alerts found | HTTP | Python | Command | HTTP over 100,000 alerts |
| --- | --- | --- | --- | --- | --- |
| Cone of 10 arcseconds, deep field | 78 | 0.06 | 0.05 to 0.38 | 0.38 to 0.42 | 0.02 to 0.03 |
| Cone of 0.1 degrees, deep field | 110,396 | 0.47 to 0.51 | 0.82 to 0.92 | 0.87 to 0.89 | 0.03 to 0.04 |
| Cone of 2 arcminutes | 61 | 0.04 to 0.05 | 0.04 to 0.06 | 0.35 to 0.36 | 0.03 |
| Cone of 1 degree | 36,320 | 0.15 to 0.19 | 0.24 to 0.25 | 0.47 to 0.52 | 0.04 |
| Watch list of 100 positions in 100 fields | 272 | 1.9 | 1.8 to 2.2 | 2.7 to 2.8 | 0.05 to 0.06 |
| Filter on three fields, without a position | 814 | 6.2 to 6.6 | 6.1 to 6.3 | 6.5 to 7.3 | 0.04 |
| Alert ID | 1 | 0.02 to 0.03 | 0.02 to 0.03 | 0.34 to 0.42 | 0.02 to 0.03 |
| The newest million, or all | 1,000,000 | 3.0 to 3.1 | 6.6 to 6.9 | 4.5 to 4.7 | 0.27 to 0.31 |

The target for a cone is 1 s. The index takes 61 bytes for each alert, and 30 ms of CPU time for each batch of 10,000.

`listings.py` keeps 100 listings of 10,000 images in progress at each of two gateways, over a catalog of 100,000 images, and alternates
that with idle periods. The cost is the difference between the median alert latencies, at 2e3b43f, with one relay a site. The target is 0.1 s.

| Machine and frames | Idle | With listings | Cost |
| --- | --- | --- | --- |
| Two cores of the idle machine for the whole cluster, `tiny` profile, nine images each | 0.41 s | 0.48 s | 0.06 s |
| Idle machine, 60 MB, six images each | 1.94 s | 2.26 s | **0.32 s** |
| The same in a run whose host was busy | 3.98 s | 4.19 s | **0.21 s** |
| One separate machine of 8 cores, 60 MB, two runs | 2.60, 2.38 s | 2.70, 2.87 s | 0.10, **0.49 s** |

One such listing takes 1.1 s on an idle cluster, and 2.4 s if it has to start the query processes.
