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
