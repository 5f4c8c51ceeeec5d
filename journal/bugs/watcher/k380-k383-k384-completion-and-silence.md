# K380, K383, K384: preallocated files, silent watchers and touched files

**Found by.** Independent testers.

**K380.** A copy that had set the file's size and then paused had a valid FITS structure, so it was published with zeros, and
again when it was complete. A file with a hole now waits like a truncated one. `SEEK_HOLE` must come before the first read, because
a cached page of an unwritten extent counts as data. If the wait ends first, the finished file has the same key and detector, and is withheld as `key_reused`.

**K383.** Heartbeats ran in a task of their own, and said nothing about the work. They now carry the oldest lasting error of the
scan, the journal, an upload or a notice, and the oldest file that is unchanged and still not submitted. An open file that is not named like FITS
is no problem, because cameras keep logs open. The journal's error message also advised a repair for a full disk.

**K384.** A change of metadata gives a file a new fingerprint, and files were hashed newest first by change time. They are now ordered by modification
time, and those whose sampled bytes equal a saved file's are hashed only when no other is ready, 64 MB a scan.

**Tests.** `tests/watcher/test_watcher.py`, and the preallocation draw of `tests/watcher/generated_camera.py`.

## K380: a pause beyond the wait

A file that still looked preallocated after its wait was processed, and the finished one was withheld as `key_reused`.

**Fix.** It is archived and withheld as `unfinished`, and holds no slot. It counts toward its image, so a detector of zeros makes no image partial. A finished file gets the alerts and ends the problem.
A release publishes the newest unfinished file of a detector that has no other. Truncated files, and those that only lack extensions, are still processed: a complete version supplies what they lack.

**Rejected.** Taking equal zeros in consecutive exposures for a habit: a camera that preallocates when the shutter opens has them too.

**K1050, a fault of that fix,** found by an independent tester: every frame with padding in its last rows was withheld. Zeros now count only if they reach back to the middle of the file, or if extensions are
missing too. A row boundary is no evidence, because a writer pauses there as well. A pause of over 15 s in the second half of a zero-filled file therefore remains open.

**Cost.** A complete image that is sparse or zero from its middle on needs a release or `--settle 0`. Release 0.7.0 cannot decode the new reason, so cameras are upgraded last, as before.

**Left.** Written zeros after a file's second image, without `NEXTEND`, look like a mask.

**Tests.** `tests/watcher/test_slot_claims.py`, which failed first.
