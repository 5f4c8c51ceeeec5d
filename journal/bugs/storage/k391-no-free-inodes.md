# K391: a summit without free inodes evicted nothing

Found by an independent tester, on file systems with 120 inodes. Ingest stopped, `status` advised a new disk, and `doctor` passed.

**Cause.** Free space was `f_bavail` alone, so the ledger saw no shortage.

**Rule.** A relay counts at most the free fraction of the inodes as the free fraction of its disk. Reserves, eviction, refill and
grants then need no second resource. The capacity is unchanged, because the reserves are shares of it.

**Rejected, by argument.**

| Option | Fault |
| --- | --- |
| Free inodes times the mean size of a file | After one sidecar of 100 bytes, a disk with 15 million free inodes would refuse a 6 GB image for good. |
| Reduce the available bytes, and with them the capacity | The reserve shrinks with the capacity, so eviction starts only when ingest already waits. |
| Report inodes to the ledger | Every rule about space would exist twice. |

**Cost.** The shortage in bytes overstates what must go, so a round evicts its full 16 images.
