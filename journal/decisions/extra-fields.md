# A plug-in's own fields

Real pipelines report about a hundred values for each alert, and ours had sixteen. Only the chosen design was built.

| Option | Problem |
| --- | --- |
| Top-level Avro fields, declared in the cluster's configuration | A stream has one schema, but a replay spans pipeline versions whose fields and types differ. Gateways would disagree during a change of the configuration, and a Kafka topic would need a new schema for each version. |
| A map in every alert | Every subscriber would pay for it: with 100 floats, a batch grows from 0.54 to 5.8 MB as Avro and from 3.9 to 33 MB as JSON. |
| A map in the alerts of the requests that ask for it | Chosen. The schema is fixed, and other responses keep their bytes. |

The cost of the choice is that a gateway cannot check a name when it compiles a filter, since it need not have the plug-in. A misspelled
name would silently pass nothing, so each batch that lacks a named field carries a warning. The type comes from the filter's context.
Filters compute in double precision, in which neighboring Gaia identifiers are equal, so an equality with such a literal is refused and a
long can be compared as text.

Batches already had named columns. Each extra field is one of them, with a fixed width and a reserved value for null, because the ledger
selects the rows of a supplementary image by slicing bytes.

Wide rows broke two size assumptions. A million alerts fit in one message only at 48 bytes each, so the ledger now removes extra fields,
and never alerts, from a batch that would exceed that size. A relay sent all unsent results in one message, which it now splits.

CPU time for the first delivery of a batch of 10,000 alerts, in one process on a loaded machine, from two runs:

| Batch and request | Avro, ms | JSON, ms |
| --- | --- | --- |
| No extra fields | 25, 28 | 30, 55 |
| 100 floats, none requested | 27, 35 | 59, 63 |
| All requested, with a filter that passes 1% | 122, 127 | 97, 108 |
| All requested, unfiltered | 334, 339 | 528, 593 |

Decoding the stored batch, which grows from 0.5 to 4.1 MB, adds about 20 ms to each worker whether or not anyone asks. The rest runs in the
requester's slices. The longest single step was 54 ms for Avro and 93 ms for JSON, against 19 and 39 ms without extra fields.
