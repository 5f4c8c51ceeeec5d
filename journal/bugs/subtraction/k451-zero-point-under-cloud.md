# K451: The zero point of an alert depended on the other alerts

**Found by.** An independent tester.

**Symptom.** Under uneven cloud, the `calibratedFlux` of a single alert was 27% (45 sigma) low, and right once a second alert lay on the clear side. With one nominal `MAGZP`
in both headers and a transparency of 92%, it was 7% low. Neither had a flag.

**Cause.** The variation of the flux scale was measured over the alerts, not over the image. Within 0.1 magnitudes the science header's value was used, even a nominal one.

**Fix.** The header's value describes the image's typical flux scale, and each alert adds its own deviation from that. A nominal value gives way to the measured one
whenever the science image is the fainter, however small the difference.

**Limits.** The correction needs a zero point in the reference too. A science header that differs from the reference's, and is wrong by less than 0.1, is still believed.

**Test.** `tests/pipeline/test_cloud_calibration.py`.

**A small disagreement.** A science zero point within 0.1 magnitudes of the measured one is still used. What exceeds twice the error of the flux scale now adds to the calibrated errors, because either header may be the wrong one
(`test_open_finds.py::test_magnitude_error_covers_a_slightly_wrong_zero_point`).
