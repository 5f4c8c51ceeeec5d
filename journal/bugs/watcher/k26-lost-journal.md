# K26: A watcher without its journal published changed files again (fixed, except for changed undated files of release 0.6)

Found by a review of the manual. If all files of an exposure had been renamed or edited, it got a second batch under
another ID.

**Cause.** Only the journal knew the pixels of submitted files.

**Fix.** The watcher appends up to nine lookup keys to its camera ID: digests of all pixels with their times or paths,
of single dated files that are not constant, and of the extremes of a pixel sample. Ledgers index them. Before a new
image, the watcher looks its keys up, and restores the journal entries of a match. A digest for each file in the
manifest was rejected: an older ledger would drop that field, and ledgers compare provenances for equality. Downloading
the stored files would need read access for the camera's certificate.

Four further triggers were fixed later:

- **Undated files that are tile-compressed.** A key from the path and a coarse pixel sample was rejected: under a reused path it would match
  other exposures of the field, and drop their alerts. The path now only selects candidates. The keys that an undated image does not use
  hold a signature, 32 pixels of its files' samples modulo a small range, which is compared within one quantization (K327).
- **Renamed files of an earlier release.** A summit ledger indexes five file digests of every image without keys, also of those that it has stored.
- **Files of an earlier release that gzip or bzip2 has compressed.** The watcher also looks up the digest of their content.
- **A summit that is emptied and cut off.** Files that predate the journal wait until the summit has read a processing site's manifests. They
  could be neither saved nor published before. Newer files do not wait.

A lookup also returns the rival images of each ID.

**Open.**

- Files of an earlier release that are edited or tile-compressed. Its manifests have only digests of whole files and of samples that include the header, and no
  header time. Such a file therefore equals a new exposure under a reused path in everything that the camera's certificate may read, and
  taking it for a version would drop that exposure's alerts. K29 has the proof and the attempt. A fix needs a site to decode every stored image again.
- Undated files that are tile-compressed and also moved, or that have no sample (K215). The first leaves no exact key to select candidates
  by, and a key from a coarse sample would match other exposures of the field. A watcher with its journal does not recognize them either.
  Selecting the candidates by their number of files was tried, and the test still failed. That key would also select every undated image of the camera, of which a lookup
  examines only 64.

**Cost.** One request and nine catalog rows for each watched image, and five rows for any other. A new watcher's backlog waits while a restarted summit
is cut off, and after an upgrade until the summit has indexed 8 manifests in each tick.

**Tests.**

- `tests/client/test_watch_delivery.py::test_watcher_without_its_journal_*`. Those that end in `of_release_0_5` and `undated_tiles_again` have the expected failures.
- `tests/client/test_watch_signatures.py`
- `tests/deployment/test_watcher_journal_loss.py`
- `tests/end_to_end/test_ingest_commands.py::test_watcher_without_its_journal_recognizes_renamed_and_edited_files`

## With exposure keys

The lookups and their tests are gone, because the ID follows from the file. Files of an earlier release remained, if its journal was lost before the import. The summit withheld
those whose modification time was within 120 s of an old image. A later edit, or an emptied and isolated summit, defeated that.

**Fix.** The burden of proof is reversed. The watcher states `predates_journal`, which the summit had inferred from a missing token. Such a file is withheld if any
earlier release's image is not older than its exposure, so an undated one always is on an upgraded cluster. The summit takes it, but seals it only once it has read a processing
site's manifests. A file that is copied in later is found by its header time. A version that arrived before
the manifest was sealed also took the slot of its withheld original, which `classify_entries` now prevents.

**Two failures.** The summit first refused such a file until then, so an emptied summit did not take back the backlog that it had held
(`test_watcher_uploads_every_unsaved_image_to_an_emptied_summit`). The watcher now drops the statement once a manifest has the file with alerts.
That was a race, which the test lost when the watcher began to split an image over several declarations. The summit now takes the pixels and checks again
at the seal. Withholding them at once would have turned a delay into an operator's task. It still refuses such an image while 512 objects are open, so that new exposures can be declared. That was K550, whose fix [removed this wait](k557-k558-restored-summit.md).

**Rejected.** The same rule for files newer than the journal: a camera with a wrong date, or none, would be withheld for good.

**Cost.** On an upgraded cluster, the undated backlog of a watcher without a journal needs one release.

**Left.** An undated old file with a key from a card, which is written again after the new journal's creation. Only the header of the stored file tells it from a new exposure,
and no reachable site need have that file. `--image-id-pattern` with the old IDs closes this, because the ID is taken.

**Tests.** `tests/watcher/test_changed_identity.py`.

## The argument covers less than we claimed

An independent tester corrected `OBSID` in a published file, with every site up and the watcher's journal lost. Its alerts came twice, although the summit's manifest has the equal
`data_digest` under the first key. Only the watcher's journal compared data digests.

**Fix.** Each ledger's catalog maps the digests of files that are not withheld to their first image. The summit looks each declared file up, and the processing site
[repeats that](k557-k558-restored-summit.md). Lossless `fpack` and `funpack` change the data digest, so a file also states a digest of its 64 sampled pixels. As in the journal,
that counts only if one of the files is tiled, since the data digest is exact for two plain ones.

**Cost.** Two catalog rows, 16 bytes of digest in the manifest and four to six lookups for each watched file. Equal pixels are now also withheld between two watchers of one instrument.

**A failure.** The first version compared all instruments. The tester's scenarios share one cluster, and give each instrument the same synthetic frames, so they withheld each other's files.
So would any replay of one data set as several cameras, and one camera could withhold another's alerts. The index is now by instrument. The price is K563: a file whose
instrument is corrected after a lost journal gets alerts under both instruments. That is a choice, and not a case that no rule can decide.

**What the argument covers now.** A new quantization together with a lost journal. `encode_twins` builds a new exposure and a version with equal bytes, and
`test_quantized_file_with_an_unknown_key_after_a_lost_journal` gives both histories to the cluster, so no rule is right for both. It does not show that the error must be a repeat.
The journal errs the other way, and withholds both. Ledgers could too, with each sample in the manifest and an R*Tree in the catalog. We did not build or measure that:
a lookup compares up to 1,024 samples for each file, which would run in the ledger's event loop.

**K561.** An undated file of release 0.6 that is copied back unchanged, after its journal was lost, repeats its alerts. The old manifest has its file digest, so a rule exists. It needs an index over
every file of the earlier releases, which each ledger would have to build from all its manifests before it publishes.

**K562.** A key that changed together with the lossless tile coding, such as Rice to gzip, repeated the alerts even with the journal, because samples were compared only between a tiled and a
plain file. They now count if either is tiled. The "recoded" cases of `test_file_whose_key_and_encoding_change_is_withheld` failed first.

## One rule: any other image with these bytes or pixels (K561, K563, K280)

The twins showed that no rule gives both histories alerts exactly once. But the promise also allows a named reason, so withholding both is correct, and the
argument covered nothing that the present release stores. Nine new cases of `tests/watcher/test_changed_identity.py` failed first.

**Rule.** A watched file is withheld as `repeated_pixels` if another image, of any instrument or release, has its data digest, its file digest, the digest of its content before gzip or
bzip2, or a pixel sample within one quantization. The manifest has the sample in place of its digest, and the catalog shares the journal's R*Tree code (`runtime/sample_index.py`).
The catalog's migration indexes the file digests of earlier releases in one sorted transaction, before the ledger starts.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to index the old manifests | At the first start | In the background: the summit, the proposer and the sealer would each need a wait for it. |
| Other instruments | Compared, unless the pixels span under four quantization steps | Always: one valid file with a step of 10^6 agrees with any sky, and would withhold other cameras' files. Never: K563. A replay of one data set as several cameras now needs a release. |
| The R*Tree's fifth dimension | The day of the readout. A dated file searches from a day before its exposure. | A fifth pixel: 56 ms for each mosaic image after two nights, which grows with the catalog. Only the newest samples: a limit that users must know. |

**Cost.** CPU time of `SqliteCatalog` for one image of 189 quantized files, on one core of a busy machine, with 378,000 files of one noise level and a sky that varies by 20%. Each ran once.

| Operation | Over 2 nights | Over 40 nights |
| --- | --- | --- |
| Insertion, at each ledger | 19 ms | 16 ms |
| Lookup of a fresh dated image, at the summit and at the proposer | 88 ms | 12 ms |
| Lookup of an undated image | 122 ms | 229 ms |

A watched file takes 730 bytes of catalog, of which 261 are the sample in its manifest. The migration of 378,000 files took 2.5 s. A gzip or bzip2 file is decompressed once more.
Images from other clients pay nothing. The undated lookup grows with the number of nights, and larger catalogs were not measured.

**Left.** All need a lost journal.

- A file of release 0.6 without a usable date that is edited or tile-compressed, and written again after the new journal's creation. Its manifest has only a digest of the whole file, so
  every catalog is as for a new exposure, and withholding both would withhold every undated file of an upgraded cluster for good. Only the stored file differs, and no reachable site need have it.
  Decoding the whole archive of 0.6 would narrow the case to files that are unreachable. We did not build that. `test_quantized_undated_file_of_release_0_6_after_a_lost_journal` is the expected failure.
- A changed key together with a quantization so coarse that over 4,096 samples overlap it. Withholding on that count would withhold every file of a camera that quantizes so coarsely.

**Coarse files of another instrument.** Only the stored sample's step must now resolve the pixels. A new coarse file is withheld itself, and still withholds no other camera's files.
`test_quantized_file_of_another_instrument_is_withheld_after_a_lost_journal` was the expected failure, and passes.
