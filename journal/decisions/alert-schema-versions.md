# Adding alert fields without breaking 0.3.0

Alerts needed `extension`, `magnitude`, `magnitudeErr` and `reliability`. Three things of 0.3.0 stood in the way. Its nodes
decode batches into fixed types, its client decodes the stream with a built-in schema and skips the container's header, and
a detection is a packed 36-byte record whose count derives from the byte length.

## In the batch

| Option | Outcome |
| --- | --- |
| Widen the packed detection | A 0.3.0 gateway would count and decode garbage, with no error. |
| `format_version = 2` | A 0.3.0 ledger would treat a committed batch as corrupt. |
| New status values for partial results | The enumeration is closed in both nodes and clients. |
| Trailing fields: named, typed columns, extension names and problems | Chosen. msgspec skips trailing array items and unknown keys, and nodes pass the batch's bytes on unchanged. |

A warning is therefore a problem with the status `ok`. `parent_image_id` is inside the batch and not only in the manifest,
because a 0.3.0 node re-encodes manifests and would drop it. Columns carry their name and numpy type, so a plug-in's own columns
can use the same representation.

A 0.3.0 gateway that was given a new mosaic batch served it under the right digest, with null added fields at the new client.
It does not show the problems of single extensions, and a 0.3.0 ledger that assembles a batch drops the added values.

## In the stream

| Option | Outcome |
| --- | --- |
| A query parameter | A 0.3.0 gateway answers 400 to unknown parameters, which a new client would take as final. |
| New union branches beside the old ones | It needs no header parsing, but it needs new record names, which breaks readers that match `polaris.v1.Batch`. |
| A request header, and the version in the container's metadata | Chosen. |

Without the header, only `codec=zstandard` gets version 1, since that is what the 0.3.0 client requests. A generic Avro reader
gets the new fields by default. New fields are last, so a Kafka consumer with the old schema reads a prefix of each record.

`alerts_digest` could have stayed the digest of the first twelve fields in every form. We rejected that because it would stop
being the digest of the delivered bytes, and would need a second hash of every payload. JSON has no delivered records, so there
a batch of 0.3.0 keeps its old digest. In the version 2 Avro stream the same batch has four null bytes more in each record,
and so another `alerts_digest`. `batch_digest` never changes.

With the longest names that 0.3.0 documented, a record already had 195 bytes, and three floats cannot fit in five. The bound is
now a formula: 200 bytes leave 124 for the names, instead of 136.

## One field table

The `Alert` struct's annotations are the table. The Avro schemas, the encoder, filter columns, astropy units and the CLI's table
derive from it. The first generic encoder made one list of bytes for each field and took 66 ms for 40,000 alerts, against 19 ms
in 0.3.0, which doubled the latency of a lone subscriber. Packing adjacent numbers into one numpy layout for each pattern of nulls,
and keeping alert IDs as a prefix and a count, gave 34 ms against 31 ms. The second pair was measured while the machine was more
loaded, so only the ratios compare.

## Version 4: the reference, pipeline and field

The three values come from the committed manifest, so no batch's bytes or digest change. The 0.4.0 client still decodes with a
built-in schema, and finds the alerts directly after the envelope, so it needs its own version. It sends `Polaris-Schema-Version: 2`.
The new client reads the envelope and the control records by the schema in the container's header, parsed once per process, so the
next added field needs no negotiation with it. Version 1 is no longer served. Only the JSON digest of a 0.3.0 batch still uses it.
