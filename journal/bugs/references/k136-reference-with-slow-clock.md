# K136: a confirmed replacement was never used

**Found by** an independent tester.

**Symptom.** An emptied, cut-off summit whose clock was an hour behind sealed a replacement. `reference add` succeeded, and images kept the old reference.

**Cause.** Without any known manifest, only the wall clock ordered the new sequence number.

**Fix.** This builds on the [replaced IDs](k135-duplicate-reference-manifest.md) in each manifest. `base` holds every distributed reference, and
withholds its part of the confirmation from a new one that does not replace them. It seals a second manifest of the same files that does. The same repair at the
summit would race with the confirmation, which can arrive before the old manifests.

**Test.** `test_reference_from_an_emptied_summit_with_a_slow_clock_is_the_newest` in `tests/references/test_simulated_order.py`.

**Cost.** One more manifest for a reference that was sealed without knowledge of a predecessor.
