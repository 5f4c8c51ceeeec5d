# K410: Another detector took a keyed image's only reference file (fixed)

**Found by.** An independent tester. The reference had one file, of `D000`, and a file of `D003` arrived first. `D003` took the reference, and
`D000` was stored as its version. Its alerts were lost, or carried the other detector's name.

**Cause.** The files of a keyed image are paired one at a time, and the count defaults to the reference's. Every file therefore looked like the
only one of its image, and "a lone file pairs with a lone file" overrode its detector card. A shared first card, such as `DETECTOR = MegaCam`, had
the same effect, because a file without siblings has only distinguishing cards.

**Fix.** `pairing.select_keyed_reference`: a keyed file pairs with a one-file reference only if each detector card agrees that it shares with
that file, and with the earlier files that pair with it. The summit, the proposer and the supplement chain all call it. A range of CCDs
is no evidence, because a mosaic may lack its first extension. `polaris ingest` knows every file of its image, and is unchanged.

**Rejected.** An exception for `--file-count 1`: no manifest records that option, so the proposer and the summit would pair differently.

**Second fix.** A reference of release 0.6.0 has a value without its keyword, which contradicted nothing. That value must now be among the file's cards.

**Contract.** A one-file reference without any card states that the camera has one detector, and the first file equals that of such a camera. A mosaic states
`--file-count`, and then no file takes it.

**Test.** `tests/ledger/test_keyed_pairing.py`.
