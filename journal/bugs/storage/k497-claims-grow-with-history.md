# K497: Claims grew with the history when small and large images alternated

**Found by.** Reading `ShareClaims` against the target's mix of cameras.

**Cause.** A claim's rule names the relays that own a file. One-file images have one owner, and a mosaic has all. When they alternate in one epoch, each rule's set gains a
range for every change, and every report, catalog commit and receipt calculation handles all of them. After 96 hours that is up to 1.6 million ranges.

| Option | Why not |
| --- | --- |
| Rules without owners | The sets stay contiguous while all relays answer. When one dies, the ledger must read every manifest, and its receipts then have the same ranges, in every inventory. |
| Bitmaps | 400 kB in each report |
| Incremental reports | The sets in memory and on disk would still grow, and so would the receipts without a relay. |
| An epoch for each set of owners | Chosen. It needs no change of any message or stored format. |

**Fix.** After 64 changes of owners, a summit ledger gives each set of owners its own epoch, up to 32.

**Cost and limits.** Cursors have more epochs, so a site with mixed cameras reaches the limit of K78 after fewer restarts. Beyond 32 sets, which needs many relays at a site, the
rest share an epoch and fragment as before. Sequence order is no longer the order of sealing, as was already so with three ledgers.

**Test.** `test_claims_do_not_grow_with_images_whose_owners_alternate`.

**Later.** The limit on a process's epochs is gone, and owner changes are counted for each program ([decision](../../decisions/cursor.md#fewer-epochs)). With 48 programs, the limit had left no epoch for any placement.
Claims that are already fragmented stay so, but a report carries only the epochs that change. Test: `test_claims_of_a_busy_program_do_not_grow_beside_many_other_programs`.
