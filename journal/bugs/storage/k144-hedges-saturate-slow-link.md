# K144: hedges saturated a link that had become slow

Found by an independent tester's case for K3.

## Symptom

After `summit-base` dropped to 0.5 Mb/s, two files of 86 kB needed 31 s to over 60 s, and channels timed out.

## Cause

Each relay sent five or six hedges of the chunk's size. A short link's recent rate covers only two round trips, so it often reads
zero on such a link, and the rule for slow links did not apply. Every hedge then took an equal share of the rate, and delayed the
chunk past the next hedge's time.

The first guess was the link probe. With `link_probe_mb = 0` the files were just as late.

## Fix

No hedge starts while an earlier one is unacknowledged, if the channel has been busy on average since then and has delivered less
than four times its unacknowledged bytes. The two files then took 13 s and 16 s in two runs. This also ends the pairs of hedges
for which a test's allowance had been raised (T3).

## Test

`tests/transport/test_stopped_streams.py::test_lone_chunk_on_a_slow_link_with_bursty_feedback_gets_one_hedge`

## Cost

If a stream and its hedge both stop on a busy channel, the next hedge waits for those bytes.
