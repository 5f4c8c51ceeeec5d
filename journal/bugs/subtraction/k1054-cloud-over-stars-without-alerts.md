# K1054: A cloud whose stars had no alerts was not mapped

**Found by.** An independent tester.

**Symptom.** Under a disk of transparency 0.2 over 11 of 80 stars, the stated limit was that of a clear sky in two of three noise seeds.

**Cause.** The stars were scanned for a cloud only if two had alerts for fading. The faded stars had widened the tolerance of the flux scale, which hid their own changes.

**Fix.** Four hidden fadings also start the scan.

**Test.** `tests/pipeline/test_hidden_cloud.py`, which failed first.
