# Restoring a batch that rots at both ledgers

**Problem.** During an ocean outage only `summit` and `base` have a committed batch, and they delete their registers once
the files read back. If both files then rot, the image stays decided, and no ledger can supply its bytes. `main` and its
subscribers never get that batch. The promise audit came close to this once (`promise-audit.md`).

| Option | Verdict |
| --- | --- |
| Keep the register until a third ledger has the batch | Registers are in memory: about 1.6 GB for a backlog of 4,000 batches of 400 kB. They also share the disk that is rotting. |
| Commit the image again | Subscribers of `base` already have the first version. |
| Let ledgers replicate from gateways | A gateway faces the internet. The batch digest does not cover the manifest, so checking the digest is not enough. |
| Take only the bytes, and rebuild the value from the ledger's index row and catalog | Chosen |

The bytes come from a gateway, or from running the tasks again at the site that processed the image. Each source covers
the other's gap: a gateway's cache may be empty, and a pipeline may not be deterministic. Nobody votes, so the commit
protocol is unchanged. Gateways already answered `BatchRequest`, so no message changed either.

`tests/publication/test_restoration.py` covers each source and wrong bytes from each, in the simulator. The batch is
still lost if no gateway has it and the pipeline cannot reproduce it. The ledger then logs both digests every two minutes.
