# Registering the reference

## Problem

The subtraction corrected a translation only. On a 4,000 x 4,000 detector with 500 changes, a reference rotated by 0.05
degrees gave a purity of 85%, and one rotated by 7.3 degrees gave 4,328 alerts at 10%. An offset of 2,500 pixels failed
too, because stars came from every eighth strip of rows and the two samples shared too few. A reference of another field
gave an alert for every star.

## Design

| Question | Choice | Alternative |
| --- | --- | --- |
| When to register | Only if fewer than 60% of the 40 bright stars are within 0.15 pixels of one offset; of 3 to 5 stars, all must be | Always reading both WCS solutions costs 0.5 ms of a stand-in file's 5 ms, and misses a wrong header |
| WCS or stars | Both are candidates, and the count of paired sources decides | Trusting the WCS fails on pointing errors and copied headers |
| Without a WCS | Similar triangles of neighboring sources, at five depths | Voting on offsets handles small angles only |
| Interpolation | Catmull-Rom in numba, which keeps undefined pixels from spreading and saturated tops flat | OpenCV's `remap` does neither; it was not timed |
| Plug-ins | They call `register_reference` | Resampling for every plug-in would break one that reprojects by WCS itself |

## The pipeline ID

Manifests pin `builtin-1`, and the summit keeps pinning the ID of its last image until an operator activates another.

| Option | Consequence |
| --- | --- |
| `builtin-2`, with the old code kept | Upgraded clusters go on giving false alerts until someone activates it, and the old code stays for good |
| `builtin-2`, with `builtin-1` removed | Stored images without a batch never get one |
| `builtin-2` as the default, with `builtin-1` as an alias | An image pinned to `builtin-2` waits at a site that is not upgraded, which may be the only reachable one |
| Keep `builtin-1` (chosen) | Sites can differ during an upgrade |

The commit protocol already publishes one batch when sites differ. On 1,134 aligned stand-in files, 1,132 results were
byte-identical to those of 724a9bb.

## What failed

Each row was found on random frames of 128 to 600 pixels with 10 to 400 stars, any angle, flips, scales of 0.6 to 2,
offsets of up to 30%, saturation without a card, sky gradients and one transient.

| Version | Symptom | Change |
| --- | --- | --- |
| Sources from the existing search by pixel contrast | 25 of 200 unrelated fields were accepted, and 2 of 200 aligned ones refused: it misses faint, wide and saturated stars | Peaks of a binned and filtered image; 3 accepted, none refused |
| Chance pairs bounded by 5 standard deviations | Those 3: the best of thousands of triangles pairs more | A Poisson bound that counts the trials |
| Undefined pixels counted as a difference of 0 | Up to 144 false alerts: with less than half of the image defined, the median noise was near 0 | Background and noise from defined samples only, and equal backgrounds before filling |
| Unweighted fit to peak positions | 19 of 200 frames had false alerts, mostly dipoles: faint, blended and truncated sources bent the polynomial | Star centroids, weights and a Cauchy loss, with the pixel area as the default flux scale; 4 of 200 |
| A saturated top widened to every sample whose 2 x 2 block touched it | 8 alerts for M13 against itself rotated by 90 degrees | Only samples within 0.71 pixels |
| An unconfirmed WCS applied to fewer than 12 sources | With a pointing error of 15 pixels, 20 of 300 frames had false alerts | Refuse from 3 unpaired sources, accept 5 pairs that leave few unpaired, and add the flux scale's error to the tolerance; 4 of 300 |

## Result

300 frames with seeds that were first used after the last change:

| Reference | 724a9bb: false alerts | Now: only the transient | Refused | False alerts |
| --- | --- | --- | --- | --- |
| Aligned | 7 | 296 | 0 | 4 |
| Transformed, WCS error 0.3 pixels | 276 | 296 | 0 | 4 |
| Transformed, WCS error 15 pixels | not run | 281 | 13 | 6 |
| Transformed, no WCS | not run | 279 | 13 | 8 |
| Another field, no WCS | 300 | | 299 | 1 |

In an earlier set, every refused frame of the right field had at most 18 stars.

A full-size detector at 0.05, 7.3, 61 (flipped), 90 and 203 degrees, and at offsets of 2,500 and 3,600 pixels, had a
purity of 100%. Completeness was 99.6% or more with full overlap, and otherwise about the share of the overlap.

Real references were rotated with scipy by 0.13, 1.7, 23, 90 and 211 degrees or flipped, with and without a WCS:

| Pair | Alerts, aligned | 724a9bb, transformed | Now |
| --- | --- | --- | --- |
| DECam | 1 | 0 to 33 | 0 to 2 |
| JWST | 5 to 7 | 3 to 254 | 1 to 7 |
| M13 against itself | 0 | 1 to 403 | 0 |
| SAAO against itself | 0 | 0 to 50 | 0 to 12 |

The SAAO frame at 0.13 degrees got worse, from 0 alerts to 12. The next section has the cause and the fix.

## Undersampled stars and the border

The first guess, that the two SAAO images have the same noise, was at most a part of it: synthetic frames with independent
noise failed too. There were two causes.

- The frame's sharpest sources are about 1.5 pixels wide, so interpolation errs by 5 to 26% of their brightness. The error
  depends on the position within a pixel, so the tolerance from the median star missed it. The tolerance is now at least
  twice a star's spectrum at the Nyquist frequency, `2 exp(-pi^2 variance / 2)`. Smaller real changes of such stars are lost.
- The tolerance at the border grew with the fractional offset, which is 0 after resampling and after a slight rotation
  about the center. It now also counts the scatter of the stars' offsets, or half a pixel after resampling.

| Case | Before | After |
| --- | --- | --- |
| Alerts for SAAO without a WCS at 0.05, 0.13, 0.3, 1.7 and 211 degrees | 3, 19, 4, 2, 5 | None |
| Frames with a false alert, of 300 first used after the change | 23 | 7 |

Of the 19 alerts, 4 were at the border. The 300 frames had 3 to 70 stars with a sigma of 0.5 to 1.6 pixels, angles of 0.01
to 32 degrees and an exact WCS; every transient was found. All 339 results of `standin` and `tiny` files were unchanged.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

1. Up to 500 sources of each image are paired, starting from the two WCS solutions. If a WCS is absent or wrong, similar
   triangles of sources give the start; that takes 5 to 8 common sources in a sparse field. The last resort is the
   peak of the cross-correlation. A reference with several times the frame's area needs a roughly right WCS in both
   images, or the frame's orientation and scale.
2. A polynomial of degree 0 to 3 refines the transform. With too few sources, the WCS solutions apply unrefined.
3. Unless the result is a translation, the reference is resampled by cubic convolution. That triples the cost of the
   detector.

If few sources can be measured as stars, the search is repeated in images binned by 2, 4, 8 and 16. That registers
defocused frames, whose stars are rings with a radius of up to about 20 pixels.

Undersampled stars cannot be resampled exactly, so one must change by at least 6% at a full width at half maximum
of 2 pixels, and 27% at 1.5 pixels. After resampling, nothing is reported within 1.5 pixels of the border.

Only the overlap of the two images is searched for changes. A detector that cannot be registered is `failed`:

| Reason, after `cannot register the reference:` | Condition |
| --- | --- |
| `it does not overlap the science image: their WCS centers are 3 degrees apart` | The sources do not match either. |
| `no offset, rotation or scale matches its 500 sources to the science image's 480: it shows another field, or this is an exposure without stars` | The reference has at least 8 sources in the overlap. Or each image has 3 without a counterpart, and the pixel grids differ or the images have 12 together. Fewer are taken as real changes. |
| `the best match removes only 12% of its sources: it shows another field, or the stars are too defocused or too narrow to measure` | Fewer than 12 stars confirm the match, the reference has sources in at least 16 blocks of 16 x 16 pixels, and the subtraction leaves them in most. |

## Cost

A full-size detector takes 0.39 to 0.53 s of CPU with resampling and 0.14 s without, so an image whose every reference
is rotated costs about 80 core-seconds. Computing the weights of a tile in a separate, vectorized loop took the resampling
from 192 to 246 ms down to 144 to 157 ms. The rest is 16 scalar loads a pixel. The tests for alignment and the other new
steps cost an aligned stand-in file what the faster decoder gains: 5.5 ms against 5.4 ms, side by side on one core.

An aligned frame with fewer than 5 usable stars took the whole search: up to four candidates, each fitted four times to
the same pairs. Now three stars that all agree skip it, unchanged pairs are not fitted again, and the search ends once
every source of the reference is paired. A frame of 66 pixels and 3 stars went from 26.6, 28.9 and 28.6 ms to 11.7, 8.5 and
11.1 ms, in alternating runs on busy cores. In single runs, the second change alone gave 20 ms and the first two 17 ms.
Frames with 14 stars take 3 to 5 ms either way. With fewer than 3 usable stars both WCS solutions must still be read.
