# K394, K395, K396: cursor files, Kafka envelopes and proxies

**Found by** an independent tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Overlapping cron runs each delivered a batch. | Each read the cursor when it was constructed. | A subscriber locks the file when it starts to iterate, and reads it again. |
| A run waited for its dead first gateway. | Discovered gateways lived in memory. | The file lists them after the cursor. They apply only if they include a configured URL, so that no token goes to another cluster. |
| A Kafka consumer could not see a failed detector. | Only alerts were exported. | The envelope goes to `TOPIC.batches` in the same transaction, without `matches`, which could exceed a message's size. |
| A proxy's 404 ended a subscriber. | Any 404 was the gateway's "not found". | A redirect, and a routing error that is not JSON or is for a stream, is retried. |
| `NO_PROXY=10.0.0.0/8` was ignored. | urllib compares names only. | `ipaddress` checks the ranges. |
| The pyvo example failed. | `REQUESTS_CA_BUNDLE` overrides `Session.verify`. | The example passes `verify` with each request, and a test runs its text. |

**Failed attempt.** The export first created `TOPIC.batches` only with CreateTopics, and then retried for ever at a broker that has only automatic creation. It now asks for the topic's metadata first.

**Rejected.** A lock in the constructor would refuse a notebook cell that rebinds its subscriber, because the old object still exists then. Waiting for the lock
would pile up cron runs in an outage. A POSIX record lock would admit two subscribers in one process. `trust_env = False` would fix the example, and disable its proxy.

**Test.** `tests/client/test_subscriber.py`, `tests/end_to_end/test_subscribe_commands.py`, `tests/search/test_alert_search.py`.
