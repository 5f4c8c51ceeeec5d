# One variance model for the subtraction

## Problem

The threshold and `psfFluxErr` held only the sky's noise. A separate tolerance hid the residuals of stars, and five corrections (a seeing
fit, a profile check, a width factor, an aperture correction and the recovery of compact changes) adjusted fluxes without adding to their errors.
Eleven open bugs came from that. `benchmarks/subtraction_rates.py` was written first. With 4434a9d, the pulls, (measured - true) / error, had a
standard deviation of 16 to 184 for the brightest changes, and purity was 30% on a sky of few counts and 51% in nebulae (100 fields of each kind).

## Design

- **Refinement** (`refinement.py`). The error of the Gaussian match is linear in the template and its derivatives. One weighted fit over the
  constant stars gives eight coefficients and their covariance, and one 3 x 3 stencil removes them.
- **Variance** (`variance.py`). Sky, photons, and four kinds of mismatch are known functions of the template, each with one coefficient, fitted by
  maximum likelihood. The photon coefficient is the gain. It needs no sky level, which is what broke K103's attempt.
- **Flux** (`photometry.py`). The width of a source is the weighted mean of the stars' width and its own. A free width costs only a factor of 1.4 in
  the error, so too large a prior error is nearly free. That one rule replaces the seeing fit, the profile check and the width factor. Bright changes count
  as stars, because they are neither blends nor galaxies.
- **Limit** (`sensitivity.py`). The 5-sigma flux of the median pixel cannot promise 95% completeness in a nebula, where half of the area is up to ten times
  as noisy. The limit is therefore raised to half of the flux that 97.5% of 144 probes would detect. The benchmark prints how far it is from that of blank sky.
- **Evidence** (`registration/evidence.py`). The subtraction must remove the template's slopes in most blocks that have any.

Not built: a free-form kernel (too slow, see `builtin-subtraction.md`), a gain from high-pass filtered pixels (stars of sigma 1.2 leak 1% of their peak
into a fourth difference), and a fourth-order term for wings (it amplifies the noise of a sharp reference).

## Steps

Development used seeds below 1,000, with 100 to 500 fields of each kind, so single figures vary by about 0.1.

| Change | Effect |
| --- | --- |
| First version of the model | Pulls of 0.7 to 1.7, except few counts (1.6 to 2.4, purity 52%) |
| Discrete steps at any gain, with their rms as the noise | Few counts: pulls 0.86 to 1.05, purity 99.9% |
| The mismatch starts high and is fitted before the photons | The gain under varying seeing went from 20 to 4 times its true value. Pulls rose from 1.4 to 2.0, because the wrong gain had hidden the next error. |
| A free width undoes only part of a mismatch; the seeing term may tilt | Varying seeing: pulls 2.0 to 1.5, changes found 77 to 87%, limit 0.8 magnitudes deeper |
| A term for the second order of the refinement | Pulls 1.5 to 1.3 |
| A gradual rule for widths that depart from the stars', and an error for their wings | Pulls 1.3 to 1.1 |
| Extended light calibrates a field with few stars, in two rounds | Nebulae: changes found 58 to 65%, flagged 40 to 31%, brightest pulls 0.80 to 0.95 |
| Samples beyond 5.2 sigma are ignored instead of clipped | Misses in 480 `tiny` exposures: 355 to 214 (4434a9d: 255) |
| A star with a change anywhere in its samples is left out | 214 to 193 |
| The correlation area of the samples was halved | A lone star's change of 12% is found in 77 of 100 frames, against 10 |

## What failed

- Evidence counted by pixels refused 8% of the fields of faint stars, because one bright star that vanished outweighed them. Blocks fixed that.
- Probes that took part in the fit of the mismatch let a real change calibrate its own threshold, and lost the DECam source.
- Leaving out every star with an unusually large residual left out DECam's brightest star, whose residual is a real mismatch, and gave it a false alert.
  A change has one sign, and a mismatch has both.
- Deleting the choice between two bright stars (K302) missed 3 of 8 changes of 20%, so it is back, in 10 lines instead of 66.
- The test for a resolved source by its eight neighbors rejected every transient in a nebula. `reliability` replaces it.
- One narrow artifact set the profile for 45 faint alerts, which were 21% too faint. A change much narrower than the others no longer counts.

## Results

`docs/benchmarks.md` has the rates for seeds 100,000 to 100,999, which were run once, after the last change. The frames of the bugs gave these counts:

| ID | Frames | 4434a9d | Now |
| --- | --- | --- | --- |
| K103 | 1,200 rotated: frames with a false alert | 29 | 24, of which 3 unflagged |
| K204 | 16 with 8 columns of five times the noise: false alerts | 66 | 4 |
| K204 | The same with 4 columns | 179 | 95 |
| K286 | 40 with stars of sigma 0.3: refused, with false alerts | 29, 3 | 29, 0 |
| K287 | 300 of faint stars: rms error and pull of `magnitude` | 0.059, 14.6 | 0.031, 0.91 |
| K289 | 32 with wide rings, shifted or of another field: refused | 31 | 32 |
| K302 | 100 with a change of 8.3%: found, named | 13, 0 | 10, 56 |
| K302 | 12% | 44, 0 | 77, 20 |
| K302 | 20% | 93, 0 | 100, 0 |
| K321 | 200 transients among knots: found | 162 | 193 |
| K359 | 200 on a galaxy: found | 188 | 195 |

Of all injected changes, the share that is found is within 1.1 points of 4434a9d's in five kinds of field. It rose from 39 to 66% in nebulae and from 78 to 86% under varying
seeing, and fell from 79 to 73% at few counts, where 4434a9d's purity was 23%. Flagged alerts have too large an error where the flux scale is in doubt (pulls of 0.56 in rotated fields).

The count for K103 precedes the last few small changes.

## Rates with intervals and peers

These figures were recorded at 35a453c4.

`subtraction_rates.py` runs the built-in subtraction on 1,000 synthetic fields of each kind, with changes of known flux. Brackets hold 95% intervals.
Release 0.6.0 and the aperture photometry of `examples/sep-pipeline`, at its defaults, ran on the same frames.
sep raises a deblending overflow on the fields of low counts.

The standard deviation of (measured - true) / error should be 0.8 to 1.25. It covers flagged alerts too, by their signal-to-noise ratio on blank sky:

| Field | Below 15 | 15 to 50 | 50 to 200 | Above 200 | 0.6.0, worst | sep, worst |
| --- | --- | --- | --- | --- | --- | --- |
| sparse | 0.91 (0.86-0.95) | 0.93 (0.87-1.01) | 0.87 (0.83-0.90) | 0.90 (0.86-0.93) | 24 | 36 |
| crowded | 0.95 (0.89-1.01) | 0.90 (0.87-0.94) | 0.92 (0.88-0.95) | 0.88 (0.84-0.91) | 39 | 20 |
| faint-stars | 0.97 (0.93-1.02) | 0.95 (0.91-0.99) | 0.96 (0.91-1.03) | 0.91 (0.87-0.96) | 41 | 13 |
| galaxies | 0.93 (0.89-0.98) | 0.92 (0.88-0.95) | 0.94 (0.90-0.97) | 0.95 (0.91-0.99) | 20 | 28 |
| nebula | 1.05 (0.93-1.16) | 0.97 (0.91-1.04) | 0.97 (0.92-1.02) | 0.93 (0.86-1.01) | 22 | 25 |
| varying-seeing | 1.09 (1.03-1.14) | 1.13 (1.07-1.19) | 1.01 (0.96-1.05) | 1.02 (0.92-1.15) | 62 | 39 |
| low-counts | 1.01 (0.93-1.10) | 1.10 (1.04-1.16) | 0.98 (0.94-1.01) | 0.91 (0.88-0.95) | 418 | fails |
| rotated | 0.92 (0.88-0.97) | 0.92 (0.88-0.96) | 0.86 (0.82-0.90) | 0.88 (0.84-0.91) | 26 | 31 |

The purity of unflagged alerts should be 99%, and the completeness 0.75 magnitudes above the stated limit 95%. Rates are in percent.
*Loss* is the median number of magnitudes by which that limit is brighter than the one of blank sky. The last two columns have the purity of all alerts, because those methods flag none,
and the completeness at the same flux.

| Field | Purity | Flagged | Completeness | Refused | Loss | 0.6.0 | sep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sparse | 99.9 (99.8-100.0) | 14.4 (13.3-15.4) | 98.8 (98.5-99.2) | 0.0 (0.0-0.0) | 0.2 | 99.7, 98.9 | 99.5, 26.1 |
| crowded | 100.0 (100.0-100.0) | 9.5 (8.6-10.4) | 98.8 (98.4-99.1) | 0.0 (0.0-0.0) | 2.0 | 96.5, 98.2 | 50.1, 46.1 |
| faint-stars | 99.9 (99.8-100.0) | 5.0 (4.2-5.9) | 99.8 (99.5-100.0) | 0.5 (0.1-1.0) | 0.2 | 99.6, 99.5 | 98.7, 11.1 |
| galaxies | 99.9 (99.8-100.0) | 8.0 (7.3-8.8) | 98.3 (97.9-98.7) | 0.0 (0.0-0.0) | 0.7 | 99.9, 97.9 | 98.3, 48.7 |
| nebula | 99.9 (99.7-100.0) | 40.7 (37.7-43.7) | 95.6 (94.5-96.6) | 2.0 (1.1-2.9) | 5.1 | 52.9, 87.8 | 50.1, 37.2 |
| varying-seeing | 99.9 (99.8-100.0) | 15.2 (14.2-16.6) | 98.0 (97.6-98.5) | 0.0 (0.0-0.0) | 1.1 | 96.2, 95.3 | 97.5, 63.4 |
| low-counts | 99.9 (99.9-100.0) | 7.6 (6.7-8.4) | 97.3 (96.8-97.8) | 0.0 (0.0-0.0) | 1.4 | 22.8, 96.8 | fails |
| rotated | 99.9 (99.8-100.0) | 16.0 (14.8-17.2) | 98.7 (98.3-99.0) | 0.4 (0.0-0.8) | 0.4 | 99.6, 98.9 | 95.1, 43.5 |

## Costs

The target of no more CPU time than 4434a9d is missed. These are the best of several repeats on a shared machine with a load of 100 to 150, timed alternately:

| Milliseconds a detector | 4434a9d | Now |
| --- | --- | --- |
| `detect_changes`, 400 x 400 pixels, before the last simplifications | 3.3 | 5.2 |
| The same, 4,000 x 4,000 | 46 | 60 |
| A whole job with decoding, 400 x 400, three runs | 12.5, 16.2, 14.2 | 13.3, 19.2, 14.2 |
| The same, 4,000 x 4,000 | 192, 224, 249 | 159, 233, 174 |

The jobs' noise exceeds the difference, and they include other changes. On small frames the added time is spread over about 20 numpy functions of 0.1 to 0.3 ms. On large ones,
half of it is the stencil's pass, which could share the pass that subtracts the background. Worker memory was not measured again; `pipeline.py` gave 211 MiB and 1.3 to 1.7
core-seconds an image before this change.

A cold compilation takes 32 core-seconds instead of 21. `snr` is lower for bright alerts, because the profile's error is now in it: ZTF's detection has 13
instead of 155, since its cutout has no stars. The JWST pair gives 9 alerts instead of 5. With the roles exchanged it gives 8, as before, and these are now the same
sources. The two beside the border are new in both directions, and the entry of K460 to K468 examines each.
