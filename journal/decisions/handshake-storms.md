# A relay that never keeps a channel

With 33 nodes on two cores, the relays of `base` logged about 115 ended sessions each in three minutes, and never recovered, although the cluster was idle. A saturated host makes
every round trip look long, so each of a relay's 20 channels opened a pool for a long link. Hundreds of TLS handshakes then shared one iteration of the event loop, the relay stayed
silent past `link_timeout_s`, and its peers ended their sessions, which started the handshakes again. We inferred that from the logs, and took no profile.

| Change | Reason |
| --- | --- |
| Handshakes get 5 ms of each iteration | Heartbeats and acknowledgements run in every iteration, at the acceptor too, which cannot choose its load. |
| A channel opens as many streams at once as its recent handshakes sustained | Otherwise waiting handshakes reach their timeout, and their work is lost. |
| The dialer waits for an event instead of polling each pool every 50 ms | That was 200 to 300 wake-ups a second in an idle relay. |

Timed only together, on two cores that other work shared: `test_alerts_continue_while_one_host_of_each_site_fails` passed in 109 s, and before its first fault the three relays
had lost at most one session. One run each.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

When a site fails, its subscribers reconnect to the other site at the same moment. A stream worker then gives its time to fresh
batches first, to TLS handshakes second, and to replays last. A fresh batch also overtakes the replay on its own stream, as soon
as the batch in transmission is complete. Streams that replay the same batch are served together, so that they share one read of it.

Handshakes that have begun are completed before new ones. Of the new ones the latest goes first, and the oldest is closed when too many wait. Clients with and without a
session ticket alternate, so a health check without one does not wait behind subscribers that reconnect. Every worker accepts the TLS session tickets of the others until the gateway
restarts. The metrics `polaris_full_handshakes_total`, `polaris_resumed_handshakes_total` and `polaris_refused_handshakes_total`
count the outcomes.
