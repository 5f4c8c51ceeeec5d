# K460 to K468: Open finds after the variance model

**Found by.** An independent tester, at commit 7b200091, with a separate generator: 384 by 384 pixels of 0.5 arcseconds, Moffat stars
(beta 3.5, FWHM 3.2), a sky of 400 electrons, gain 2, and a reference of 4 times the depth. Every case had a passing control without the trigger.
The same review found K450 and K451, which are fixed. The numbers are the tester's. The causes come from reading the code; fixes have confirmed those of K461 to K464.

**State.** K461 to K464 are fixed here. K460 and K465 to K468 have entries of their own. `tests/pipeline/test_open_finds.py` has most tests, each with its control.
K460 and K466 are fixed since: see `k460-scatter-of-the-flux-scale.md`.
K460 to K467 are wrong results without a flag or warning. K468 and the last section are weaknesses.

## K460: Patchy cloud gives unflagged alerts on constant stars

- **Trigger.** The transparency varies by 12% rms on a scale of 50 to 100 pixels.
- **Effect.** Unflagged alerts of reliability 1 and `snr` up to 43. Purity is 63% over 70 frames, against a target of 99%.
  A gain step of 10% between two amplifiers gives 87%.
- **0.6.0.** Purity 54%.
- **Likely cause.** `variance._fit_coefficients` ignores large residuals as real changes, however many stars have them.

## K461: Padding is not masked after coarse quantization and funpack

- **Trigger.** A padded image is tile-compressed and then decompressed before ingestion. Either it is sky-subtracted and undithered with q=0.5,
  or its padding lies 14 sigma below the sky and it is dithered with q=0.25. With q=4 the result is right.
- **Effect.** Each star behind the padding is an unflagged alert: 16 to 28 in 5 of 6 frames.
- **0.6.0.** It fails on the undithered variant too. The dithered variant is a **regression**: 66 false alerts against 0.
- **Likely cause.** `lossy_pixels.py` and `masks.py` know a quantization step above the noise only from the tile table, which funpack removes.
- **Fix, undithered.** The image looks like a sky of few counts, whose usual value is never masked. If each row has its own step, it was quantized, and every alert is flagged,
  as with the tile table. Otherwise, blocks of that value which chance cannot explain are flagged. That also covers padding on a true sky of 0.4 counts, which had the same fault.
- **Fix, dithered.** The padding is not quiet: at q=0.25 its deviation is 75% of the sky's. But it is uniform, so windows of 16 by 16 pixels within 3.4 sigma and with
  a kurtosis under 2.1 count as dither. They are masked if far from the sky, and otherwise flagged with a margin of one window. Each alert's own 11 by 11 pixels get the same test.
- **Result.** With the tester's generator, strips of five kinds (0, -99.7 or the sky's level; science or reference) give no unflagged false alert at dithered q=1, 0.5, 0.25 and 0.1
  (5 frames each) or undithered q=1, 0.5 and 0.25 (3 frames each). Seven of the undithered frames at q=0.25 fail by name instead.
- **Failed attempts.** Windows of 8 by 8, 12 by 12 and 4 by 64 on a fixed grid missed most discs of radius 9 at q=0.25 (12 false alerts in 3 frames). Without the margin, stars on the edge of a strip left 1 to 7.
  At q=0.1 the sky is itself uniform, and the first version masked all of it, because the stars passed for a distant sky. Eight more windows around each alert gained nothing.
- **Cost.** Masking 16 megapixels of floats took 27 ms of CPU time instead of 18, 45 instead of 20 with a quieter half, and 828 instead of 528 at 0.4 counts, on a shared machine.
- **K490, fixed since in `k480-k490-gain-steps-and-small-patches.md`.** A patch under 31 by 31 pixels flags only alerts that lie well inside it. With discs of radius 9 over the five brightest stars and dithered q of 0.25 to 1, 5 frames keep 1 or 2
  unflagged false alerts, and up to one change has a wrong flux. 0.6.0 has 16 in 3 frames. The test around an alert reads the pixels after the pipeline, so a plug-in that overwrites them loses it.

## K462: The reference magnitude of a saturated star is too faint

- **Trigger.** The nearest reference source is saturated, and the header states `SATURATE`.
- **Effect.** `referenceMagnitude` is 1.8 (10 million electrons) to 3.6 (50 million) magnitudes too faint, without a flag, so a bright-star veto passes the alert.
- **0.6.0.** It has no such field.
- **Likely cause.** `reference_sources._search_windows` takes the height of the clipped peak.
- **Fix.** The magnitude of a source with a saturated core is null. Its distance is kept.

## K463: A faint host is skipped under thick cloud

- **Trigger.** A host of 22 sigma in a reference of 25 times the depth, and a science image at 10% transparency.
- **Effect.** `referenceDistance` is 10 arcseconds, that of another star, instead of 1.5. The same transient looks hostless on some nights.
- **0.6.0.** It has no such field.
- **Likely cause.** `find_reference_sources` floors `noise_shares[1]` at 0.01.
- **Fix.** The floor is 0.0001. The true share was about 0.0004.

## K464: A search at a distant skipped detector has no warning

- **Trigger.** A `no_reference` detector with a valid WCS lies 4 detector widths from the image's other detectors.
- **Effect.** A cone search there is complete and empty. An adjacent detector gives the warning.
- **0.6.0.** Not compared.
- **Likely cause.** Such a detector gets no corners from its WCS, and `search/gaps.Gap.compute_circle` assumes that it is adjacent to the others.
- **Fix.** Each skipped detector gets a task whose reference is the science file itself, and a worker reads only its corners. The batch takes nothing but `footprints` from that result.
  A relay of 0.6.0 therefore needs no new message: it subtracts the file from itself, and its result has no footprint. Restoration first assembles without these results, so stored batches keep their digests.
- **Not chosen.** Corners in the manifest would need a WCS library in every camera, and would trust it for the batch's bytes.
- **Cost.** The batch of an image without a reference waits for its files, and lists each detector as `no_reference` if any has a WCS.
- **Test.** `tests/search/test_skipped_detectors.py`, with a worker pool, the assembly and a search. It includes the converse: an image without any reference warned searches everywhere.

## K465: A change beside another change is too bright

Fixed. `k465-blends-and-asymmetric-profiles.md` describes this fix and that of K467, and measures K468.

- **Trigger.** Two new sources are 7 pixels (2.2 FWHM) apart, with a flux ratio of 3.
- **Effect.** The fainter is 22% (7 sigma) too bright, without a flag.
- **0.6.0.** A **regression**: at 5 to 9 pixels, the median excess of 70 pairs is 7.4% against 1.9%.
- **Likely cause.** `photometry._estimate_widths` takes the neighbor's wing for the source's own width.

## K466: Errors of bright variable stars are understated in varying seeing

- **Trigger.** One of the three brightest of 60 stars changes by 15 to 60%, and the science FWHM varies by 15% either way across the frame.
- **Effect.** The pulls of unflagged alerts have a deviation of 2.0 over 150 frames, against a target of 1.25. The project's benchmark misses that target
  on other seeds too: `subtraction_rates.py --kinds varying-seeing --first-seed 700000` gives 1.75 (1.14 to 2.58) at `snr` 15 to 50, where 1.17 is published,
  and 1.90 (1.30 to 2.66) for variables. Seeds 700961 and 700748 have unflagged pulls of -48 and -22.
- **0.6.0.** Those two seeds also have unflagged false alerts, which 0.6.0 lacks.
- **Likely cause.** `refinement.refine_difference` fits the variable star as a constant one.

## K467: Fluxes are low after a tracking jump

- **Trigger.** The telescope jumps by (4, 3) pixels, so that each star has a second image with 40% of its light.
- **Effect.** Fluxes are 8% low, with a mean pull of -4.4 and no flag.
- **0.6.0.** A **regression**: its fluxes are 0.3% low.
- **Likely cause.** `photometry._fit_shapes` takes ring medians, which ignore one-sided light.

## K468: A star cluster makes the stated limit of the whole detector shallow

- **Trigger.** A cluster of 400 stars covers about a tenth of the frame.
- **Effect.** The limit is 2 magnitudes brighter than without it, although about 90% of the sources over a magnitude fainter than the limit are found, at `snr` 15.
  Median losses in other fields: 2.6 magnitudes with saturated stars, 1.9 at FWHM 6 to 9, and 3.3 when crowded.
  `docs/gateway-api.md` and `plugin/interface.py` describe the limit as that of a "typical" position.
- **0.6.0.** Not compared.
- **Likely cause.** `sensitivity.estimate_limiting_score` takes the 97.5% quantile, which also makes the published completeness true by construction.

## Finds without an ID or a test

- The real JWST pair (NIRCam F200W stamps of programs 2561 and 1324) gives 9 alerts, 6 of them unflagged, all of low reliability. 0.6.0 gives 5. The result is no worse, by a plain smoothed difference of the two files.
  Four alerts are common to both. Two new ones are point sources on galaxies that faded by 14 and 7 sigma, at (234, 646) and (733, 256), and one is a diffuse patch of 4 sigma at (251, 452).
  0.6.0 reports these three only with the roles exchanged. One, at (69, 894), is a diffraction spike, and is flagged. The last, at (145, 892), is noise with a reliability of 0.006, whereas the noise
  that only 0.6.0 reports, at (169, 516), has 0.5.
- `docs/benchmarks.md` sets the purity of *unflagged* alerts beside that of *all* alerts of 0.6.0 and sep, which favors this version.
  On 1,000 fields from other seeds, purity is 99.51% (unflagged) against 97.38% (all) in a nebula, 99.26% against 98.57% in varying seeing,
  and 99.83% against 99.70% at low counts.

## What the tests measure

The tests use a smaller generator, `tests/pipeline/moffat_frames.py`, and reproduce each find after the fixes of K450 and K451.

| ID | Measure | Control | Trigger | Required |
| --- | --- | --- | --- | --- |
| K460 | Unflagged false alerts in 6 frames | 0 | 18 | 0 |
| K461 | The same in 3 frames, for each variant | 0 | 55 and 59 | 0 |
| K462 | Error of `referenceMagnitude` | passes | 1.8 | under 0.3 |
| K463 | `referenceDistance` | passes | 10.0 | 1.0 to 2.0 |
| K464 | The gap's circle contains the detector's center | yes | no | yes |
| K465 | Mean pull in 3 frames | 1.4 | 7.0 | within 3 |
| K466 | Root mean square of the pulls in 40 frames | 0.8 | 2.0 | at most 1.25 |
| K467 | Mean pull of 16 sources | 0.5 | -6.7 | within 1.25 |
| K468 | Limiting magnitude | 20.6 | 18.6 | over 19.6 |
