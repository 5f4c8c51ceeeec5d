# K177: an HTTP readout host that had lost the ID was still told saved

Found by an independent tester.

## Symptom

A host uploaded its share, another camera completed the ID, and the host's wait succeeded if it began over 2 s later or was
repeated at another ledger.

## Cause

A wait names only the ID, and the fix of K1 protected such a host only with a timer.

## Fix

The manifest that wins an ID records in `contention` whether another exposure has lost it, and whether that one has several hosts. A
replica that alone knew the loser seals an empty late manifest with the field. The record therefore reaches every replica, and
outlasts restarts and disk losses. A wait without `compares_digests=1` gets 503 if a loser has several hosts, or if a sealed rival is
partial or has a lost file.

A loser with `is_single_host` does not block such waits, because it never reaches its own. With three ledgers that was not certain: two
of them could each confirm a different last file. A ledger now vetoes the confirmation, and refuses the plan, while another submission
may be sealed first.

## Failed attempts

A timer of 2 s, and then a rule that each wait needs a declaration of its own, only narrowed the bug. The ledger cannot tell whose wait
follows a declaration, and it forgot both on a restart. They are deleted.

## Rejected options

The winner's wait and the loser's are the same bytes, so both must succeed or both must fail. Keeping the loser's confirmed files as a
partial rival image would let both succeed. But the loser's coordinator would then be told saved for files that its hosts never
uploaded, and a camera that answers its conflict with another ID would publish some alerts twice.

The connection does not identify a client, because pools share connections and `curl` opens one for each request.

## Test

`tests/simulation/test_contention.py`, `tests/node/test_upload_confirmations.py`, `tests/deployment/test_upgrade_ingest.py`, and the first
two tests of `tests/node/test_own_files.py`.

## Cost

A winner that does not set `compares_digests=1`, such as a camera of release 0.5.0, gets a retryable error for good if a camera with
several hosts has lost its ID. Its image is saved and published all the same. That includes a coordinator's retake after some uploads,
and two cameras at replicas that cannot hear each other. A node of release 0.5.0 drops the field from its copy of the manifest.

A summit that loses every disk before any manifest exists knows no loser. See `k8-resubmitted-subset.md`.
