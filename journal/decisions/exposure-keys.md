# The watcher takes each file's exposure from the file

This replaces the rules of [watcher-identity.md](watcher-identity.md).

## Problem

The watcher decided from paths, times and 32 sampled pixels whether a file was a new exposure, a version or a late
detector, and whose a sidecar was. It had grown to 4,336 lines, with 68 fixed and 24 open bugs. The entries in
`bugs/watcher/` show why more fixes could not converge: the failed attempts of K217, K273 and K308 each pass one test and
fail another, because the same directory listing can be one exposure with skewed clocks or two with a dropped detector.

## Decision

The camera states a key in each file, and the ID is a function of it (docs/watching.md). That moves "once" from the
watcher's journal to the image's register and supplement chain, which survive a lost journal. The watcher then has no reason
to wait for an image, and so needs no spool, no planner, and no record of unsaved files: after a restart it declares
whatever is unsaved again.

## Options that were weighed

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where to compare a version with its original | A worker of a processing site, every pixel, after all subtractions | A sketch in the journal is lost with it. A sketch in the manifest decodes a tile of each file before its upload, and is the old pixel sample again. A download to the camera needs a credential that can read every image. |
| Where a verdict or a release is kept | A manifest without files (`Rulings`), which replicates like any other | A ledger's own state would let `base` and `main` disagree on what is released. |
| Tolerance of the comparison | Four quantization errors, in any single pixel | A share of differing pixels would miss two noise-free frames that differ in one source. |
| A preallocated file | A hole waits 120 s. Written zeros at the end of a lone image wait 15 s. | Waiting 120 s for any run of zeros would make every file with an empty mask plane late. |
| A sidecar that precedes its image | It waits, with a temporary copy | An immediate attachment loses nothing either, but gives each of Rubin's early sidecars a second object. |
| Thousands of touched files (K384) | A digest of 16 KB orders the work, and decides nothing | Ordering by modification time handles `chmod`, but not `touch`. |
| A version of a file that a release without keys saved | Withheld by name | Archiving it silently would drop every exposure of a camera whose clock has stopped. |
| Uploads that are in progress | Not journaled | They matter only if a file is lost at the summit and deleted at the camera while the watcher restarts. Health then has `files_lost`, and `polaris abandon` ends it. |

The options were compared by argument. Only the chosen ones were built.

## What the tests found

`tests/watcher/generated_camera.py` drives the production watcher, ledgers and comparison on the simulator's clock. Its first 117 nights had 7 failures:

- Six: all detectors had the same `DETECTOR` value, and a preview paired with no reference file. The proposer paired the
  first manifest again as a whole, and renamed that file. Reading that code showed worse: after a summit had sealed without the reference, a preview and
  its detector could both pair with one reference file. A keyed manifest is now paired file by file, with each reference file once.
- One: two versions with one name were ready in one scan, and the watcher stored the second under its path. That name
  paired with nothing, so an exposure under a reused key was neither compared nor withheld. Only another detector is renamed now.

With the loss of the summit's disks as a further draw, 3 of 70 nights failed in the simulator's checker. The summit had sealed without the
reference, and the proposer named a shared-card file after its reference file, as it does for images without a key. The checker now allows another
name for exactly the files that the proposer has paired or unpaired. Keeping the summit's name would have labelled alerts with the shared value.

Other mistakes of the first version:

- The list of withheld files omitted any file whose pixels an unwithheld file had. A gzip copy of a `key_reused` file
  therefore hid it. A unit test found that.
- A worker imported the task's pipeline before every job that was no cutout, so no comparison ever ran on real processes.
  The simulator calls the worker's function directly, and could not show it.
- The watcher asked once to abandon a lost file. The summit answers with success and does nothing until it has searched every site, so the
  file's siblings never got their notices.
- An independent tester found that a dated file of another shape counted as a binned preview, and so dropped a windowed exposure's alerts
  without a name. Another shape is now `key_reused`. The comparison also paired extensions by order, which took an inserted one for other pixels.
- A science file could join a calibration frame with the same key, where nothing lists or releases it. The frame type is now part of a keyed image's identity.

## What remains undetectable

- A changed key together with an encoding that leaves no sample to compare ([K280](../bugs/watcher/k280-static-structure-hides-noise.md)).
- Two exposures with equal keys and equal or absent times, of which the first lacks a detector. The second's file is
  then exactly what a late detector looks like. The generated camera's stopped clock is exempt from the check for mixing for that reason.
- An undated file of a release without keys that is edited or tile-compressed after that release's journal was lost ([K26](../bugs/watcher/k26-lost-journal.md)).

## Size

The target was about 1,500 lines. `client/watch/` has 2,085, of which 1,597 are neither blank nor imports. The import of older journals (`unkeyed_journal.py`, 163) and the order of
a backlog (`backlog.py`, 99, for K555) are the largest parts outside the contract, and each prevents repeated alerts.
