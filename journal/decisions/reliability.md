# Reliability

## Problem

On a real pair, 11 of 11 alerts were cosmic rays or hot pixels. The goal: `reliability > 0.5` keeps 95% of point sources
above signal-to-noise 10 and removes 90% of cosmic rays, hot pixels and trails, at any seeing.

## Options

I built only the last of these.

| Option | Assessment |
| --- | --- |
| Second moments of the peak | At signal-to-noise 10 their error is about 30%, and the matched filter has already blurred a cosmic ray. |
| Chi-square of a point-source fit | It also grows with a wrong profile, a host galaxy and correlated noise. |
| A bank of track templates | It misses curved tracks, and must be rebuilt for each seeing. |
| Energy of the few highest pixels, over the energy that a point source explains | It is a ratio of two fits to the same pixels, and assumes no track shape. |

Trails need a second measure: 64 rays from the peak in the filtered difference, each scored by its third lowest of seven
samples. With the median, residuals of bright neighbors passed for trails, and only 92% of the sources injected into real
defocused frames were kept. The third lowest keeps 99%.

A source can be narrower than the measured stars, as in the JWST field, whose bright sources are galaxies. The point-source
fit therefore also tries a narrower profile. For sources 2.4 pixels wide, half the variance kept 10%; with the shape from the
narrowest sources, 60%; and with 1/3.5 of that variance, 99%.

The measure needs unfiltered pixels, so the filters no longer overwrite their inputs. A worker needs 17 bytes a pixel instead
of 9. The filter took the same time. Keeping a list of pixels above 3 sigma would save the memory, but it fails on gradients.

## Results

Share of alerts with `reliability > 0.5`, from `tests/pipeline/injections.py`. A quarter of the injections go into the
reference. Each cell has 54 to 440 alerts, except trails, which have 3 to 41. I chose the constants on these same frames.

| Frames, and width in pixels (science / reference) | Point sources | Cosmic rays | Hot pixels | Trails |
| --- | --- | --- | --- | --- |
| Synthetic, 1.6 / 1.6 | 98.0% | 1.5% | 1.2% | 0% |
| Synthetic, 2.5 / 5 | 99.1% | 3.4% | 0% | 0% |
| Synthetic, 3.5 / 3.5 | 100% | 0% | 0% | 0% |
| Synthetic, 8 / 6 | 100% | 0% | 0% | 0% |
| DECam, 5.2 / 3.9 | 100% | 0% | 0% | 0% |
| JWST, 2.4 | 99.5% | 0% | 0% | 0% |
| M13, 3.3 | 97.2% | 9.3% | 0% | 0% |
| SAAO, 3.5 | 100% | 5.8% | 0% | 0% |
| NGTS, 2 | 99.2% | 0.9% | 0.3% | 0% |
| NITES, 8.5 | 99.3% | 0% | 0% | 0% |

M13 is the closest to the limit. With one sharpness limit of 0.95 it kept 11% of the cosmic rays, and with 0.9 only 87% of
the sources 1.6 pixels wide were kept, so the limit depends on the width.

Without injections, four real NITES pairs gave 45 alerts, none above 0.5, and two NGTS pairs gave 142, two above 0.5. I did
not inspect those alerts. ZTF's confirmed detection gets 0.78, and the source of the DECam pair 1.00.
