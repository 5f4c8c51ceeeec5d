# Reconciliation by sequence sets, and one pull path for every repair

## Problem

A custody signal goes stale when the custodian loses a disk, so sites must keep comparing what they hold. With 3.65
million images the comparison must cost what the difference costs. Backlog, bit rot, a replaced disk, a dead relay, a
drain and the refill after an eviction all need files moved, and six mechanisms would be six chances to lose data.

## Options

These were compared on paper; only the third was built.

1. **Merkle range digests over image IDs.** Logarithmic round trips at 150 ms each, a tree to maintain on every write,
   and a second protocol to replicate and withdraw receipts.
2. **A durable outbound queue per neighbor.** Simple until the receiver loses its disk, and then it needs option 1
   anyway. A 4,000-image backlog is 756,000 queue entries to load at a restart.
3. **Sets of sequence numbers.** The summit already numbers manifests consecutively for cursors. What a site holds is
   then one range per summit restart plus one per gap. Each ledger sends its whole inventory, and reconciliation is a
   set difference with no round trip. A withdrawn receipt is simply absent from the next inventory.

The same type works one level down. A relay reports the set of manifests whose share it has confirmed and not damaged
since. An empty disk, a rolled-back disk, a lost catalog and a quarantined file all make that set smaller, so the ledger
has one reaction to all four: withdraw the receipt, survey the relays, request what is missing.

## Push and pull

Fresh files are pushed, because a pull would wait for the manifest and cost an ocean round trip. Pushes are kept in
memory only and may be dropped at any time. Everything else is pulled by the ledger that lacks it, through a bounded
window per urgency class, so neither memory nor restart time depends on the backlog.

## Hazards found while designing

- A relay confirms its share, loses a file, and a delayed query confirms the smaller share before the ledger has seen
  the loss. The ledger would keep a false receipt. Queries therefore carry the newest report version that the ledger has
  seen, and a relay ignores a query that would mask a loss.
- The summit and base could each evict on the strength of the other's copy. Base counts only sites that never evict.
- An object that no site holds whole would occupy the pull window forever. It is deferred after four requests.
- If the summit's only copy of a file rots before it is forwarded, the other 188 detectors must not wait forever. The
  first version did wait. The summit now announces the loss after the seal timeout, and the batch names the detector.
- The first rule for the space reserve was 10% of the file system, which would have evicted images on a laptop with
  25 GB free.
