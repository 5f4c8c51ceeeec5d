# K547: `late` stayed false after a stall while connecting

An independent tester blocked an `AsyncSubscriber`'s event loop for 6 s between its request and the first heartbeat. A batch with a deadline of 5 s
then arrived after 6.8 s with `late=False`. The fault is older than stream groups.

**Cause.** The client estimates the gateway's clock from the heartbeat with the least delay. It had only one, which had waited in the socket.

**Fix.** While a stream connects, a timer of 0.1 s measures the event loop's stalls. Those after the request are added to the first heartbeat's time.

**Rejected.** The whole time since the request includes a busy gateway's delay, and stalls before the request do not delay the heartbeat. Either would
flag timely batches for the rest of the connection. Connecting again after a stall might never succeed on a busy loop.

**Limits.** Up to 0.1 s of each stall is missed until the next heartbeat. If the gateway delays its reply during a stall, the connection sets `late` early by the overlap. That lasted for the whole
connection. It now ends when two heartbeats on an idle socket agree within 50 ms (`test_heartbeats_on_an_idle_connection_replace_the_stall_of_the_first`). One alone could have met another stall.

Test: `test_stall_while_connecting_makes_only_expired_batches_late`. The tester's script depends on timing, and passed once here without the fix.
