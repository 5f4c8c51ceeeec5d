# Suspected bugs

A lead that reproduced has a bug ID and a file of its own. This page records the rest.

| Lead | Reproduced as | Tried without a bug, or not tried |
| --- | --- | --- |
| L1 | K2 | |
| L2 | | Listings and statuses agreed on "saved" in 31,188 comparisons over 52 simulated schedules, which had no rivals. |
| L3 | K20, K23, K27 | The second publication was tested with a whole image, not a partial one. |
| L4 | K123 | |
| L5 | K176 | See the histories below. |
| L6 | K47, K124, K125 | Lagging buckets at real size need several machines, and were not tried. |
| L7 | | `reference add --json` printed its warning in 7 of 7 runs. Audit seeds 921 and 923 were not repeated. |
| L8 | K50, K51, K126 | Past the preallocated votes of a full disk, 6 of 12 images waited with the cause named, and committed within 2 s of new space. |
| L9 | K144, K148 | After a restore of every data directory, a repeated image got its batch in 0.7 s. A connected subscriber received the ID again, because every site had forgotten it. |
| L10 | K67, K76, K112 | |
| L11 | K141, K142, K164 | |
| L12 | K104 to K107 | |
| L13 | K108 to K111 | |

## Unexplained

All of these come from a machine with a load average of 50 to 180 on 32 cores.

- With relays of 8 MB, each of several fault histories had about a dozen statuses that called an image held at `summit` or `base` although
  its files were gone just afterwards. Six of eight that were examined coincided with an eviction. Release 0.5.0 had five in one run.
- The same histories ended with a `verify` that found files missing at the summit, probably from K165. They also had images that waited
  over 60 s with a path up: 4 with release 0.5.0, 5 before the fix of K173, and 19 after it, in one run each.
- One history had three late deliveries with `late=false`. Under overload, another run of release 0.5.0 had 393 that were 1 to 3 s late without the flag.
- A coordinator that reused a partial image's ID within 10 s once mixed two exposures, and was told saved.
- A watched late file of a rival image once became a partial `ID+2`.

## From reading the code, not yet tried

- A plug-in that imports, and then crashes in every run at only one site, may fail its detectors although the other site has results.
- Since the fix of K63, a rolled-back vote log may give two batches without a rival.
- The fix of K145 may suppress the alerts of a mislabeled rival that is submitted again with the right labels.
- The watcher may attach the next exposure's early sidecar to the previous image.
- One very large file may be refilled and evicted without end, because a refill assumes that files spread evenly over relays.
- A generation that a node knows only from its configuration is not recorded, so an outdated bundle may readmit a replaced host.
- `fetch` may say that a site knows no image while the bucket cannot return its manifest.
