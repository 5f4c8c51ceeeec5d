# K670: The error of a bright source did not cover the bias of its flux

Found in the control frames of K480, which have no gain step. `psfFlux` is biased, and `magnitude` follows it. Each row has about 160 unflagged new sources in 40 frames, with a Moffat exponent of 3.5 and a FWHM of 3.2 pixels.

| Electrons | Bias, % | Stated error, % | Pulls of `psfFlux`, rms | Pulls of `magnitude`, rms |
| --- | --- | --- | --- | --- |
| 10,000 | +1.4 | 2.5 | 1.00 | 1.04 |
| 100,000 | +1.3 | 0.85 | 1.65 | 1.71 |
| 1,000,000 | +1.3 | 0.63 | 2.08 | 2.14 |

The bias depends on the profile. In percent, for 1,000,000 electrons in 8 frames:

| Exponent | FWHM 2.4 | 3.2 | 4.5 | Stated error |
| --- | --- | --- | --- | --- |
| 2.5 | -1.0 | -0.7 | -1.6 | 0.8 |
| 3.5 | +1.1 | +1.3 | +0.4 | 0.6 |
| 4.765 | +0.7 | +0.5 | +1.1 | 0.5 |
| 50 | -0.1 | +0.1 | +0.1 | 0.3 |

**Cause.** Noiseless stars showed two errors of the wing factor. The light beyond the rings is not 12% of that within them: it is 0.1% of the flux at an exponent of 4.8, 0.6% at 3.5, 3.2% at 2.5 and 8.5% at 2.
And the rings were rounded to pixels but kept their nominal areas, which moved the factor by up to 1.4% with the FWHM.

**Fix.** The outer light is `3.6 * (wing_factor - 1.06)**2`, fitted to those stars, and each ring has the area of its real radius. The error was not doubled. Its part for the outer light is halved instead,
because without the bias the pulls of bright sources were below 0.8.

Bias in percent, for 1,000,000 electrons in 8 new frames:

| Exponent | FWHM 2.4 | 3.2 | 4.5 |
| --- | --- | --- | --- |
| 2.5 | -0.2 | +0.5 | +0.4 |
| 3 | +0.2 | +0.3 | +0.1 |
| 3.5 | 0.0 | +0.1 | 0.0 |
| 4.765 | 0.0 | -0.1 | -0.1 |
| 50 | 0.0 | 0.0 | 0.0 |

With the new outer light alone, biases of up to 1.0% remained. The calibration is for Moffat profiles, and no real star has checked it.

**The benchmark.** `subtraction_rates.py` judged a standard deviation, which omits a bias. It now judges the rms, and `docs/benchmarks.md` gives the purity of all alerts too. On 300 fields of each kind (seeds from 980,000),
the mean pull above 200 sigma went from between 0.05 and 0.26 to between -0.19 and 0.03. Below 15 sigma it stays at up to 0.5, probably because the threshold selects upward errors.

**Test.** `tests/pipeline/test_open_finds.py::test_errors_of_a_bright_source_cover_its_residuals`.
