# K700: an idle relay opened and closed 25 streams to each partner every 20 seconds

**Found by** a profile of 30 idle nodes on five shared cores, in which TLS handshakes came in bursts of up to 0.7 cores.

**Cause.** An idle channel sampled its round trip on multiples of 2 s, when every node of the host does its periodic work. All ten samples of the filter could then include a wait for a processor.
`summit-base`, with 2 ms, measured 19 to 40 ms, counted as a long link, and got 33 streams instead of 8 until a sample was short again.

**Fix.** Each sample comes one heartbeat earlier than the period, so the samples pass through all phases. A run of 25 s on the same cores then had no handshake. With 32 idle cores, the idle cost did not change.

**Test.** `tests/transport/test_stalled_links.py::test_idle_feedback_passes_through_every_phase_of_the_periodic_work`.
