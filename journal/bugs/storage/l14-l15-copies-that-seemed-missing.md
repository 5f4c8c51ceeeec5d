# L14 and L15: copies that seemed to be missing

Two leads from load tests. Neither led to a fault.

**L14.** After an ocean outage, one pass over the disks found 2 of 21,588 site copies absent or different, and a second pass found none. The summit releases its
second copies at that time.

A relay releases a file only if every assigned relay has just read it, and never while it is assigned the file itself. All ledgers share one ranking of the relays for
each file, and the first assigned relay precedes the releasing one in it. Of all concurrent releases, the holder that is first in the ranking is therefore released by none.
A pass that lists one relay's file and reads it after its release sees what L14 saw. That is the likely cause, and it was not proved.

The simulator could not have shown such a fault, because it required only two sites after a deletion. It now also requires that a site still has a file after any deletion
other than an eviction, a release to a bucket or the expiry of an orphan. No schedule has violated that. `tests/simulation/test_releases.py` releases second copies while
relays restart, and shows that the check fails for a wrong assignment.

It recurred for one of 15,000 copies, and was then measured. One inotify queue followed every name at both relays of a summit that released the second copies of 6,000 files, with five kills of its relays and ledger.
None of the 6,111 removals took a file's last copy at the site. Meanwhile, 89 passes that listed the files and then opened them found 263 gone. So the pass is what misses a copy.

**L15.** After a site was removed from the configuration, `report` once showed three images missing at `main`, while `status` and `verify` showed none.

It was not reproduced. A fifth site was removed from a running cluster, three images were ingested while `main` was stopped, and the three commands agreed after
each of the four restarts. No state of a copy depends on the list of sites. `report` counts an image as missing at a site that answers and does not hold it yet, which is true
for a moment after that site's restart. The catch-up here ended before the first command did, so a command that runs earlier than the other two is the likely cause.
