# K550, K557, K558: A restored and isolated summit classified files without the history

Found by an independent tester. In each, the summit is emptied or restored from a snapshot, and has not reached a processing site since.

| ID | Trigger | Effect |
| --- | --- | --- |
| K557 | Release 0.6 published an exposure, the watcher's journal is lost, and the file is copied back with a new modification time. | Its alerts came again under the new ID. |
| K550 | Files that predate their journal waited unsealed for the history, and 512 such images were open. | Further files stayed at the camera. |
| K558 | A file of another exposure reuses a key, and then a late detector of the first exposure arrives. | It stayed withheld as `key_reused`. |

**Cause.** The summit's classification was final, although only a processing site has the evidence.

**Rule.** The summit's classification is a prediction, like its choice of the reference, and the processing site repeats it before each batch.
The proposer withholds entries in the manifest that it commits. For late files, and for a second replica's duplicate manifest, the sealer of supplementary
images records `Rulings`. Both call the function that the summit calls (`ledger/ingest/published_files.py`). A proposer that is fetching older manifests waits for them, if a file shows that
it is older than its appearance. A `key_reused` mark that the committed first file does not explain is cleared by a ruling.

That deleted the summit's wait for the history, its second check at the seal, its limit of 512 such images, and the watcher's `is_known_new`.
The last would now be wrong: a seal no longer proves that a file is new.

| Option | Result |
| --- | --- |
| The summit also waits if the header time is old | True of every exposure of a camera with a slow clock. They would stay unsealed in an outage, and fill the open objects. |
| The summit withholds such files provisionally, and the processing site releases them | Those cameras' alerts would move to supplementary images. It cannot cover K26, where every file is a suspect. |
| The proposer withholds the entries of a supplementary image | The next plan has the same file again, without end. Hence the rulings. |
| Clear K558's mark with `released` | The file keeps the slot of another exposure, so a compressed version would be published again. |

**Tests.** In `tests/watcher/test_changed_identity.py`, those with "emptied" or "isolated" in their name or parameters. The proposer's wait has its own test there.
