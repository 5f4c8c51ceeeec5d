# The subtraction as its own package

## Problem

Subtraction and registration had 1,918 lines inside `polaris_relay.pipeline`, more than the commit protocol, and nothing
kept them from using the relay's internals. A stand-in that does so proves nothing about the plug-in interface.

## Decision

The code moved to `polaris_subtraction`, in the same distribution. Two import-linter contracts hold the boundary. The
package imports only `pipeline.plugin`, `pipeline.jit` and `model.errors`. Only `pipeline/builtin.py` imports the package.

The second direction cannot be removed: `register_reference` is a documented import of 0.3.0, and cutouts need a registered
reference whichever pipeline made the alert.

| Option | Why not |
| --- | --- |
| A 400-line subtraction in the core, and this one as a plug-in | Two subtractions to maintain, and the default would be the worse one. |
| A separate distribution | `pip install` would give a system that cannot process an image, or the two would depend on each other. |
| A new ID, `builtin-2` | Images pinned to `builtin-1` would need the old code, with its known wrong results, or an alias, which makes the ID meaningless. No parameter or existing field changed its meaning, so the ID stays. The price: a batch of 0.3.0 cannot be recomputed to the same digest. |

## The interface

`Detections` gained optional plain columns. I first thought of returning the transform as a function. Two columns of
reference positions are data that the relay can validate, and need no convention for distortion.

Plug-ins were promised equal shapes. Padding both images to a common shape would make a small frame cost as much as its
wide reference. The relay therefore registers a reference of another shape before the call, unless the pipeline is
decorated with `accept_any_reference_shape`. The built-in one is: it needs no resampling for a translation, and it must
know the error of any resampling that it does.

## Cost

The first complete version cost 30% more than 0.3.0 on the `standin` profile. These changes, in the order of their gain in
one profile each, brought it back. The host was loaded, so single figures vary by 10%.

| Change | Share of the time for one file, before and after |
| --- | --- |
| Reliability: precomputed ray offsets, an early exit, a separable profile, no median | 8.3% to 2.6% |
| Saturation lookup in one compiled loop | 2.5% to under 1% |
| Filter: the first pass stores, so no pass zeroes the row | 11.0% to 9.1% |
| Star moments summed by row | 4.0% to 3.0% |
| Noise of the cells from compiled sums | 5.0% to 4.7% |

That left +17%. A second round subtracted inside the filter, sampled the sky in a compiled loop, tabulated the wing weights
and stopped reading a second WCS that differs only in `CRPIX`. `benchmarks/pipeline.py --workers 2`, run alternately with
0.3.0 for 15 exposures each on a host at a load of 50 to 110 on 32 cores, then gave a median of 1.62 core-seconds per image
(1.33 to 1.93) against 1.45 (1.10 to 1.76). That is +12% by the medians, +15% by the means and +21% by the fastest runs, so
the limit of 15% is met only narrowly, if at all. A pair whose WCS differ in more than `CRPIX` costs about 5% more.

## The import cycle

`pipeline` imported the subtraction, which imported `pipeline.plugin`, `pipeline.jit` and `pipeline.simd`. Those three are now the package `plugin`, below both.
The first two remain as the documented names. Loading the subtraction through an entry point would only have hidden the cycle.
