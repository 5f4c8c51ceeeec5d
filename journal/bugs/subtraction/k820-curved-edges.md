# K820: a footprint's edges were great circles

**Found by.** An independent tester. A light curve stated a limit 6 pixels outside a wide detector, and omitted a position 6 pixels inside a distorted one.

**Cause.** A footprint had four corners.

**Fix.** If the corners misplace a pixel by over one pixel, the stored footprint has a lattice of 5 by 5 sky positions (about 480 bytes). A light curve inverts its interpolation by Newton's method.
The gap of a failed detector follows the lattice's outline, and unsearched boxes grow by the curvature. If the reference is resampled, the lattice goes through the registration, because its corners do not show a difference in distortion.

**Rejected.** An inscribed `searched_box` needs no new field, but gives up the searched strip of an edge that bends outward.

**Format.** `Footprint` has two trailing fields. A batch without them keeps the bytes of 0.7.0, which a restoration by processing needs. msgspec 0.23 does not omit the defaults of an array, so `Batch.omit_absent_maps` does.

**Open.** The footprints on the wire keep their schema, so `images --region` still integrates between great circles.

**Tests.** `tests/search/test_detector_maps.py`. `test_position_beyond_the_edge_is_not_covered` is the expected failure.
