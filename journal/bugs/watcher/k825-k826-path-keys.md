# K825, K826: keys from paths that a manifest or an ID cannot hold

**Found by.** An independent tester (K825) and a review (K826).

**K825.** With `--image-id-pattern '.+'`, a name that is not UTF-8 ended the watcher at every start. The match became the key, and SQLite refused its surrogates.
`format_path_key` now escapes those bytes, for images and sidecars. A sidecar's key is thereby also shortened like its image's.

**K826.** `E 1` and `E_1` have one ID. The summit refused the second, which went to `ID+CHECKSUM` and was withheld as `key_reused`.
After a conflict, the watcher now reads the existing image's exposure. Another key of the same instrument is another exposure, so the file is not withheld.

**Rejected.** A checksum in every such ID, as for keys from headers: moved and late files of stored images would get another image.

**Cost.** One status request for each conflict. Which of the two exposures has the plain ID depends on their order.

**Tests.** `tests/watcher/test_path_keys.py`, all of which failed first.
