# K413: `--instrument 'Acme, Inc'` also selected `Acme` (fixed)

**Found by.** An independent tester, with `subscribe` and `alerts`. `images` gave the right answer.

**Cause.** The option took each value both whole and split at commas, to spare the user a choice between the two meanings.

**Fix.** A value is one name. The option is repeated for several.

**Test.** `tests/references/test_cluster_instruments.py`, which selects `north,east` and expects nothing of `north`.
