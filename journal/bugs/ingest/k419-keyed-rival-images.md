# K419: A keyed rival image was treated as one without a key (fixed in part)

**Found by.** An independent tester. Two instruments had an `E1`, and the second reached an emptied summit. Its notices named `E1`, whose files were
the other instrument's. The release of a file that reused the rival's key succeeded and published nothing. The simulator then showed that a withheld
file of another detector was published without a release.

**Cause.** A wait did not name the rival image. A rival's supplements were planned by the rules of images without a key, and its rulings were looked
up under its own ID, although its files are stored under the original one.

**Fix.** A keyed rival's files reach a milestone only once its image is committed, and the wait names that image. Its supplements use the slots and
comparisons of any keyed image, and its rulings are stored with its files. A release under either ID publishes them.

**Left.** A notice names the original ID if two sites hold the file before the summit has learned that another exposure has that ID. `status` of that ID
names the rival. If the image that keeps the ID has no key or is no science image, a rival's versions are compared only by `polaris reprocess`.

**Tests.** The three tests of `tests/simulation/test_keyed_images.py` that call `create_rival`.
