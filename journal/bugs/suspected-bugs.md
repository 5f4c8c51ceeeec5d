# Suspected bugs

A lead that reproduced has a bug ID and a file of its own. K252 to K255, K335 and K340 are unused. This page records the rest.

| Lead | Reproduced as | Tried without a bug, or not tried |
| --- | --- | --- |
| L1 | K2 | |
| L2 | | Listings and statuses agreed on "saved" in 31,188 comparisons over 52 simulated schedules, which had no rivals. |
| L3 | K20, K23, K27 | The second publication was tested with a whole image, not a partial one. |
| L4 | K123 | |
| L5 | K176 | See the histories below. |
| L6 | K47, K124, K125 | Lagging buckets at real size need several machines, and were not tried. |
| L7 | | `reference add --json` printed its warning in 7 of 7 runs. Audit seed 921 passed at 20dca5e on 32 cores (see K64); 923 was not repeated. |
| L8 | K50, K51, K126 | Past the preallocated votes of a full disk, 6 of 12 images waited with the cause named, and committed within 2 s of new space. |
| L9 | K144, K148 | After a restore of every data directory, a repeated image got its batch in 0.7 s. A connected subscriber received the ID again, because every site had forgotten it. |
| L10 | K67, K76, K112 | |
| L11 | K141, K142, K164 | |
| L12 | K104 to K107 | |
| L13 | K108 to K111 | |

## Unexplained

All of these come from a machine with a load average of 50 to 260 on 32 cores.

- In the histories with relays of 8 MB and faults, images wait over 60 s: 22 after K265's fix and 14 before it, in one concurrent pair of runs. The traced
  ones were refused for lack of space (K303). Those two runs flagged nine "held" statuses. Eight requests overlapped the release, and one came about 4 s
  after the driver began to kill the site.
- One history had three late deliveries with `late=false`. Under overload, another run of release 0.5.0 had 393 that were 1 to 3 s late without the flag.
- After a refused reference, `reference add` of the confirmed files by release 0.5.0 once exited with 75.
- `base` evicted some images three or four times, until 160 s after the faults had ended.
- `object_count` was 0 at relays that held files of an unsealed reference, after its seal timeout.
- `verify` exited with 1 in four of six polls during a rolling upgrade under load. Images in transit count as missing, but that was not confirmed as the cause.
- With both gateways incomplete, `polaris alerts` once used the reply of the cut-off one, with a warning, although the other had six newer batches.
- A watched dead detector's gzipped file in a reused path was once split from its image under summit faults.
- `abandon` exited with 1 before an emptied summit had listed its bucket.
- At 03be329, the case of K61 failed twice under load: the reference timed out once, and the image had no batch after 240 s once. It took 211 s at b134a68, also under load.

## Seen outside a cluster

- A padded pair of 85 megapixels at `-q 1` takes 13 s of CPU time to read and mask, of the 18 s that its compressed size allows.

## Examined, and left as they are

- Simulator seeds 20180, 40566 and 40670 were K63's first wait, on a supplementary ID. Seeds 40265, 61092 and 61191 are K303.
- An image whose first result has crashes at an age of 50 to 60 s can be late, and is flagged. The alternative is a batch without those alerts (K195).
- `verify` does not read the batches of a ledger that is down, as the manual says. Its siblings have the site's verified copy.
- A reader whom a restored `deployment/` lacks must be added again before `revoke-reader`, which fails clearly until then. The manual has that step.
- A watched mosaic whose every detector was previewed first becomes no image. Each detector has its alerts once, in its preview.
- A file that a watcher of release 0.5.0 saved gets no further notice when it moves, because that journal has no digest to verify.

## From reading the code, not yet tried

- A Python client of release 0.5.0 may be told "saved" for an abandoned file that it streamed to a summit host within a second of that host's isolation (K331).
- One exposure that becomes a rival under two IDs may get no alerts.
- A retired token key still verifies revocations, so its holder may be able to retire the current key.
- `token list` shows a token as revoked even if no gateway has received the revocation.
- The manual's steps for applying a change omit the readers' new bundles after a rotation of the certificate authority.
