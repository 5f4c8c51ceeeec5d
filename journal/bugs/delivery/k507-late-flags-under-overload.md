# K507: wrong late flags under overload

Above its capacity, the scenario `target` had up to 13,039 of 1.1 million deliveries whose `late` flag was wrong by more than 1 s. There were two causes, one for each direction.

## Late batches flagged as on time

A quarter of the load on four busy cores gave 21 wrong flags, all false at about 61 s. One was at a plain event stream of `base`, which pointed to the nodes and away from the library.

A message states an age, and its receiver subtracts that from the time at which the transport took the message. The age was computed in an event, and the message then waited for the rest of
the step, its sync, and the event loop. Each ledger on the path lost that time, and an overloaded ledger has long steps. Our first guess, the queue of the *receiver*, was wrong: that time was always counted.

The drivers of ledgers and gateways now tell the outbox the time of each event, and add the wait to `age_s` when they send. A bundle has the time of its first message instead of that of its write.
In the simulator, with steps of up to 0.6 s, the error fell from 0.50 s to under 0.06 s.

- **Rejected: backdating `sent_time`.** It would correct every field at once, but heartbeats and inventories use it too, so a busy ledger would look dead.
- **Not corrected:** the ages of relays, which only order queues, and `ClockSample.age_s`, which applies only to an image without an age.
- **Found by reading:** a clock sample that returned from a peer more than 1 s late was adopted as a newer one, and added that delay on each cycle. It is now recognized by its camera time.

## Timely batches flagged as late

With that fix, a run of the whole load on eight cores still had nine images that were flagged as late at about 395 subscribers each, from 46 s after readout. An error of 14 s suggested a missing age: a gateway
counts a batch of unknown age as late. A proposer had an age only for an image that it had opened, but it also resumes an accepted value of an image that waits for a credit.

A ledger now gives any batch without an age that of its manifest. The simulator shows the fault and the fix. **We did not trace those nine images, and did not repeat the run,** so another path may remain.

## What remains

In that run, 22 other images had a false flag at one subscriber each. The five that we listed were at the plain event stream of `main`, 1.0 to 1.4 s after the deadline, and 4.6 s for the mosaic. A server-sent event
states the moment at which the gateway began to write it, and the reader was short of CPU time. Only the library can judge again on arrival.
