# K895: A host with a configuration from before `hosts grow` gave an image two batches

**Found by.** An independent tester.

**Symptom.** The summit had grown to three ledgers, and its first host came back with the one-ledger configuration, from a snapshot or a restored `deployment/`. The cluster was healthy.
After pauses and kills, an image was committed once by the other two ledgers with `main`, and once by the first with `base`.

**Cause.** A majority was counted from the site sizes that the replies stated, because during a growth the configurations differ. One reply with a size of 1 was a majority, and nobody remembered the growth.

**Fix.** A voter that has handled a message of a site with three ledgers records that with the generations, and discards messages of that site with a size of 1. The exchange of revocations
spreads the record, and a ledger that finds its own site in it with only itself configured exits and names the remedy. The configuration cannot be the evidence: during a growth every other node
has the new one while the first ledger still votes alone.

**Cost.** A growth cannot be abandoned once the first ledger has run with the new configuration.

**Tests.** `tests/publication/test_grown_sites.py`. Both failed first.
