# K419: A keyed rival image was treated as one without a key (fixed)

**Found by.** An independent tester. Two instruments had an `E1`, and the second reached an emptied summit. Its notices named `E1`, whose files were
the other instrument's. The release of a file that reused the rival's key succeeded and published nothing. The simulator then showed that a withheld
file of another detector was published without a release.

**Cause.** A wait did not name the rival image. A rival's supplements were planned by the rules of images without a key, and its rulings were looked
up under its own ID, although its files are stored under the original one.

**Fix.** A keyed rival's files reach a milestone only once its image is committed, and the wait names that image. Its supplements use the slots and
comparisons of any keyed image, and its rulings are stored with its files. A release under either ID publishes them.

**Second fix.** If the image that kept the ID had no key or was no science image, nothing requested the comparisons of its rival's versions. All kinds of image now share
the end of `_publish_owed_files`.

**A wrong guess.** A notice seemed able to name the original ID while the summit was still fetching the winner's manifest. A test that drops those manifests for 20 s passed
without a change, because `Milestones.is_unconfirmed` holds "saved" back. The original ID is named only if no reachable site knows the winner, as after the loss of both
the summit and `base`. The state is then that of a new ID. The notice is still true of the bytes, and `status` of that ID names the rival.

**Tests.** The three tests of `tests/simulation/test_keyed_images.py` that call `create_rival`.
