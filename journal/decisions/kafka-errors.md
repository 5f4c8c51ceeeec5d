# Which Kafka errors end the export

The export retried the errors that librdkafka marks as retriable or abortable, and exited on the rest. Both halves were wrong.
A missing permission is "abortable", so it was retried for ever. A transaction that fails while a large batch is still being
produced makes the next `produce` raise only "Erroneous state", which was not on the list. The tests had five alerts a batch, so
the failure always surfaced at the commit.

The rule is now inverted: a fixed list of codes that a new producer would meet again ends the export, and everything else
restarts it from the committed cursor. An unknown code costs retries with a logged name, and never stops the alerts.

Three ways to learn the cause behind "Erroneous state" were considered. `commit_transaction` raises it, but would commit half a
batch if the state ever recovered. Delivery reports show only a purge when the coordinator failed. `begin_transaction` raises
the cause and changes nothing, and was chosen.

A failed TLS or SASL handshake reaches the caller as "Broker transport failure", and the cause only reaches the error callback.
A broker that shuts down causes the same errors, so they are permanent only before the first successful connection.

All of this ran against librdkafka's mock cluster. No Apache Kafka was available.

## `--start latest`, and `_FENCED` without a successor

Until a first transaction had committed, each retry resolved `latest` again and skipped the batch that had failed. The command now
fetches the cursor once, before it contacts Kafka, and each producer commits the cursor from which it starts.

A broker that times a transaction out raises the producer's epoch, so the timeout and a second exporter both appear as `_FENCED`.
Always retrying would make two exporters fence each other for ever. Comparing the transaction's duration with
`transaction.timeout.ms` was rejected, because it depends on a clock that stops when the host is suspended. The cursor record
instead carries a random ID of its exporter. A fenced exporter waits 3 s, and exits only if another one has written since. If a slow
successor has not written yet, it is fenced in turn and exits, so one exporter remains in either case.
