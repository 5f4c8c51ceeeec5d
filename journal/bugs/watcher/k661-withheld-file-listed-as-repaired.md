# K661: An image with a withheld or missing detector was listed as repaired (fixed)

A file that was withheld as `predates_keys` was once seen listed as repaired, without a script. Reading `model/repairs.py` gave three triggers.

| History of a keyed image with the detectors `a` and `b` | Listed | True |
| --- | --- | --- |
| `a` is withheld, and `b` arrives late. | `repaired` | `a` has no alerts. |
| `a` is withheld and then released, and `b` never arrives. | `repaired`, and searches no longer warn | `b` has no alerts. |
| `b` never arrives, and a version of `a` or a released file of another exposure gets alerts. | The same | The same |

**Cause.** A keyed image names a missing file only by a placeholder, which any file of a supplementary image filled. Its outcome did not name withheld files.

**Rule.** A file repairs only its own detector of its own exposure, and nothing counts as repaired while a withheld detector of the batch has no alerts. The outcome of a keyed image with
losses, and of its supplementary images, has each file's detector. A version under another name now also repairs the failure of its original.

**Rejected.** Listing each withheld file as a missing detector of the batch: every dismissed repeat would count as a failed image for good.

**Cost.** An image whose files all reuse a key, and that was also partial, is never listed as repaired.

**Tests.** Those with "repair" in their name in `tests/watcher/test_changed_identity.py`.
