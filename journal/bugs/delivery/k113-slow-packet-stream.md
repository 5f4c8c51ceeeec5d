# K113: A slow packet stream completed no batch

**Found by.** An independent tester.

**Symptom.** At 70% of the packet rate, `export kafka --packets` received the bytes of 16 batches and committed two.

**Cause.** Each batch passed its deadline before its last packet, and the next fresh one interrupted it. No batch was resumed
while another was fresh.

**Fix.** A batch that has interrupted another is not interrupted itself, unless its cutouts are unavailable.

**Test.** `tests/gateway/test_priorities.py::test_slow_packet_stream_completes_batches_while_fresh_ones_arrive`.

**Cost.** On such a stream, a fresh batch waits for the rest of one late batch.
