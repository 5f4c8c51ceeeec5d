# One second copy, and repair by risk

## Problem

A night's run lost 680 saved files. Each site had one copy, so four dead hosts took the files that they shared. The first fix made a site
refill at once if another site also listed the object as unavailable. It failed on a running cluster (30 of 60 files lost, hosts dying 30 s
apart): the condition was an intersection over the *reachable* sites, which is vacuously true for those that cannot be heard. No repair
can help when the hosts die together, either.

## Counting

The special cases (two unavailable sites, the 64 newest unsaved objects) became one number: the complete copies that reachable sites report
now. A site waits for a relay only if three other *sites* have the object. Counting a second copy towards the three would have been within
the promise, but the only gain is a transfer saved after a restart.

The wire format has two urgencies for files that no batch needs, and release 0.4.0 rejects a third. So the lowest count that is present gets
the higher one, and a sender now accepts a demotion between the two.

Lost objects filled the window of their class (a receipt took 215 s instead of 0.4). A separate window for objects without a holder is not
enough: at the summit a new object has no holder either, until its first share query. An object therefore changes windows only when a query
has found it incomplete. The same run then took 11 s on a machine with a load of 40, with 9,400 surviving files of the lost images ahead of it. The
old retry also restarted from the oldest object every 30 s, so later ones could starve; a pass now runs to its end.

## Where the second copy goes

These options were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| Two copies at every site | Eight copies instead of five. |
| Always at `summit` or `base` | Works in an outage, but both evict, so old images would end with two single copies. |
| Always at the archive | Nothing during an outage or on the backup link, when an image has only two sites. |
| Wherever it was made first | No handover, but the small disks fill with second copies, and each release opens a gap. |
| A coordinator assigns it | One more thing to elect and to lose. |
| **A fixed ranking, evaluated by each site from inventories** | The copy moves to the archive without a gap, and no message carries a promise. |

New images use staggered timers and ignore other sites' plans, because a site that plans and then stalls must not cost the minute. Old
images have no deadline and are many, so a site leaves those to a preceding site that lists them as planned.

An unreachable site's copy does not count. That costs copying inside `summit` during each long outage. Trusting the last inventory would
avoid it, but would leave everything unprotected after the archive is destroyed.

## What a second copy nearly broke

- **Double transfers.** A request went to every relay of a site, and each holder sent the file. With a second copy at `base`, a backlog would
  have crossed the ocean twice. Requests for such objects now go to the first live relay of each file's ranking, and to all only when stalled.
- **Ten years of manifests.** With one owner dead, every object under a two-copy rule was irregular and needed its manifest, at 43 objects a
  step. "All hosts but one claim it" is a set operation.
- **A flickering receipt.** Relays change from one rule to the other at different times, and the object was unevaluated until the end of the step.
- **Small objects.** A relay that gets only a second copy of a one-file object would have kept its eviction record for ever.

## Found after it landed

- `ingest --wait saved` still counted the last inventory of a destroyed site. The milestone now needs two current receipts.
- Releasing a second copy could first need a move to a full relay, and eviction waited 30 s for that. A release for space now deletes what it can and moves nothing.
- A backup task's copy on a file's second owner looked like a placed second copy, and stayed for ever.

## Upgrade

One watermark for everything would take an archive that is 60% full to 85% on its first day. Images from before the upgrade stop at 50%.
Readout time cannot identify them, because a client may give any, so the ledger stores the set of objects that it admitted itself. A ledger
that loses its disk treats all as new, and those copies still yield to every other file.

## One site, between images

With 6 GB frames on 16 machines the archive had an image only after 25 to 60 s. The staggered timers (5 s, plus 10 s for each preceding site)
then started `main` at about 32 s, `summit` at 34 s and `base` at 44 s, because none counted another's unfinished copy. That was three copies
instead of one, and the first two began at the next readout ([real-size.md](real-size.md)).

| Option | Verdict |
| --- | --- |
| Pause chunks to siblings in the transport while a large image arrives | Built first, and deleted. It had no measured gain, ended before a slow image did, and left all three copies. |
| Longer timers, aimed at the gap after the *next* image | Leaves 20 s for the copy, and fits only one cadence. |
| **Start after the image's own batch, at the one site that has announced it** | Built. The gap follows from the batches, so it needs no configured cadence. |

The price is that a site which stalls after its announcement delays the copy until 40 s after "saved", instead of 15 s. A copy that `summit` made
no longer moves to `main` on its way to the archive. Its release reads the first copies again, so it also waits for a gap.
`test_one_site_copies_an_image_and_only_between_images` plays a 35 s cadence in the simulator. The effect on separate machines is not measured.

A benchmark once listed a copy at `main` that was gone when it read it. A site deletes a surplus copy only after the owner has read its own, so
the file was still there, on another relay. `polaris fetch` asks the relays in turn, and could miss a file that moved to one that it had already
asked. It now asks those a second time.

[K765](../bugs/storage/k765-evicting-summit-makes-no-second-copy.md) has the later limits of space, and [K766](../bugs/storage/k766-restart-delays-second-copies.md) the timeout across restarts.
