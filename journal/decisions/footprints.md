# Flags, calibrated fluxes and footprints (K399, K400)

## Problem

A light curve in counts fell while its source rose, because the transparency had changed. A search at a failed detector was complete and empty. Doubts were free text
about a whole detector, so no filter could test them.

## Alert fields

`flags` is stored as 16 bits. Records have a list of names. Tables and filters have the names joined by commas, so CSV, VOTable and the text operators needed
no new type, and `flags.NAME` is checked when the filter compiles. A tuple would have kept `Alert` hashable, but fastavro reads a tuple in a union as a branch name, so users' own
writers would have failed. `Alert` hashes its ID instead.

`calibratedFlux` could be derived from `magnitude`, which would save 8 of 66 bytes. We store it, because `pow` may round differently at two gateways, and
`alerts_digest` would differ. A client of 0.6.0 sends version 4 and gets its own records. The new fields precede `extras` and the cutouts, so only a plain alert is a prefix of the new record.

The error of the flux scale enters `magnitudeErr` and `calibratedFluxErr` only where the zero point comes from the reference through that scale (K287).

## Footprints

They are a trailing field of `DetectorResult`, which nodes of 0.6.0 skip. With 189 detectors and 9,941 alerts without a zero point, flags and footprints grew a batch from 377,740 to
383,126 bytes. A detector took 16 to 21 ms of CPU time, against 16 to 20 ms with 0.6.0, on a shared machine.

A crashed worker reports nothing, so the pool runs a second job that reads only the headers of a failed detector. A missing file has no task, and the ledger that assembles
the batch has no WCS. Corners from earlier results would make a batch depend on more than its manifest and its results, so they stay unknown.

## Searches

| Where the gaps are kept | Outcome |
| --- | --- |
| Read from the batch headers | They have no positions, and a search of all time would read every header. |
| The footer of each index file | A dead CCD gives a gap in every image, and all would stay in memory. |
| Rows of the index with the cell -2 | Chosen. They sort first, merge with the alerts, and have the same checksums. |

A search compares each gap's circle with its own HEALPix ranges, and then the polygon of those that remain. The ranges that only save reads reach up to four radii from
a cone, so this test uses finer ones. Unknown corners would warn every search of the sky, so such a gap is confined to the surroundings of the
image's other detectors, less those detectors. That assumes that detectors are at most 1.5 diagonals apart. The index grew from 61 to 78 bytes for each random alert, and has a new version.

A result with such a warning is still complete: it has every published alert, and no other gateway has more.
