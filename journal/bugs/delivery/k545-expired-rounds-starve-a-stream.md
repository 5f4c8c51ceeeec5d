# K545: a stream that was one deadline behind never caught up

An independent tester started a subscriber at `earliest` under 10 batches a second of 900 alerts, with 30 `LIKE` terms and a deadline of 10 s.
297 of its 329 batches were late, against 93 before [stream groups](../../decisions/stream-groups.md).

**Cause.** A round begins at the oldest fresh batch, whose deadline is less than one batch interval away. The late flag is part of the payload, so the
whole encoded round was discarded when that deadline passed. The next round had the same fate, and the replay yields to a group that is in a round.

**Fix.** An expired round sends the payloads that are still valid, and leaves the other batches to the replay. If none is valid, it is encoded once
more with every batch late, and cannot expire again. The tester's script now gives 55 late batches, of which 30 were late at the start (one run, shared machine).

**Rejected, by arithmetic.** Always encoding the expired batches again doubles their cost, so a stream that needs over half of a core would stay behind.
Always omitting them would send nothing to a stream that is slower than the arrivals.

**Later.** A round that expired entirely was still evaluated twice. [Expiry by span](../../decisions/arrival-order.md) covers rounds of up to 3 s, and made longer ones expire more often.
A selection that takes over 1 s is therefore kept for the second encoding. A stream at a third of the arrival rate then got 689 batches in place of 430, on a virtual clock
(`test_stream_with_a_costly_filter_evaluates_it_once_for_each_batch`). One with a watch list or extra fields still pays twice, and any stream gets the oldest fresh span first.

Test: `test_stream_that_starts_one_deadline_behind_finishes_its_rounds`. Before the fix, the slower of its two streams got no batch in 16 s.
