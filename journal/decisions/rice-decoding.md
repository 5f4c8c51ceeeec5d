# Decoding Rice tiles

## Problem

The budget is 45 core-seconds for a 6 GB image: 238 ms for a detector of 16 Mpx. A task decodes two files, and astropy
needs about 200 ms for each.

## Options

One 4,000 x 4,000 int32 file of 31.8 MB. CPU time of five alternating runs on a shared 32-core AMD EPYC virtual machine
at load average 86.

| Decoder | Lowest, median, highest (ms) |
| --- | --- |
| `astropy.io.fits.getdata` | 219, 238, 294 |
| `imagecodecs.rcomp_decode` for each tile | 170, 176, 192 |
| numba, two codes from each 64-bit load | 70, 70, 92 |
| numba, three codes from each load, with zigzag, prefix sum and conversion as separate loops | 56, 59, 90 |

Calling astropy's C codec directly for each tile took 183 to 224 ms in an earlier run. The guess that astropy's time goes
to Python overhead for each tile was wrong: it goes to the codec.

Two attempts to speed up the numba loop failed. Against 66 ms, turning off reference counting gave 74 ms, and also forcing
inlining gave 105 ms.

## Roofline

A code's position depends on the length of the one before it. A load with byte swap and shift takes about 7 cycles, and
each code about 3 more, so three codes a load cost 5.3 cycles a pixel. With the prefix sum that is about 30 ms at an
assumed 3.5 GHz. That decoder was at twice that on a busy machine.

## Several tiles at once

The bound holds for one tile only, and tiles are independent. Medians of 11 to 15 alternating runs, at load average 40:

| Decoder | ms | One tile at a time, same run |
| --- | --- | --- |
| Two tiles interleaved in scalar code | 31 | 41 |
| One tile in each SIMD lane, 16, 32 or 64 lanes | 32 to 36 | 36 |
| 128 lanes | 20 | 37 |
| 128 lanes, with the bit shift moved into the vector loop (chosen) | 19 | 37 |
| The same, compiled for AVX2 only | 35 | 36 |

32 lanes were expected to be enough. The likely reason why they are not is that the compiler's vector loop for this
processor handles more lanes than that in one iteration. AVX2 has no vector count of leading zeros, so it gains nothing.
Writing the lanes back as rows takes 5 of the 19 ms. A file of fewer than six tiles is now decoded one code at a time.

## Why there is no cache of decoded references

The first plan was a library decoder and a cache of decoded references shared by the workers. It was not built, for three
reasons that arithmetic gives:

- A hit costs one library decode, 176 ms. Two numba decodes cost 118 ms.
- One decoded reference is 12 GB.
- A survey changes field between exposures, so nearly every lookup would miss. The cache would have helped mainly
  benchmarks that repeat one field.

## Costs

numba and llvmlite add 210 MB to an installation. The first start compiles for about 10 s; later starts take 2 s with all
imports. The source stays Python and the wheel has no extension module. The decoder runs without bounds checks, so its
one load function checks the bound itself. A property test compares it with astropy for five integer types. Quantized
floats and tiles that are not whole rows still go to astropy, at astropy's speed.

The 128 lanes were later replaced by [explicit vectors](pipeline-vectors.md).
