# Suspected bugs

A lead that reproduced has a bug ID and a file of its own. K252 to K255 are unused. This page records the rest.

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

- The histories with relays of 8 MB gave K165, K199, K200 and K212. With those fixes, `verify` passed in all six runs, and the last run without
  faults passed every check. Runs with faults still fail two checks:
  - "Held" within 1.4 s of an eviction's deletion, 11 times in the last run: 7 at a ledger that was cut off from the site, and 4 in requests
    that began before the deletion.
  - Waits over 60 s, 4 in the last run. The traced ones were refused for lack of space, because references and partial images took over half of
    the summit's 16 MB. One run without faults, at a load average of 150, had 15.
- One history had three late deliveries with `late=false`. Under overload, another run of release 0.5.0 had 393 that were 1 to 3 s late without the flag.
- `reference add` once returned while `base` was down with erased disks, and the three other sites held the reference.
- `--resubmit` once joined another camera's declaration, and kept waiting for that camera's sidecar.
- After a catalog loss, a summit once held 152 images, where its `capacity_gb` allows 108.
- Files that a watcher of release 0.5.0 had saved, and that then moved, got no notice in two of two runs.
- A watched mosaic once became no image when every detector had been previewed first.
- After a refused reference, `reference add` of the confirmed files by release 0.5.0 once exited with 75.
- While a rival waited, `status ID` once combined its readout time with the winner's batch.

## Seen outside a cluster

- At 39d0d44, one of 1,000 whole-system schedules fails P4 (`polaris simulate --seed 20180`). Most ledgers of `base` are down, a summit host was
  replaced, and the summit has restarted. The last prepare requests of `main` get no reply from it. Whether this is a wait of K63 was not determined.
- Undersampled, shifted stars (sigma 0.35) gave 37 false alerts without a warning, mostly of low reliability.
- Seeing that varies over a frame biased fluxes by 25%. Faint stars biased a zero point by 0.3 magnitudes, with a warning.
- A column `Right Ascension (h)` is read as degrees, with a warning.
- Poisson sky of 0.02 to 0.3 counts gave up to 5 false alerts in 400 by 400 pixels. Moffat stars can get a false "may be too bright" warning.
- A padded pair of 85 megapixels at `-q 1` takes 13 s of CPU time to read and mask, of the 18 s that its compressed size allows.

## From reading the code, not yet tried

- A late file that reaches a rival image just before its copy under another ID is sealed may get alerts twice.
- A wait that names only an ID may succeed at a summit ledger that is cut off from the only one that knows a loser without uploads.
- A summit that rebuilds from its bucket, or a new ledger that has never listed its bucket, may answer 404 for an image that is only there.
- Watched exposures that are under 5 s apart may mix after a dropped detector.
- A spooled exposure may lose the non-constant frame of a stuck detector to the next exposure (K241).
- A watched mosaic may get no alerts under a reused path, if its first image repeats and no other has a usable sample (K232).
- The wait of at least 10 s for the other site's result may make an image of 50 to 60 s late (K195).
- Two declarations at different summit ledgers within milliseconds may both get the last free space (K249).
- The sidecar of a saved exposure whose directory is renamed may join a new exposure that arrives there.
- `verify` may ignore an unreachable sibling ledger.
- A reader who was added after a restored backup of `deployment/` may have to be added again before `revoke-reader` accepts the name.
- Quantized padding at the sky's level that is under about 56 pixels wide may stay unmasked without a warning.
- Wide defocused rings without any paired source may still be registered by their hot pixels.
