# K779, K680: Private references and rivals showed through public images (fixed)

**Found by.** Independent testers. A public reference's status had a private ID in `replaced_ids`, a public image's status had a private rival's ID and file names, and a reason in a batch named a private
reference file (K779). A public image that got the newest reference of its field published the difference from a private one (K680).

**Cause.** The status filtered only an image's `reference_id`. The batch's filter matched only the words "reference NAME". The selection of references ignored programs.

**Fix.** `restrict_status` applies `is_visible` to each related object, and drops `preceding_images`, which counted hidden images. A batch's reasons lose a private reference's file name wherever it stands,
unless a science file has the same name. The 503 of a cutout no longer names the reference (K922). The selection skips a reference of another program with private alerts, so naming it is the consent.

**Cost.** An image whose field has only such a reference gets an empty batch that says it has none. Stored batches are immutable, and keep the names in their reasons.

**Tests.** The tests for K779 and K680 in `tests/programs/test_file_terms.py` and `tests/publication/test_assembly.py`.
