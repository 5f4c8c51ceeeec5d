# Defocused frames, wide references and sensitivity

## Problem

Two defocused frames of one cluster, 12 pixels apart, failed as "another field". A reference of another shape was refused.
A pair that could show nothing gave the same empty result as a quiet sky.

## Defocus

I expected cross-correlation to be the fix. It finds the shift, but the subtraction also needs the flux scale and the width,
and the star measurement does not converge on a ring. With the shift alone, the filter would stay 1.5 pixels wide and split
each ring into several peaks.

In a binned image a ring is an ordinary star, so the whole existing search runs again at factors 2, 4, 8 and 16, after a
3 x 3 median that removes hot pixels. The factor that measures the most stars wins, and its match is scaled back. The
subtraction stays at full resolution. Cross-correlation remains as one more candidate transform, which stars must confirm.
It registers a frame without a WCS in a reference of 19 times its area.

On 16 simulated clusters with mottled rings of radius 4 to 17 pixels, 15 to 300 stars and up to 300 fixed hot pixels, each
injected source gave one alert, and no other alert had a reliability above 0.5. One source was itself rated as an artifact.
At radius 26, the most crowded cluster still fails as another field. I did not have the reported frames. Real defocused
frames from the Donuts project (NITES, about 8 pixels wide) register.

Wrong guess: that the binned match is better whenever it has more stars. On the DECam pair it had 7 against 6, but a flux
scale 4% higher and a variance 20% higher, and the pair's one real source was lost. No test asserted that source; one does
now. The binned match must now be twice as wide, or the unbinned one must have fewer than two stars (K103).

Frames of two different clusters were accepted in 6 of 40 trials, because up to four hot pixels on the rings passed for
paired sources. Five pairs or fewer now confirm nothing in such a field unless they can be measured as stars in both images.
None of the 40 is accepted.

## The shape of a point source

On real NGTS frames the 40 brightest stars bleed without a flat top, and gave a variance of 7.7 square pixels along the
columns against a true 0.6. Detecting a pile-up of peak values at the full well failed, because there the peaks spread from
35,000 to 61,000. The shape now comes from the narrowest sources, which also excludes most galaxies.

Using that shape for the filter too raised the alerts of the JWST pair from 7 to 11, and gave false ones on a bright star
after rotation. The filter and the tolerance therefore keep the width of a typical bright source, up to 2.5 times the
variance of a point source. Only fluxes and reliability use the narrow shape.

A Gaussian fit understates a Moffat profile with an exponent of 2.5 by over 0.1 magnitudes. An aperture of 7 widths on up to
nine stars corrects that to within 0.06. A plain sum was spoiled by neighbors at wide seeing, so each ring's level is the
median of eight sectors.

## Sensitivity

A list of causes would miss the next one. The pipeline evaluates its own detection limit at 25 points, with the code that
judges real peaks, and compares it with the limit from the science image's noise. If under a quarter of the points are within
a factor of 20, the batch says so, and names the most frequent cause. It is a warning and not a failure, because a bright
source in the remaining part is still a valid alert.
