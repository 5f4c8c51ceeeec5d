# Trying the pipeline on files that it was not tuned on

**Method.** 42 FITS files and headers from the test data of astropy, astroquery, ccdproc, astroscrappy, reproject, aplpy and
pyregion: DSS, UKIDSS, MegaPrime, GMOS, HST, PTF, 2MASS, Spitzer and small telescopes. Each was its own reference, and the
science image had added noise and one Gaussian source. Headers without pixels got a synthetic field. The pairs ran in one
process and through `polaris ingest`. Another 24 headers were written in the style of known instruments, from memory.

Every source was found within 0.06 pixels. Where both gave a position, ours and astropy's agreed within 0.05 arcseconds.

| Finding | Silent? | Change |
| --- | --- | --- |
| DSS: `EXPOSURE = 70 / Exposure time minutes` was read as seconds, so the time was 34 minutes early. | Yes | An unambiguous unit anywhere in the comment counts. |
| A start card whose comment says middle, end or local time | Yes | The phase is applied, and local time is named. |
| Hot pixels or cosmic rays gave the point-source profile, and a star's flux was 0.1 to 0.4 of the truth. | Yes | See below. |
| HST's `D2IMARR` tables were searched as a second CCD. | Yes | They are named planes. |
| `open1-6`, `<NO FILTER>` and `NOTPRESENT` counted as filters. | No | They are empty positions. |
| A DSS plate solution without `CTYPE1` gives no position. | No | None |

## Flux without trustworthy stars

Choosing wider sources for the profile would break undersampled images, whose stars are that narrow. Instead, if no stars were
measured or their width is below 0.6 pixels, each alert is fitted with a free width in the filtered difference. That flux is
used if it exceeds the fixed-width one by 10% and six errors. Ratios went from 0.10 to 0.98-1.02 on the SAAO frame, and from
0.88 to 0.98-1.03 on NGC 1316. A faint alert keeps the fixed width.

A Gaussian injected into a frame whose stars have wings reads high, because the aperture correction assumes those wings: 1.04
in M13, 1.10 in UKIDSS and GMOS, and 1.55 on a crowded DSS plate, where the correction is at its limit.

## Reliability

Shares with `reliability > 0.5`. No constant was changed for these frames.

| Frame | Point sources | Cosmic rays | Hot pixels | Trails |
| --- | --- | --- | --- | --- |
| M13 | 98% of 91 | 9% | 0% | 0% |
| NGC 1316, at a width of 1.6 pixels | 93% of 122 | 6% | 1% | 0% |
| DSS | 100% of 22 | 0% | 0% | 0% |
| A thumbnail, at 1.5 pixels | 95% of 95 | 8% | 2% | 0% |
| UKIDSS | 100% of 93 | 0% | 0% | 0% |
| SAAO | 97% of 262 | 5% | 0% | 0% |
| GMOS | 100% of 16 | 0% | 0% | 0% |

NGC 1316 misses 95%. Its width is below the 1.8 pixels for which the limit is documented.

## A source beside a mask

The score at a peak sums the product of the filter and the source over the defined pixels. That product is a Gaussian, and the
peak lies at the centroid of its defined part, which a fixed-point iteration inverts. Flux is within 5% and the position
within 0.2 pixels for a bright source at 0 to 4 pixels from an edge, a column or a corner. It was 15% and 0.7 pixels.

## Changes below the minimum

A star that brightens by 3% is below `min_relative_change`, and gave neither an alert nor a reason. Lowering the default would
change a released parameter's effect, so the batch names changes above half of it. The first version repeated the tolerance
test only, and wrote an entry for 12% of the synthetic files, none of whose stars change so little. It now also requires the
peak to be centered on a star whose own flux changed. That leaves 0 of 189 stand-in files and 1 of 360 tiny ones, whose
entry is false and unexplained.

## Results at c8e09593

The manual lists only the files.

`POLARIS_SAMPLES=DIRECTORY pytest tests/pipeline/test_real_data.py` uses these public files:

| Files | GitHub repository | Result |
| --- | --- | --- |
| `1127495406315015005.avro` (ZTF) | skyportal/kowalski | ZTF's detection as the most significant alert, and one on a neighboring extended source |
| `DEC-OBS04a.mini.fits`, `DEC-OBS18a.mini.fits` (DECam) | thomasvrussell/sfft | 1 alert, on the source at the center; none on the bright stars |
| `jw02561001002-*.fits`, `jw01324001001-*.fits` (JWST) | thomasvrussell/sfft | 9 alerts, of which 8 recur with the roles exchanged and 2 are evident changes of point sources; none on the bright stars or galaxy cores |
| `sfft_diff4check.fits.fz`; `m13_rice.fits`, `m13_gzip.fits`, `o4sp040b0_raw.fits`; `a8280271.fits` | thomasvrussell/sfft; astropy/astropy; astropy/ccdproc | No alert against itself; an injected source is the only alert |

With the reference rotated or flipped and without a WCS, the DECam pair gives 1 alert, the JWST pair 6 or 7, and
`a8280271.fits` against itself none. Sources and artifacts injected into the DECam and JWST pairs meet the
limits under Reliability.

## Cost against 0.3.0

Two long-lived processes ran the same files alternately, timed in CPU seconds, at load average 70 to 110. The machine has no
instruction counters. Alert counts were equal.

| Profile | Ratio of total CPU time, three runs | Peak resident memory of a worker |
| --- | --- | --- |
| `standin`, 735 files | 1.15, 1.15, 1.10 | 217 MiB against 209 |
| `standin`, with parsed header numbers cached | 1.09, 1.07, 1.11 | 218 MiB against 209 |
| `full`, 30 files | 0.97, 0.93, 0.98 | 525 MiB against 397 |

The 128 MiB are the two filtered images. Release 0.3.0 filtered in place, and reliability needs the unfiltered pixels.
