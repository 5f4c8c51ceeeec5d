# Explicit vectors in the decoder and the filters

## Problem

Decoding and filtering took most of a job's time ([pipeline-cost.md](pipeline-cost.md)). The compiler vectorized the decoder only
with 128 lanes, and the filter took four times the cycles that its arithmetic needs. The plan was to go from 128 to 55 ms a file.

## Options

Each row includes those above it. Three alternating runs on ten cores of a shared 32-core AMD EPYC virtual machine with AVX-512,
at load average 16 to 30, with 4,000 x 4,000 files on a RAM disk. The first column is the second exposure of
`benchmarks/pipeline.py --profile full --detectors 10 --workers 10 --exposures 2`, scaled to 189 detectors. The others are median
CPU times of six jobs in one process. All four versions gave the same bytes of detections.

| Version | Core-seconds an image | One job (ms) | Decoding one file (ms) |
| --- | --- | --- | --- |
| Before | 34.0, 35.9, 32.1 | 167, 138, 170 | 28, 23, 28 |
| Decoder with 32 explicit lanes, transposed in registers | 31.6, 30.8, 31.2 | 152, 157, 121 | 21, 22, 15 |
| Filter of four rows at a time, and no pass for bright pixels (chosen) | 23.4, 22.7, 21.9 | 110, 88, 120 | 19, 14, 22 |
| Both filters in one pass, and non-temporal stores in them and in the decoder | 26.3, 26.1, 24.8 | 123, 128, 120 | 23, 23, 22 |

The target of 55 ms is missed. The last row was expected to gain by not reading the output's cache lines. It was slower, and was
dropped. The two changes of the third row were not measured separately.

## Other processors

With `NUMBA_CPU_NAME=haswell` and `generic`, and empty `NUMBA_CPU_FEATURES`, the detections have the same bytes. In one run each, a job
took 171 and 245 ms, of which decoding one file took 40 and 67 ms.

## Corrupt tiles

Of 4,500 tiles with one flipped bit, astropy refused 403. The decoder accepted 116 of those: 114 with unused bytes at the end, and
two with a block header above the largest valid one. It now refuses the same 403, and gives astropy's pixels for the others.
