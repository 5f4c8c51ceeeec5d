# An image is its declaration

## Problem

A stress test on a running cluster found seven faults with one cause: what an image consists of, and what it is owed, depended
on how its files had arrived.

| Fault | Cause |
| --- | --- |
| Three of six files were reported as a saved image. | Only the ledger stored the declaration, and it lost its disk. |
| Two exposures were mixed. | A client that had "every declared file" of its own, shorter declaration inherited the other camera's files. |
| Two hosts whose clocks differed by 1 ms never completed their image. | The readout time was part of the submission's ID. |
| A late file got no alerts. | Only files that were listed as missing, or sealed as late, were owed alerts. An empty summit knows neither. |
| A lost late file blocked the others. | Losses were announced only for a manifest that itself awaited a batch. |
| A late file was named `MegaCam`. | The name was the first header value that was unique among the submitted files. |
| `main` used a replaced reference. | `main` vouched for the summit's references, and the summit then vouched for `main`'s. |

## Where the declaration is stored

| Option | Verdict |
| --- | --- |
| In every ticket | Rejected. It is quadratic in the number of files. |
| The client sends it to each relay | Rejected. It adds a round trip before the first upload, and HTTP clients would skip it. |
| The ledger asks the relays about each new ID | Rejected. It puts a round trip on every image, and finds nothing when no client returns. |
| The repeated `UploadQuery` carries it, and a starting ledger reads all open ones | Chosen. |
| The camera's journal | Chosen too. Nothing else survives the loss of the whole summit before the first manifest. |

The journal records a declaration after the summit has accepted it, while the files upload. Recording it with the token would save a
sync, but a refused command with a stray file would then have become the image for good.

## Who may join

My first idea was the journal's camera ID. It fails the ordinary repair, in which an operator delivers a missing file from another
account. Observation times in the headers differ between the detectors of some cameras, and are absent from others. Whole digests
delay the first upload by the time to hash 6 GB. A fingerprint of the size and two samples of 8 kB needs two reads a file, and the
middle sample is pixel noise. It only decides who joins; digests still decide what is stored.

A subset that joins shares the submission's ID. With inheritance, as before, two clients that each deliver one missing file
create two submissions, and neither is complete until the seal timeout.

## A superset of a sealed image

A camera declared six files and uploaded two, and the isolated summit lost all its disks. Another host resubmitted one file, which
was sealed and saved as the image, because only the camera's journal knew better. The camera's six files were then refused, so five
detectors had neither archive nor alerts. A declaration that has every file of the sealed image now adds its further files, by the
path of `adds_files`. Allowing this only after `--resubmit` was rejected: a host with a new journal seals the same one-file image.
The price is that a stray file in a repeated command joins the image, as it would have in the first command.

These conflicts stay. An equal sidecar proves nothing, so a science file must have an equal fingerprint, which excludes images from
before release 0.5. A further file with a stored file's detector is a copy or another exposure, and would duplicate alerts. A
reference never grows. An image that is unsealed or contested has no settled files to compare, so the command must be repeated later.

## Equal sidecars

On two saturated cores, two summit ledgers sealed one submission that had no science file. Only a common science file joined two
manifests, so the second counted as another camera's until the batch. Repairing that exposed a whole kind of fault: a camera writes the
same `camera.json` for every exposure, and several rules took an equal one as evidence.

| Rule | Outcome |
| --- | --- |
| Manifests with the same files join if neither lacks a file (2b88c92) | Wrong. Two exposures that each got the sidecar late were joined through it, and the rival's next detector was published. |
| They join only if their provenance is equal too (74e79bf) | Kept. A resubmission of an image without science files remains a rival until the batch, which is the safe side. |
| A subset joins if all common fingerprints are equal (since 42356b2) | Wrong, without any fault. The watcher declares absent detectors without fingerprints, so another exposure's detector joined if it came with the sidecar. Its ten alerts were published. |
| Sidecars get no fingerprints | Not built. A differing sidecar would no longer refuse a rival, and a late sidecar could not come from another host. |
| One equal fingerprint must be a science file's, unless every submitted file has an equal one (fe9646e) | Kept. |

The last rule left one path, which needs two losses of the summit's disks: a manifest with only the sidecar joined the image, and a rival that
lacked the sidecar joined that manifest. Such a manifest now links only the first exposure. `tests/simulation/test_rival_sidecar.py` has each case.
Placeholders count as submitted files without a fingerprint, because a rival that declared only the sidecar and a `file_count` could fill them.

The rule has a price. If only a sidecar was sealed, no science file had a fingerprint, and the summit then loses its disks while isolated,
a whole submission from another journal is a rival. Joining it was rejected, because it would sort before the first camera's late files, and displace them.

The same tests found that the watcher offered a refused late file to its image at every scan. The first fix (ddf6ea7) processed each file of any refused
submission as a new image. After the loss of the journal, that split an exposure and would have published an edited file's alerts twice. Now only
a late file whose name has other bytes leaves the image, as a version without alerts. Any other refusal is logged and retried with backoff.

## Detector names

No function of one header can tell whether `DETECTOR` or `CCDNAME` names the detector, and a new fixed order would have renamed the
detectors of stored references. Entries now keep all candidate values by keyword. A candidate pairs with a reference file only
under the keyword that named that file, because `DETECTOR = 1` in every file would otherwise pair each with CCD 1.

## References after an outage

`base` distributes a reference alone only while it does not hear `main`. So `main` now gives up its claim to know all references
whenever it starts, pauses, or has no path to `base`, and regains it from a peer that knows them. Detecting the summit's rollback
instead would avoid some waits, but misses a snapshot from inside the outage.

Without any ledger of `base`, images that name no reference therefore wait if the summit restarts while `main` is stopped or cut
off. One exception keeps a bypass useful: if `base` fell silent while the summit still answered, `main` takes it to be down, and a
later restart of the summit changes nothing. That is wrong only if `base` returns, takes a reference and dies again, and the summit is
rolled back, all while `main` reaches neither.
