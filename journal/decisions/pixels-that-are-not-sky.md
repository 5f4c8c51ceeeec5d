# Pixels and extensions that are not sky

## Problem

Overscan and constant padding entered the background and noise estimates. A reference with 40 zero columns hid a source on
the other side of the frame. Variance planes and previews were searched as sky, and one dead CCD failed a whole mosaic.

## Masks

The relay sets these pixels to NaN before any pipeline runs, so "the same alerts as with NaN" holds by construction, for
plug-ins and cutouts too. The tests compare the bytes.

A list of fill values (0, -1e30, -9999) fails both ways: a sky-subtracted integer image is full of valid zeros. The rule is
that sky has noise, so a connected region of one value with a run of 16 pixels is not sky. It needed three conditions:

- The rest of the image must have noise. Users test with noise-free frames, whose flat background is sky. Local minima along
  a row tell the two apart: a third of white noise, and almost none on smooth sources.
- The value must not surround the noise. My first version masked most of an integer image with a standard deviation of 0.4,
  where 79% of the pixels are equal and connected. A test found that.
- A bright region must line the border, or it is a saturated star, which has its own handling.

Runs are sought in every 16th row and in eight bands of rows, which costs 1% of a file's time. A constant region that is
both short and away from those rows is missed.

## A source beside a mask

Undefined pixels are filled from the other image, so a new source that reaches into the reference's mask appeared in its
own template, and then had to exceed 90% of that. Filling with the sky level would avoid that, but leaves a step on a galaxy
or a gradient. The tolerance now falls to 35% if the defined pixels of the fainter image show no source there. It also grows
with the masked share of the peak instead of jumping to 90%, so one bad pixel no longer hides a variable star. Sixty crowded
pairs with masks through their stars gave no false alert before or after.

The flux of a source one pixel from the edge is 15% low, and its position 0.7 pixels off. That was not corrected at first; see
`other-real-files.md`.

## Planes

Names alone cannot work: the reports included `STAT`, `QUALITY` and no name at all. The structural rule is that two HDUs with
one shape and one WCS show the same sky. Without any WCS, the signs of neighboring pixel differences decide: a mask has
almost none, and a variance or weight map repeats or inverts those of its image, whatever the function. Correlating the
values instead would take two CCDs with the same stars or gradient for one.

Raw amplifiers can share one WCS, so a label (a digit in the name, `EXTVER`, a detector card) overrides the rule. An unnamed,
unlabelled variance map without a WCS, whose noise is independent of its image's, was still searched; `extension-selection.md` replaces this rule.

A constant reference extension made every star an alert. It is `no_reference` in a mosaic whose other extensions have data.
A wholly blank reference stays valid, because it is how users ask for every source, and the batch says so.
