# K475: Two exposures with one key mix if the first lacks a detector (fixed beyond the deadline)

**Found by.** The generated camera, with a stopped clock.

**Argument.** Detector `b` of an undated exposure arrives late, or it is dropped and `b` of the next exposure arrives first with the same key. The files, their order and
their times can be equal, and no earlier `b` exists to compare with. The first history must get alerts, and the second must not.

**Rejected.** Withholding each detector that arrives after the seal, unless its header time agrees: an undated camera with sound keys would need a release for every late file,
and two exposures within one deadline would still mix. Withholding late detectors once another detector shows a reused key: that evidence may come later, or never.

**What users see.** The second exposure's other detectors are withheld as `key_reused`, so health names the image. A differing header time, field or band withholds all of them.

## Withholding is right for both

A late detector may have a named reason instead of its alerts, so the argument above was too wide.

**Fix.** The summit withholds an undated file as `key_reused` if its detector is new and it appeared over `deadline_s` after the image's first file. `is_ambiguous` keeps a later comparison from clearing the mark.

**Rejected.** The seal as the limit. An outage or a killed watcher seals an image whose other files were written in time, and a backlog declares both exposures before any seal.

**Cost.** Such a late detector of an undated camera needs a release. It is then published as an exposure of its own, and its image stays partial.
With virtual appearance times and no restarts, 5 of 60 drawn nights (seeds 100 to 159) fail the generated camera's demand that nothing is withheld. All five have undated files, and detectors
that are late or paused by up to 30 s, with a deadline of 18 s. The other 55 pass.

**Left.** Two undated exposures within one deadline, and equal header times, as from a stopped clock.

**Tests.** `tests/watcher/test_slot_claims.py`. The drawn nights of the generated camera have real appearance times, so they do not reach this rule. The tests there use virtual ones.
