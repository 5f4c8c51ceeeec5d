# K590: a subscriber needed 5 s to leave a gateway that fell behind

Above one batch a second a standby connection is [paused](../../decisions/idle-streams.md), and the client asks it only when the stream stalls. A gateway that
delivers steadily and ever later never stalls, so only the standby's message every 5 s revealed it.

**Fix.** The client follows the time from each batch's publication to its receipt, and asks the standby when that has grown by 1 s over its minimum. The
difference of the two clocks cancels, and a step of either costs one message. Each request resets the minimum, so two equally slow gateways cost one request for each further second of lag.

That alone failed in one of four phases of the test. Any delivery restored the 0.25 s for which a client waits for an announced batch, and a steady stream delivers
more often than that. After a request for this reason, deliveries no longer restore it.

On a virtual clock, with a gateway that loses 0.5 s each second, the latest batch takes under 1.3 s, and took 3.3 to 4.0 s
(`test_subscriber_leaves_a_gateway_that_delivers_steadily_and_falls_behind`).

**Later.** A gateway that was behind from the start showed no growth. The first minimum is now a lag of 0 by the wall clock, once a delivery has nothing pending. A clock that is over 1 s ahead costs one message,
and one that is behind leaves the periodic message (`test_subscriber_leaves_a_gateway_that_already_lags_when_it_connects`).
