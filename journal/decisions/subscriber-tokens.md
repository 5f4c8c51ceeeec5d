# Tokens that work in a partition and can be revoked

A gateway must accept a token while its site is cut off, and must refuse a revoked one after losing its disk. The options were
compared by argument, not measured.

| Option | Problem |
| --- | --- |
| A token table at one ledger | Unavailable in a partition. |
| A replicated token table | A new token fails at a cut-off gateway, and a wiped gateway refuses everyone. |
| Short-lived signed tokens | Needs a renewal service that is always reachable, and breaks `curl`. |
| Signed tokens and a replicated set of signed revocations | Chosen. A revocation reaches a cut-off gateway only if the operator can, or when links heal. |

The set only grows, so its merge is a union and needs no consensus. Expired entries stay, because a clock step could otherwise
erase a revocation. Ledgers hold the set too: a cluster may have only two gateways, and both are disposable.

The first version let a starting gateway serve after a reply from any peer. After the loss of a whole site, that peer is its
equally empty ledger. It now waits for another site, for at most 2.5 link timeouts. Past that it serves: alerts in a partition
matter more than refusing a revoked reader at a site that is both wiped and cut off.
