# K54: an obsolete reference or an empty batch after a retirement

**Found by** independent testers.

**Symptom.** An operator added a third reference and retired the second. A waiting image used the first, and a waiting late file got an empty batch.

**Cause.** An image never took a reference that was sealed after it, even when its own was gone. Every supplementary image was sealed as if a
client had named its reference.

**Fix.** If the reference that an image would use is retired, it takes the newest remaining one. A supplementary image counts as named only if the
camera or the operator named the reference, and otherwise keeps it until it is retired.

**Tests.** The last three in `tests/references/test_simulated_retirement.py`.

**Cost.** A retirement does not record which images it follows. If a retired reference is newer than a waiting image's, that image may therefore move to a
reference that was added after it.
