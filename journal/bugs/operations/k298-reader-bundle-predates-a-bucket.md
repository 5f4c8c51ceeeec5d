# K298: A reader could not fetch from a bucket that was newer than the reader's bundle

**Found by.** An independent tester.

**Symptom.** `polaris fetch` exited with 75 for an image that was only in buckets. The same tester saw a relay answer one download with status 500.

**Cause.** The client let a relay read its bucket only if the client's own configuration had that bucket. The 500 came from a release between the
relay's lookup of the file and its opening.

**Fix.** The client's second round asks every relay, those with a known bucket first. A relay treats a file that has just gone as absent.
The manual gives readers a new bundle when nodes are added or moved.

**Test.** The last two in `tests/client/test_download.py`.

**Cost.** A download of a file that no site has asks each relay up to twice as often.
