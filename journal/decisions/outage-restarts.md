# Restarts while main is unreachable

## Problem

A single ledger recovers only with both other sites. While main is unreachable, a restarted ledger can vote only on images
whose stamp names it. Two stress cases stranded images that had never reached base:

| Case | Release 0.3.0 | Now |
| --- | --- | --- |
| Main is destroyed, and base's ledger is down for 20 s, or loses its disk | Up to 22 images wait for main | 0 of 50 wait |
| The summit is cut off for 20 images, its ledger restarts, and only the link to base heals | The backlog waits for main | 0 of 20 wait |

## The first case: a wider outage token

The manifests had left for the archive through base's relays, so they were stamped with the dead process. The outage token
makes every replica of base eligible, and requires the summit's vote. The rule issues it when base is reachable and main is
not, which misses exactly this case. In the rule's model the flag is an arbitrary bit, so safety does not depend on when it
is set. We set it whenever main is unreachable.

## The second case: no given rule helps a single ledger

The token names the summit's previous process, so the new one may neither vote nor extend the stamp. That is not an
oversight. The summit and base cannot tell a plain restart from this history: the link healed, main and the summit
committed while base's ledger was down, and the summit's disk was rolled back.

| Option | Verdict |
| --- | --- |
| Accept it, because three ledgers recover locally | One ledger is the default of small deployments. |
| A second kind of token, which requires base's vote and makes the summit always eligible | Safe by symmetry. But an image without a token would then need both the summit and base, so one dead ledger at base would block every resubmission. |
| Record the restart outside the data directory | A node's state must be in its data directory, and a host's snapshot would include the record. |
| Use the summit's relays as witnesses (chosen) | They are separate processes with their own memory, and no manifest leaves unless one of them runs. |

A single ledger marks the image at one relay before the release. After a restart, it may extend the stamp if every relay is
still the process that the token names, and none has a mark. One relay to write and all to read keeps the release working
with any single live relay.

`tests/publication/test_release_model.py` explores the rule exhaustively, with unlimited restarts, late requests and
resubmissions: 303, 4,991 and 80,895 states for one, two and three relays, and no wrong extension. Dropping any of its four
conditions gives one. The simulator has the script for "one unmarked relay is enough". The model assumes that the list of
summit relays does not change between an image's token and its release.

## The first attempt still stranded six images

On a running cluster, 14 of the 20 images committed. The first six had been sealed in the three seconds during which the
summit still counted base as reachable, so they were marked and sent into the dead link. The simulator's test had waited
for the cut to be detected, and missed this.

Marking now waits for the reply to a probe that was sent after the seal. That adds one round trip to base, 2 ms, and two
steps of the ledgers. Only an image that is sealed within that round trip of a cut is still marked in vain.

## What remains

If the whole summit restarts in an outage, no witness survives, and its backlog waits for main. A resubmission without a
token waits too while base is unrecovered. In both cases the reachable nodes cannot exclude an earlier commit with main.

## Ledgers that start seconds apart

The promise audit found six new images that waited 77 s after a power cut of the summit and base in an outage. Our tests had
started all ledgers at once. The first summit ledger issued tokens that named no sibling, so the summit could not vote. It
had not heard from base either, so it withheld the outage flag, and then released the manifests when it knew one base ledger.

A configuration with three ledgers now implies support for the flag, and a release without it waits for a majority at a
processing site. For the token we looked for a rule that needs no wait. Letting a token's only summit replica be its sole
witness fails: a resubmission has no token, so two siblings could release it without that replica. With one host running,
no witness can survive a fault. The ledger therefore withholds tokens for at most 20 s, which is within the ingest client's
retries, and then takes the pixels anyway.

## Pixels before the token

That wait broke the promise that the summit always takes pixels. So did admission, which kept a new summit ledger from
serving anything until both siblings had answered, and a replaced single one until the ocean returned.

| Option | Verdict |
| --- | --- |
| Seal at once, and let the ledger attach a token later | The client may retry at a sibling meanwhile, so the ledger cannot know that no vote came first. |
| A declaration with a flag that forbids sealing | The flag would have to survive replication, restarts and inheritance between submissions. |
| Plan the upload without recording anything (chosen) | To the relays this is a ledger that has lost a declaration, which they already handle. Nothing can be sealed, so the token still precedes every vote. |
| Admit the first ledger of a site without replies, and the others with its reply | Built, and dropped. A first host that is reinstalled from an old bundle would vote with a sibling's replaced predecessor. |
| Run an unadmitted summit ledger, and drop its messages to and from all but its relays (chosen) | To the protocol this is a partition, and those are unlimited. |

The files are durable at the summit at once. The call still returns only with the manifest, after at most 20 s. "Saved" could
not come earlier in any design, because a manifest leaves only with a sibling's mark.
