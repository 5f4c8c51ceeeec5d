# The subscriber client and the Kafka export

## When to change gateway

The simple rule is to reconnect whenever a gateway is silent or not current. When the summit is cut off, however, no
gateway may be current, and 5,000 subscribers would circle through TLS handshakes for hours. The client instead keeps its
stream, polls `/v1/status` on the other gateways about once a second, and moves only to one that says it is current. If
its own gateway recovers first, the search is cancelled. The simple rule was not built.

The first probe timeout, 2 s, was a wrong guess. When a gateway was paused under the fan-out benchmark, its subscribers
abandoned handshakes that were still queued at the survivor: failover took 17 to 27 s, against 9.4 to 10.4 s with a
10 s timeout (three pairs of runs, load average about 100).

## When to save the cursor

Saving before the handler runs can lose a batch, and saving afterwards can repeat one. A repeat is harmless to a handler
that is idempotent on the image ID, so the cursor is saved when the loop asks for the next batch. Saving on a normal exit
from the `with` block was rejected: a handler's exception that is caught inside the block looks the same as `break`.
The cursor of the first heartbeat is saved too. Otherwise a subscriber that started at `latest` and stopped before its
first batch would skip whatever was published while it was down.

## Where the Kafka export keeps its cursor

| Option | Objection |
| --- | --- |
| A local file | Not atomic with the alerts. |
| Metadata of a consumer offset | Brokers by default limit it to 4 KB, about the size of an old cursor, and expire it. |
| A header on the batch's last message | An empty batch has no message, and retention deletes it. |
| A compacted topic, in the same transaction | One more topic. Chosen. |

Neither Debian nor conda-forge had a Kafka broker, so the tests use librdkafka's mock cluster. The export also ran
against Tansu, a Kafka-compatible broker, with in-memory storage. There it created its topics, wrote 9,917 alerts
under 9,917 distinct keys, and wrote nothing on a second run. Tansu could not check the crash case: it showed the messages
of an uncommitted transaction to `read_committed` consumers, and let the earlier producer's commit time out instead of
fencing it. Debian's kcat could not negotiate a protocol version with it.
