# Timing a batch to its commit

**Problem.** `polaris report`, `status`, `images` and the dashboard used `publication_time`, which is written when the value
is proposed. A batch that then waited 70 s for a quorum counted as on time. It also came from the processing site's wall
clock, and the readout time from the camera's.

| Option | Verdict |
| --- | --- |
| Put the time in the committed value | It is unknown until the value is chosen. |
| Add it to the batch file afterwards | `base` and `main` both declare a commit, at different times, and the files must be identical. |
| Each node records when it received the batch | A refilled disk would report every batch as late. |
| The declaring ledger's time, by the camera's clock, travels beside the batch and is kept in the index | Chosen |

Clients take the earliest time that a ledger reports. The field is optional in messages and index rows, so release 724a9bb
ignores it. That release's batches have none, and are still timed to their proposal.

The histogram `commit_latency_seconds` had the same blind spot for another reason. It skipped images without a monotonic
age, which are those that waited across a restart. It now counts them, and no longer counts a repaired batch again.
