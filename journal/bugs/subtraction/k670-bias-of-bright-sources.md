# K670: The error of a bright source does not cover the bias of its flux (open)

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

**Likely cause.** It vanishes without wings, which points to the wing factor of `photometry.py`. Its rings are rounded to pixels, and the light beyond them is one share for every exponent.
The scatter of `subtraction_rates.py` is a standard deviation, so it omits a common bias.

**Not tried.** Doubling the error of that share should cover the bias. It also lowers the `snr` of every bright alert, and scatters that are already as low as 0.86, so it needs a new run of the rates.

**Test.** `tests/pipeline/test_open_finds.py::test_errors_of_a_bright_source_cover_its_residuals` is the expected failure.
