# Removing OpenCV

**Problem.** OpenCV took 173 MB of an installation, for thirteen calls. None of them was the main filter, which is a numba loop.

CPU milliseconds on one core of a shared AMD EPYC virtual machine, the lowest of four runs. Images have 4,000 x 4,000 pixels.

| Operation | When | OpenCV | Replacement |
| --- | --- | --- | --- |
| 3 x 3 median | Defocused frames | 11 | 18, numba, equal results |
| Binning by 4 | Defocused frames, correlation | 11 | 15, numpy |
| Nearest of 2,000 points, 2,000 times | Registration | 19 | 4, numba |
| Masking a padded tenth of the image | Padded frames | 84 | 6, a flood fill instead of labeling every component |
| Normal deviates | The synthetic sky | 32 | 186 with numpy, so they come from a table of 65,536 quantiles instead |

The table ends at 4.3 standard deviations. The pipeline sums dozens of pixels before it applies a threshold, so its noise is still normal.
OpenCV remains a test dependency, because the upgrade tests run release 0.4.0.

## `sep.Background`

It would replace about 100 lines of `background.py`. With the same cells it took 2.7 ms against 0.5 for 400 x 400 pixels, and 183 ms
against 15 for 4,000 x 4,000, because it reads every pixel where ours samples 256 a cell. That is more than a whole job, so it is not used.
