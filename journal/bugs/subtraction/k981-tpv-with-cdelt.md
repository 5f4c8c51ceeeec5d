# K981: a TPV header with `CDELT` gave positions that were degrees off

**Found by.** An independent tester, with `CROTA2`. `PCi_j` had the same fault: 7 degrees with a quadratic term, and 90 with a cubic one under the name `TAN`.

**Cause.** wcslib applies the polynomial before `CDELTi`, and so to pixels instead of degrees. With `CDi_j` the two orders are equal.

**Fix.** The linear cards of a TPV header are converted to `CDi_j` before wcslib reads it. SIP was right.

**Test.** `test_world_coordinates.py::test_polynomial_applies_after_cdelt`. Two tests had compared such headers with astropy, which shares the fault. They now give astropy the equivalent `CDi_j`.
