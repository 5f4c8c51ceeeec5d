# K326: Scattered undefined pixels biased fluxes

**Found by.** A review, while reproducing K322.

**Symptom.** With 1% of NaN pixels, every `psfFlux` was 8 to 10% too high in 2 of 4 pairs, without a warning. Other pairs had false alerts.

**Cause.** One NaN on the edge of a star's stamp made its fit fail, and one in its aperture cancelled its correction. With hardly any stars left, the frame passed for defocused, and the binned
images gave a profile that was too wide.

**Fix.** Both measurements replace a NaN whose four neighbors are defined by their mean. In 200 random pairs with masks, false alerts fell from 602 to 61. Of the 90 results that changed, 15 differ by over 5% in flux
from those of the same frame without undefined pixels, against 46 before.

**Failed attempt.** Ignoring a few undefined pixels of any shape also admitted stars at the edge of a rotated reference. That gave one to four more alerts in two tests on real files.

**Cost.** None in time. In those 200 pairs, 732 of 800 transients were found, against 735; the lost ones were the faintest.

**Test.** `tests/pipeline/test_difficult_frames.py::test_scattered_undefined_pixels_do_not_bias_fluxes`.

**Regression.** Among galaxies, this fix made some fluxes too high. K374 corrects that.
