# K97: WCS cards were misread, and two WCS were compared at one point

**Found by.** An independent tester.

**Symptom.** A repeated `EQUINOX` gave an error of 22 arcminutes, and `PC01_01` one of 40 arcseconds. A wrong rotation went
unreported and entered cutouts.

**Cause.** Only numeric cards were checked for repetition, and the pattern lacked leading zeros. The comparison used the first
alert, and a shortcut skipped it if the linear cards were equal, whatever the frame or distortion.

**Fix.** Text cards get the same check, and padded indexes are normalized. The two WCS are compared at every alert, and the
shortcut is deleted. A cutout also compares rotation, parity and scale.

**Cost.** Each detector with alerts reads its science WCS as well.

**Test.** `tests/pipeline/test_world_coordinates.py`: `test_text_card_that_is_repeated_with_another_value_is_refused`,
`test_indexes_with_leading_zeros_agree_with_astropy`; `test_calibration.py::test_wcs_are_compared_at_every_detection`;
`test_cutouts.py::test_cutout_at_the_reference_point_does_not_keep_a_wrong_rotation`.
