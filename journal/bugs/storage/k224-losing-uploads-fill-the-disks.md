# K224: the files of aborted exposures filled `summit` and `base`

Found by an independent tester. A camera uploaded part of an exposure, and retook it under the same ID. After 23 retakes, ingest stopped for good.

**Cause.** Only the entries of a manifest were ever released, and a submission that loses its ID gets none.

**Fix.** A verification also reads the object's files that no manifest lists, and the reply names them. An eviction deletes those that two other
sites have read, with the image. They are there because uploads are pushed before the seal.

**Rejected.** Deleting every unlisted file would remove the only copy of bytes that a camera uploaded.

**Second fix.** A file stayed if it had not reached two other sites at the eviction, and a release to a bucket left all of them. Every share reply now
names the unlisted files, and the ledger stores the set of such objects. Each round of evictions takes one of them whose image has gone. If two sites
lack the files, it has them sent there, and tries again later.

A ledger that has lost its disk, or has become active between the two evictions, lacks that set. The scrubber queries the evicted images too, so its
next pass restores the set. In the simulator the files went after 28 to 37 s, at both sites.

**What both left open.** The files stayed if the summit lost every disk before the seal, because each message named an object by its manifest. `main` and
`archive` kept every such file for good, and the other sites sent them theirs.

**Third fix, which replaces both.** A relay asks every ledger of the cluster about the files that none of its confirmed manifests lists, and deletes those that
all of them disown within 5 s. The store finds the candidates in work that it does anyway: confirmations, and the background audit of its catalog. Ledgers keep no state.

| Danger | Why no listed file is deleted |
| --- | --- |
| A partition, or a dead node with the only manifest | Every ledger must answer, and answers only while all its relays report. |
| A ledger has lost its disk | It is silent for 5 s after its start, and until it has its relays' manifests and declarations and its bucket's listing. |
| A relay has lost its catalog | That adds candidates, and the ledgers list them. |
| A clock step | The timeout is monotonic, and the retention is no part of the argument. |
| The camera uploads the file again after the answers | Any upload, chunk or query of the object cancels the deletion. A relay that has seen none has claimed nothing. |

"Held" and "saved" are computed from manifests, so a file with either is listed. The residue is an image that was held, not saved, when every disk of the summit was
destroyed before its manifest left. No record of it exists then, and its camera still has the files.

| Rejected | Reason |
| --- | --- |
| An age alone | An ocean outage or a clock step would delete the files of a manifest that has not arrived. |
| The summit's word alone | It knows nothing after the loss of its disks. |
| A vote that a ledger runs | It needs a state machine and two more messages, and the relay must still guard against a new upload. |

**Cost.** Nothing expires while any ledger or relay is absent or runs release 0.6.0. A restart of a relay starts its day of retention again. The deletion revokes
the relay's claims on the object until the next share query. An orphan that was stored before its relay lost its catalog is never indexed again, and stays.

**Tests.** `tests/simulation/test_orphans.py`, and `test_store_names_the_files_that_no_confirmed_manifest_lists` in `tests/storage/test_file_store_corruption.py`.

## The costs of the third fix, revisited

- **A dead host.** A ledger answers once its site has given up a dead relay. A ledger that both siblings have seen down for `relay_replacement_timeout_s` need not answer. A site without a majority still stops every expiry.
- **Restarts.** The day counts from the newest file's modification time. A file that a ledger keeps is asked about at most once a minute.
- **A lost catalog.** Once every manifest is confirmed, the store reads the remaining files, so the audit of its rows finds them. Files under `alternates/` are not read.
- **The residue.** Files of an image without any manifest are no longer deleted by age, also after an upgrade, because they may be its last bytes. They go only when their relay has under four reserves free.
  An aborted exposure becomes a partial image, so only the loss of the summit's disks leaves such files.

`OrphanQuery.needs_space` and `OrphanReply.dead_ledgers` are new, with defaults that give the old behavior. The tests are in `tests/simulation/test_orphans.py` and `tests/storage/test_catalog_recovery.py`.
