# Input that lossy compression has made ambiguous (K95, K239, K322, K375)

## Problem

Four open bugs had one cause: the masks tried to recover what the compression had destroyed. Each repair of `inexact_padding.py` or
`fits/hcompress.py` moved the error, from false alerts to masked sky and back (K301, K373, K375).

## Decision

| Input | Rule |
| --- | --- |
| HCOMPRESS scale with `BLANK` or `ZBLANK` | Refused by name, from the header alone. An integer file that declares `BLANK` and has no such pixel is refused too. |
| Any other HCOMPRESS scale | Every alert has `lossy_pixels`. |
| A coarse quantization step | The regions that had a warning in free text flag their alerts. |
| A window that is far quieter than the sky, and could be one value | It flags the alerts near it. With a known step the test is exact. After `funpack`, the noise must be uniform. |

Both modules are deleted. A wrong flag costs little, whereas a wrong mask hides a transient.

## Results

Frames of 256 x 256 pixels with one transient and padding in the reference; 20 seeds, or 100 for patches (20 with 0.6.0). The counts are false alerts without a flag.

| Reference | 0.6.0 | Now | Flagged false alerts now |
| --- | --- | --- | --- |
| No padding, `fpack` or `funpack` | 0 | 0 | 0 |
| Patch of 10 x 10 at the sky's level, `fpack` | 20 | 0 | 104 |
| The same after `funpack` | not run | 0 | 104 |
| Strip at the sky's level, HCOMPRESS scale | 198 | 0 | 198 |
| Strip at the sky's level after `funpack` | 0 | 0 | 209 |
| Strip far from the sky after `funpack` | 0 | 0 | 0 |

The transient is found in every frame. The fifth row is the cost: 0.6.0 masked that padding, and a subscriber now has to test the flag. The masks of the
real sample files are unchanged, and none has a flagged pixel. On a shared machine, masking 16 megapixels took 14 to 29 ms instead of 34 to 41 ms for
integers, which skip the search, and 20 to 55 ms instead of 23 to 29 ms for floats. A patch under about 7 x 7 pixels is neither masked nor flagged, as in a lossless file.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

- Padding, as SWarp writes it: a connected region of one value that spans at least 16 pixels of a row or column, in an
  image that has noise elsewhere. After lossy tile compression, its values may differ by the quantization step, and at the
  sky's level it needs an area of about 90 pixels (`fpack -q 4`). A bright region must also line the border, or it is taken for a saturated star.
- Padding far from the sky's level that still has the dither of an earlier compression, as after `funpack`.

Lossy compression can remove what tells sky from padding. With the defaults of `fpack` it does not, except in small patches.

| Input | Result |
| --- | --- |
| An HCOMPRESS scale, with `BLANK` or `ZBLANK` | `failed`, because the scale alters the marker of undefined pixels. |
| Any other HCOMPRESS scale, or a quantization step above about the noise | Every alert there has the flag `lossy_pixels`. |
| Floating-point pixels whose noise is uniform and under about a third of the sky's, from about 7 x 7 pixels or a line of 63 | Alerts within about 8 pixels have that flag. Beside a bright nebula, about 1% of true sky has it too. |
| Uniform noise up to the sky's, as after `fpack -q 0.5` or less and `funpack` | Alerts within about 24 pixels have that flag. |
| A patch of one value or of dither, from about 11 pixels wide, in any file | Alerts inside it have that flag. So have 0.1 to 1% of the alerts on true sky, and about 4% if its noise varies. |
| A sky of few counts, with a block of its usual value that is too large for chance | Alerts within about 8 pixels have that flag. All have it if each row has its own step, as after coarse undithered `fpack` and `funpack`. |
| An undithered region without noise or sources | It is masked, and `detector_problems` has `no sensitivity in x=0..69 y=0..255: ...`. |

## Failed attempts

1. Only flagging. Decompressed padding far from the sky's level then spoiled the subtraction, and the transient was lost without a notice. Such padding is not
   ambiguous, so it is still masked. Masking only zeros lost the transient in 20 of 20 frames that were filled with -99.7.
2. "Quieter than a third of the sky" alone. Beside a bright nebula true sky is that quiet, and 56% of such a frame was masked. Noise-free simulations were masked too.
3. The mean kurtosis of the quiet windows. The limit on the range selects Gaussian windows without tails, and 32% of one nebula frame was flagged. A vote among the windows within twice
   that range flags 1% on average, and 17% in the worst of 60 frames.
4. Letting a small minority pass the vote, for small patches. It flagged 10% of the nebula frames. Skipping the vote only in an image with fewer than eight quiet windows costs nothing there.
5. Line windows of 16 pixels without an early exit took 51 ms for 16 megapixels.
