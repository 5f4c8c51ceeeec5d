# Recovery, quarantine and the release of registers

## Problem

Every start of a voter is a possible disk loss, so recovery must be cheap with ten years of batches. The register of a
committed image must also be deleted without ever reopening it.

## Design

A recovery reply holds the open registers without bytes, and one range set of committed sequence numbers. The requester
fetches what it lacks, and has recovered when its durable state covers one reply of each peer. We considered paging through
full registers; that sends bytes which the requester usually has, and needs care when a register commits between pages.

With 4,000 open registers and 100 missed batches (`benchmarks/commit_recovery.py`, single runs at load averages of 70 to
90), recovery took 3.9 s with 1,000 committed batches and 1.5 s with 3.65 million. No cost of the history shows above that
noise. Messages other than batches totalled 743 KB and 451 KB.

A peer whose copy of a batch is quarantined reports only the decision. Waiting for those bytes would let one lost batch
block recovery for ever, and ignoring the decision would let the image be decided again. The requester stores a closed
register, which votes no more and accepts only the decided batch.

## What the simulator found

None of these appeared in 6,000 commit schedules. They took runs of 100,000.

| Failing schedules | Cause | Fix |
| --- | --- | --- |
| 18 | A new batch file was corrupt, the voter deleted its intact register, and a second fault destroyed the last copy. | Read the file back before the release. |
| 3 | The proposer restarted after a quorum had accepted, and the summit lost its disk. Nobody sent the manifest again. | After recovery, a proposer resumes each accepted value, which contains its manifest. |

Two more failures in the first run were not defects of the protocol:

- The checker counted a voter that had recovered only a decision as repaired, and then allowed a second site to lose its
  disk. The batch survived at `archive`. The checker now counts that voter as unrepaired.
- The batch files at all three voters were corrupted within 1.3 s. The fault injector allowed this because it counted a
  register whose deletion was waiting on a full disk. That can recur. Our first diagnosis was that the register had been
  released for a repaired batch that was only in memory. It was wrong for this schedule, but a directed test showed that
  defect to exist too, and the store now tracks which batches are durable.
