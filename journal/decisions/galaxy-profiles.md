# Fields whose sources are galaxies

**Problem.** The point-source profile comes from the narrowest constant sources. If they are galaxies of twice a star's
width, a point source's flux is 1.59 times too high, and its error does not show that.

| Option | Outcome |
| --- | --- |
| Read the seeing from a card such as `FWHM` | Not built. Its unit differs by instrument, and it is often absent. |
| Require several sources of one width | Catches real galaxies, which differ from each other. Misses equal ones, and warns in every sparse field. |
| Fit each alert with a free width and report that flux | Not built. It doubles the error of faint alerts, drops the correction for the wings, and gives two kinds of flux in one column. |
| Compare the 8 most significant alerts with the profile, and require that three sources or one bright alert confirm it | Chosen. It gives a warning, and since K103 corrects the alerts that are bright enough. |

A cosmic ray is also narrower than the profile. `reliability` depends on the profile that is in doubt, so the test is that all
eight neighbors of the unfiltered peak hold a tenth of it.

The first version tested each alert alone, at five times its relative flux error. The ratio's own error turned out to be 2.2
times that error, and 11 of 567 stand-in files had a false warning. The test now takes the weighted mean at 2.7 standard
deviations, or one alert at 4.5, and none of those files has one. The check costs 0.3 ms a file.

A source of width 1.5 pixels was added to Gaussian sources. Each cell has its flux over the truth, and W marks a warning.

| Sources, and their width | Signal-to-noise about 15 | About 35 | About 110 |
| --- | --- | --- | --- |
| 10, 1.5 | 1.04 | 0.98 | 1.00 |
| 2, 1.5 | 1.03 W | 0.97 | 1.00 |
| 2, 1.9 | 1.27 W | 1.19 W | 1.23 W |
| 10, 1.8 | 1.24 | 1.15 W | 1.18 W |
| 10, 2.0 | 1.34 | 1.24 W | 1.28 W |
| 10, 3.0 | 1.67 W | 1.49 W | 1.57 W |

The two misses are faint alerts among many identical sources that are at most a third wider than a star. Neither the field nor
the alert differs significantly from a field of stars.

A Moffat source at signal-to-noise 30 was added to 11 real DECam cutouts, at the header's `FWHM`, and to one of JWST. The five
with ratios of 1.16 to 1.78 have the warning. The seven with ratios of 0.78 to 0.96 have none; why two of them are
near 0.8 was not investigated, and their `FWHM` card may exceed the true width.

## A more precise width

The fit of a free width to the filtered image also fitted a background, and had an error of 2.2 over the signal-to-noise ratio. The
statistical bound is 1 over that ratio, and the curvature of the filtered peak's logarithm reaches it from five pixels. Averaging
its inverse, as a first version did, gave a long tail and 75% instead of 90% in the second row below.

Each row has 300 noise realizations of one source of width 1.5 among ten equal sources.

| Their width | Signal-to-noise | Flux over the truth | Warned before | Warned now |
| --- | --- | --- | --- | --- |
| 1.5 | 8, 15, 37 | 1.03, 1.01, 1.00 | 0% | 0.7%, 0.3%, 0.3% |
| 2.0 | 14 | 1.29 | 0.3% | 90% |
| 2.0 | 9 | 1.30 | 0% | 37% |
| 2.0 | 36 | 1.28 | 86% | 100% |
| 1.8 | 15 | 1.19 | 0% | 51% |
| 3.0 | 7 | 1.66 | 0% | 67% |

A bias without a warning is now at most about three times the alert's own error. The pixels hold no more information.

The profile was also the median of all sources within 1.6 times the second moments of the narrowest, so galaxies a fifth wider
outvoted three true stars. The limit is now 1.2 plus three measurement errors.

The [variance model](variance-model.md) has since replaced this check.
