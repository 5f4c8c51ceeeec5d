# Columns for the Python client

## Problem

The unfiltered tenth of the subscribers takes 82% of a gateway's bytes, and Zstandard was the largest item in the encoding of a filter.
Avro interleaves noisy mantissas with repeated text, which is the worst case for both.

## Options

Bytes and CPU time to gather and compress a selection from 10,000 synthetic alerts. Best of three, on a shared machine.

| Selected alerts | Avro, level 1 (before) | Avro, level -1 | Byte planes, level 1 | Byte planes, level -1 |
| --- | --- | --- | --- | --- |
| 3 | 386 B, 7 µs | 386 B, 3 µs | 309 B, 7 µs | 309 B, 3 µs |
| 200 | 15.3 kB, 62 µs | 16.7 kB, 46 µs | 11.0 kB, 37 µs | 11.0 kB, 23 µs |
| 1,000 | 74 kB, 304 µs | 81 kB, 225 µs | 53 kB, 152 µs | 53 kB, 97 µs |
| 10,000 | 720 kB, 2.6 ms | 789 kB, 1.7 ms | 529 kB, 1.0 ms | 522 kB, 0.6 ms |

The planes in this table lack the text fields, whose dictionaries take about 2 kB for 189 detectors. A selection is therefore columnar only if
32 bytes for each alert exceed the dictionaries. One with extra fields stays Avro.

We expected level 1 to shrink the exponent planes. It does not, because a block of 128 kB mixes them with the mantissas. One block for each plane gives 49.6
bytes an alert instead of 52.6, and takes 2.7 ms instead of 2.2, so only payloads above 256 kB do that.

Not built:

- Omitting derivable fields. `magnitude` and the calibrated fluxes come from the pipeline, and the client would have to reproduce their rounding.
- Arrow or Parquet. The client would import pyarrow, and the gateway would gather each of 21 columns separately instead of one matrix.

## Compatibility

The form is a further record of the Avro container, `ColumnBatch`. The client asks for it with `Polaris-Schema-Version: 6`, because a gateway of 0.6.0 refuses
unknown query parameters and caps that header. Without the header nothing changes.

`alerts_digest` remains the hash of the Avro records, because Kafka consumers and stored envelopes rely on it. That costs the gateway 11 µs for 200 alerts.
On arrival the client checks the Zstandard checksum, which covers the same bytes. It checks the digest when it derives the records, which takes 0.4 µs an alert.
numpy is imported at the first access to the alerts of a columnar batch.

## Predicted fields

On a host that sends 0.25 GB/s, the bytes of the unfiltered tenth set the time of a [large batch](large-batches.md). Five float fields follow from others, and `ra` and `dec` from `x` and `y`. A row now has
the difference between the bits of a value and of its prediction. Predictions use only integers and exact conversions, which removes the earlier objection that a client's floating-point mode could
change a value. A poor prediction costs bytes and nothing else, and the encoder drops it by field or by detector.

| Bytes an alert, with a Zstandard block for each plane | Before | Derived fields | Also positions |
| --- | --- | --- | --- |
| The built-in pipeline on 12 detectors of the synthetic sky, which has no zero point | 32.5 | 29.5 | 20.6 |
| The benchmark's random alerts, whose positions do not depend on their pixels | 50.1 | 35.6 | No gain |
| The same with a tangent projection for each detector | | | 28.3 |

| Degree of the polynomial | 1 | 2 | 3 | 4 (chosen) |
| --- | --- | --- | --- | --- |
| Mean bits of the residuals of `ra` and `dec`, one detector | 29, 32 | 19, 23 | 10, 11 | 1.4, 3.1 |

The fit takes about 25 ms for 40,000 alerts and adds about 200 bytes for each detector, so only a selection of at least half of a large batch uses it. It avoids LAPACK, because a stalled stream
encodes its payload again and must get the same bytes. We did not measure real frames, whose distortions and per-source zero points will leave longer residuals.

A block also omits the bytes that are equal in all rows of the batch. That halved the gather and transposition of an average filter, from 24 to 12 µs in a side-by-side run.
