# Detecting link failures

One TCP stream on a saturated lossy link can be silent for over a second, so its silence is weak evidence. Heartbeats
therefore rotate over several control streams, a byte on any stream counts, and a node does not count time during which
it was not running. UDP heartbeats would avoid TCP's back-off, but need their own authentication.

We expected to need an echo of the peer's silence for one-way cuts. It was unnecessary: the side that hears nothing
resets its streams, and the reset travels in the working direction. On a saturated 10 Mb/s link with 150 ms and 1% loss,
both ledgers knew of nine cuts (two-way, forward and reverse) after 2.11 to 2.34 s (load average 68 on 32 cores).

Unprovoked channel failures still occurred: one in each of five runs at load 68 to 110, five in a run with 32 relays on
one machine, and two when a saturated link fell from 1,000 to 10 Mb/s. We did not establish the cause of each. After
the first we gave non-partner channels three control streams instead of two, which did not remove them.

## Reconnection

Keeping streams through an outage would leave them in exponential back-off, so a failed channel closes all of them.
Connection attempts overlap every 0.2 s, and the whole pool is dialed as soon as one succeeds. Damping applies only
to sessions shorter than the timeout. A 1 Gb/s link that is up for 10 s in every 20 carried 737, 757 and 746 Mb/s
while up (load 59): 75% of the line rate, and 78% of the 955 Mb/s that headers and loss leave.
