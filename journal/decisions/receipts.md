# Receipts as a function of relay reports

## Problem

A ledger stored a set of receipts, and every way for it to go stale had its own patch: a shrinking `intact` set, a confirmation
count, generations, `was_intact`, unacknowledged losses, running deletions and loss versions. [promise-audit.md](promise-audit.md)
records how each was added, and two orders that still gave a false receipt. The cause was that `intact` meant "a query was
answered", even with no file, so the ledger had to remember what the answer had been. Three ledgers a site would have needed all seven
mechanisms for each pair of a ledger and a relay.

## Options

Only the last was built. The others were rejected on paper, for the reasons given.

| Option | Verdict |
| --- | --- |
| Each report lists the held entries of each manifest. | Exact, but 3.65 million lists in a message that is sent twice a second. |
| Group manifests by (entry count, held entries). | Needs no placement function, and one camera gives one group. But each partial image shifts the indexes and makes a group of its own, and combining the groups of several relays is quadratic. |
| One set for "my whole share under this layout", and lists for the rest. | The starting point. With a host that never returns, every later image is "the rest". A one-file image also loses its receipt when a relay without a share stops. |
| The ledger asks again for lists when the sets do not add up. | The ledger would never load a manifest. But the claim would depend on which replica asked last, and the lists need a third query to be removed. |
| **A rule names the layout, the absent relays and the owners.** | A dead host is one more rule. A receipt depends on the owners only. Objects that no single rule covers are evaluated with their manifest, once for each change of their claims, 8,192 files a step. |

## What the first design missed

- **A pure function of stale inputs is still stale.** A reply that is delayed past a reconnection looks like a first report. Versions
  do not help after a restart of either side, and `sent_time` is only an estimate. The ledger therefore sends a nonce, and a report
  with claims counts only if it or an earlier report of the same process echoed it. That costs one local round trip a connection.
- **Evictions.** Kept at the ledger, they would differ between replicas, and an emptied replica would fetch every evicted image
  again. They are now recorded by the relays, before the deletion. A ledger hands the set of release 0.3.0 over to them.
- **The receipt must go before the files.** I expected the relay's report, sent before it deletes, to be enough.
  `test_share_query_that_precedes_an_eviction_does_not_restore_the_receipt` drops that report and failed. The evicting ledger now
  counts the share as evicted until the relay echoes a new nonce. This can only remove a receipt.
- **A confirmation during a quarantine** could claim the file between the revocation and the rename. The index refuses claims for an
  object while one of its files is being removed.
- **Giving up a relay gave up alerts.** Once a dead relay no longer blocked the search for a lost file, the summit declared a file
  lost whose only copy was on a base relay that later returned. A site now keeps listing an image without a batch as unavailable after
  it has given the relay up.

## Upgrade

The old rows have every file's digest, so one share query for each object recreates the claims without reading a pixel. The ledger
already does this for any object without a receipt, so there is no migration code. A local pass over the rows would be faster for
millions of objects, and would be a second implementation of confirmation.

Mixed releases in one site could not be made both safe and live: `intact` is exactly the value that cannot be trusted. A new relay
sends it empty and a new ledger ignores it, so a mixed site issues no receipt.

## Cost

`benchmarks/receipt_scale.py`, 3.65 million images in 1,000 epochs, CPU time of the ledger on a loaded 32-core machine, median of 50:

| Relays | Report | First receipts after a start | Unchanged report | New image, all relays' reports | The same, itemized |
| --- | --- | --- | --- | --- | --- |
| 3 | 40 kB | 3.6 ms | 0.7 ms | 5.2 ms | 3.7 ms |
| 12 | 33 kB | 9.0 ms | 0.5 ms | 12.4 ms | 24.3 ms |

The review estimated 300 lines fewer. The files concerned grew by about 260, for the rules, the nonce and the evictions. The gain is
one invariant, which `tests/ledger/test_receipt_calculator.py` checks against a model of every file.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

| Measure, loaded machine | Result | Method |
| --- | --- | --- |
| A relay's report with 3.65 million images and three relays | 40 kB | `receipt_scale.py`, median of 50, ~7c2c649 |
| Ledger CPU time there: first receipts after a start; each new image | 3.6 ms; 5.2 ms | The same |
