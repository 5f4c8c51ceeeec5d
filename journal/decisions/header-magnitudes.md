# Magnitudes

**Problem.** The documented formula, `31.4 - 2.5 * log10(psfFlux)`, holds for fluxes in nanojansky, and `psfFlux` is in
counts. A constant star of magnitude 17.25 read 21.6, 19.9 and 21.0.

## Which zero point

There are two estimates: the science header's, and the reference's plus the flux scale that the stars give.

| Rule | Fails when |
| --- | --- |
| Always the science header's | It is absent, or it is a nominal value and the night is cloudy. |
| Always the reference's | The reference was rescaled and kept its header. One test pair has pixels divided by 30, which gives 3.69 magnitudes. |
| The lower of the two, because cloud only removes light | A calibrated science image meets a reference with a wrong, low value. |
| The science header's, unless both headers hold one value and the science image is the fainter | Chosen. A nominal science value beside a different reference value is still used, but never in silence. |

Any disagreement above 0.1 is a problem entry with both values, because the headers alone cannot settle it.

`MAGZPT` is refused where the duration matters. The keyword is defined per second by some surveys and per count by
others, and the wrong choice is 3.7 magnitudes off for a 30 s exposure.

## The wings of stars

The first version passed its tests, which had Gaussian stars. One pair with Moffat stars was 0.108 off, and a sweep with
a bright source, over six combinations of seeing and transparency, showed a bias and not noise:

| Moffat beta | Error without an aperture correction | With it |
| --- | --- | --- |
| Gaussian | -0.01 to 0.01 | -0.01 to 0.01 |
| 4.5 | 0.04 to 0.07 | -0.03 to 0.01 |
| 3 | 0.07 to 0.15 | -0.03 to 0.01 |
| 2.5 | 0.12 to 0.21 | 0.01 to 0.02 |
| 2 | 0.20 to 0.31 | 0.05 to 0.09 |

Correcting the science flux was not enough, because the flux scale is also a ratio of Gaussian fluxes. On 120 synthetic
fields with only the reference's zero point and a transparency of 0.1 to 1.6, half of them with different wings in the two
images (beta 2.5 and 4.5), 36 magnitudes were more than 0.1 off. With the reference's correction too, one was, by 0.14.

A second implementation took the wings as a median over four quadrants and required 2.5 standard errors. It was no
better: it left 0.06 uncorrected in two of the beta 4.5 cases. It was dropped before it was committed.

No real sample has both a zero point and a known magnitude, so the accuracy is measured on synthetic fields only.

## Cost

Parsing both headers and computing positions, magnitudes and the time for the 189 files of a stand-in image takes about
74 ms of CPU, against 47 to 73 ms for release 0.3.0, which computed no magnitudes (three alternating runs on a loaded
machine). The whole pipeline took 1,400 ms. The first version took 90 ms; caching parsed cards, most of which the files
of an image share, gave the rest.

## Comments and contradictory cards

Release 0.4.0 applied the duration if the card's comment said per second. A Dark Energy Survey coadd has
`MAGZERO = 30 / zero point, magnitudes/s` for its pixel values, so magnitudes were 6.6 off. It also took the first card and
never looked at `FLUXMAG0`, which gave 3.7 in the other direction.

| Option | Outcome |
| --- | --- |
| Ignore comments | Right for that coadd, and silently wrong for a card whose comment is true, such as DECam's `MAGZPT`. |
| Prefer `FLUXMAG0` to a zero point card | Another guess: either card may be the stale one. |
| Each card gives one value or two. One with a single value decides, and all others must agree. | Chosen. A comment can only turn one value into two. |

`ZP`, `ZPT`, `ZEROPT` and similar names have no common definition, and are now ambiguous like `MAGZPT`. Making `MAGZP`,
`MAGZERO` and `PHOTZP` ambiguous too would have removed the right magnitudes of the ZTF, WISE and DECam headers that were
tried. In those DECam headers, `MAGZERO` is `MAGZPT` plus the duration's term, so a `MAGZERO` that equals `MAGZPT` counts as
ambiguous. `PHOTFLAM` was also applied to pixels in `erg/s/cm2/Angstrom`, whose `/s` passed for a count rate.

A card that is wrong, with nothing in the header against it, shows only through the reference's zero point and the stars.

## A lone `MAGZERO`

A `MAGZERO` that is per second, with no comment and no second card, still gave wrong magnitudes in silence. Null magnitudes would have
removed the right ones of every per-count file that 0.4.0 read. The value is kept, and a problem entry gives the correction for the other
reading. A second card or the other image's zero point removes the entry, and replaces the value if they disagree.
