# Which HDUs are searched, how they are numbered, and what a crash costs

## Guesses

**Problem.** The first rule took two unlabelled HDUs with one WCS for an image and its plane, and said nothing. A mosaic whose
CCDs all carry a copy of one WCS lost every CCD but the first. In the other direction, an unnamed variance map with noise of
its own and no WCS was searched as sky.

| Option | Verdict |
| --- | --- |
| Search every unlabelled HDU | Each transient appears again in the variance map. |
| Keep the rule and name what it skips | True, but the CCDs stay unsearched. |
| Correlate the pixel values | Two CCDs with one gradient or overscan correlate. |
| Compare the sources | Chosen, with every skip named in the batch. |

An HDU is binned by 4, and its row, column and local medians are removed. It is a plane if its bins above 6 sigma coincide
with bins above 3 sigma of an earlier image, more often than halfway between chance and always. The tests for absent and
repeated noise remain. Each HDU is compared with up to 64 earlier images, because files also list all CCDs before all
variance maps. Labelled HDUs are never decoded for this.

Two cases cannot be decided from pixels: a second exposure of the same field, and a dead CCD. Both are skipped and named. A
skip can then differ between the science file and the reference, so files with equal layouts pair by position.

CCDs that share a WCS cannot all have right positions. That also held for labelled CCDs, and the batch now says so.

## Numbers in stored batches

A batch locates an alert's extension by an index into the list of searched HDUs. Release 0.4 searches fewer HDUs than 0.3.0,
so the same index gave the cutout of another CCD.

| Option | Verdict |
| --- | --- |
| A flag in the cutout request for old batches | Wrong whenever the gateway or the relay still runs 0.3.0, and it passes through four layers. |
| Store HDU indexes in new batches | The same problem with a 0.3.0 gateway. |
| Freeze the numbering of 0.3.0, and give skipped HDUs a count of 0 | Chosen. No message changes, and every mix of releases agrees. |

HDUs that 0.3.0 did not list follow those that it did. An old alert inside a variance map still gets that map's cutout.

## Crashes and timeouts

One job for each extension would verify both files' digests once an extension. Instead the worker announces each extension
before it starts it. The announcement restarts the timeout, or a slow file would blame whichever extension ran last. From the
third failure on, the announced extension is excluded and the job runs again. Eight exclusions bound the delay at eleven
attempts. The healthy extensions before the faulty one are computed again in each attempt.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

| Not searched | How it is recognized |
| --- | --- |
| A plane that is named as one | `EXTNAME`, `EXTTYPE` or `HDUCLAS2` names an error, variance, weight, mask, preview or distortion table. |
| Any other plane of an image | It has the shape of an earlier image, and the same WCS reference point or none. And it has no noise, like a mask; or it repeats that image's noise or sources, like a variance map; or it shows no source while that image does. |
| A preview | It has at most a quarter of the pixels of the largest image. |

The last two rules are guesses, so `detector_problems` names each HDU that they skip. They spare an HDU that has a digit in its name,
`EXTVER`, or a *detector card* (`CCDNAME`, `CCDNUM`, `CCDID`, `CHIPID`, `DETECTOR`, `AMPNAME`, `AMPID` or `DETSEC`).
If two searched HDUs have one WCS and different sources, an entry says that their `ra` and `dec` may be wrong.

## The detector of a file with several CCDs

Dropping the first CCD's name, as for a lone file, would leave the file name, which changes with each exposure and so pairs
with no reference. The name is now the range, `S1..S4`. Pairing falls back to the first CCD, so references registered as `S1`
keep working. Only the largest file is scanned unless it is a mosaic, to keep header reads off the start of an upload.
