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
