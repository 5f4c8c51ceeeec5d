# The commit with three ledgers a site

## Problem

With one ledger a site, one dead host stopped the survey. With the summit's ledger down for 75 s, none of 15 images was
accepted. With base's down during an ocean outage, none of 15 was published.

The rules came with their own models: a site votes through one coordinator and one sibling, the proposer's site votes
first, and a replica recovers from its siblings. This entry records what the rules left open. The one rule that we
changed has [its own entry](outage-restarts.md).

## The coordinator keeps no state

The first sketch kept a table of open site votes, with timeouts. It is not needed. A coordinator asks its siblings only
after its own vote is synced, and the request carries its incarnation and the proposer's name. A reply that echoes the
incarnation therefore proves both votes, and the coordinator forwards it. The proposer's polls drive every retry.

The price is that both siblings' replies cross the ocean. They are about 100 bytes each, and the second covers the loss
of the first.

A promise must report the pair's higher accepted proposal. If that is the sibling's, the coordinator lacks the bytes, so
the promise names their holder. We considered asking the own site again under the same ballot when that holder dies. That
would complete the own site's vote after the other site's, which is the order that the counterexample "both sites vote in
parallel" forbids. The proposer starts a new ballot instead.

## Base confirms only after its site has voted

Base learns of main's batch one ocean round trip early by running its own ballot with the summit. With one ledger, that
ballot started as soon as the register held a value. With three, its small prepare would overtake the large accept on the
way to the siblings, and they would reject main's ballot. It now starts when the coordinator has completed the site's
acceptance.

## The active replica

| Option | Why not |
| --- | --- |
| The first replica that the transport calls live | A ledger with a full disk or a stuck thread stays connected and sends nothing. A returning replica with an empty disk would take the work back. |
| Ledger heartbeats with a 0.7 s timeout | They come from the thread that syncs, so one slow fsync would move the role. |
| Both (chosen) | The transport's stall signal shows a dead or paused process in 0.63 s, and heartbeats show a silent ledger in 2 s. The role is sticky. |

Our first version judged a sibling by the arrival time of its heartbeat. A paused replica that resumed then read its queue
of old heartbeats, found nobody active, and took the role back. It now judges by the time of sending.

With all-to-all heartbeats, inventories and advertisements, twelve ledgers would send over 400 messages a second across
the ocean, each in several copies. We estimated that at a third of the stand-in's 10 Mb/s backup, and did not build it. Only
active replicas talk to other sites, and they speak for their siblings.

## Gateways do not fail over

A gateway could follow one local ledger and move on silence, which costs 0.63 s. Instead every local ledger pushes each
fresh batch. That costs two more copies of about 400 kB on the site's network, and no time. A replica that refills an
empty disk would have pushed its whole history in the same way, so a passive replica pushes only batches within their
deadline.

## Stamps are stored

Stamps used to live in memory, where losing one only cost time. Under the outage rule, an image without a known token
needs the summit's vote. A restart at main followed by the loss of the summit would then have blocked an image that main
and base can decide. Each register therefore stores the stamp, and a proposer that lacks one asks for it. A summit with
4,000 unsent images has 4,000 such registers. Scanning them costs 35 ms twice a second, and a recovery reply has 875 kB
before compression.

## Rolling upgrade

A base ledger of release 0.3.0 does not know that an outage token requires the summit's vote. It could commit with main,
be upgraded, lose its disk, and vote again with the summit. The summit therefore issues outage tokens only after a
heartbeat has shown that base is upgraded. An old main needs no such care: the flag travels inside the stamp's dictionary,
which it passes on unread, and the upgraded base refuses to vote for it.

We upgraded a running cluster site by site in the orders summit, base, main, archive and main, archive, base, summit. After
each step we sent an image, a resubmission, and an image after a restart of base in an ocean outage. All 26 batches arrived.

## The simulator's check had to become stricter

"The bytes are at two ledgers" is true of two siblings. The check is now that most ledgers of two sites hold a published
batch, where a replica counts while its loss lasts. Eight of the ten counterexamples trip it at the step that loses the
vote, long before a second batch appears. Three of our first scripts passed with their bug. In two, the proposer's retry
had given the value to the third site. In the other, the bug also changed which replica coordinated.

Whole-system schedules with three ledgers found a fault that commit schedules could not: only the active replica
scrubbed, so bit rot in a passive replica's batch files was never found (5 of 60 schedules).

## A site that could not vote blocked the other two

The promise audit stranded 45 images behind dead hosts, and the rules explain only images without an eligible quorum. We
gave the simulator that exact oracle. One schedule in 8,000 failed: base had one dead and one ineligible replica, so its
ballots never left the site, but its own ever higher promise rejected each prepare of main. A rejection is not silence, so
main never asked the summit. A replica now proposes only while most of its site may vote on the image. Our first guess, that
a part of the stamp had not spread, fixed nothing in those schedules. We kept its repeated stamp request, because the
extension otherwise depends on messages that are sent once.

## Measurements

`benchmarks/host_failure.py` at 6c70b90: 60 MB frames, three relays and three gateways a site, packet-level links with MTU
1500, and all 30 nodes on one otherwise idle 32-core virtual machine with a disk. Each fault was run once.

| Healthy links, median of 10 images, alternating | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| One ledger a site | 1.45 s | 1.44 s | 1.54 s |
| Three ledgers a site | 1.69 s | 1.56 s | 1.65 s |

Three ledgers cost 0.11 to 0.24 s, which misses the target of 0.1 s. Eight more ledger processes decode every relay report
on the same cores, and we did not separate that from the extra steps of the vote.

| Latency with 5,000 subscribers | Pause | Restart | Empty disk | Dead for good |
| --- | --- | --- | --- | --- |
| A summit host | 2.95 s | 2.95 s | 2.51 s | 4.64 s |
| A base host | **5.73 s** | **9.72 s** | 3.71 s | 3.95 s |
| A main host | 3.54 s | **5.99 s** | 3.86 s | 3.82 s |
| A summit host, in an ocean outage | 1.52 s | 2.29 s | 2.58 s | 4.32 s |
| A base host, in an ocean outage | 3.81 s | 3.18 s | 2.96 s | 2.55 s |

No ingest failed, and every batch and copy was right. Three faults missed 5 s. Main published all three, after base had
extended its wait for main, and the virtual machine lost 249 core-seconds to its host during that run. We did not trace them.

After a whole site's restart, its first batch took 4.24 s at the summit, 4.47 s at base and 2.29 s at main, against a target
of 4 s. At commit 2d1acca, 100,000 commit schedules with mixed site sizes and dead hosts had no violation.

## Earlier benchmark figures

[The conventions](baseline.md#conventions-of-earlier-benchmark-figures) define the machines and the notation.

`host_failure.py` runs three hosts a site, each with a ledger, a relay and, at `base` and `main`, a gateway. A fault hits the host of
the site's active ledger at a random time up to 0.9 s after readout. These figures are for 60 MB frames, packet-level links and six
subscribers, on an idle 32-core machine with a disk, at b8ce9f4. Each cell has **two runs**, and gives the seconds that the fault added
to the median of the run's healthy images: 1.59 and 1.70 s, or 0.89 and 0.86 s in an ocean outage. A cost is negative when the fault makes
`base` publish without waiting for `main`.

| `hosts`, target 1 s | Paused | Restarted | Emptied | Dead for good |
| --- | --- | --- | --- | --- |
| A `summit` host | 0.01, 0.39 | 0.95, 0.35 | -0.03, -0.19 | 0.17, 0.52 |
| A `base` host | 0.47, 0.45 | -0.17, -0.10 | -0.09, -0.26 | 0.15, 0.03 |
| A `main` host | 0.57, 0.24 | 0.00, -0.31 | 0.59, 0.43 | **1.12, missed**, 0.53 |
| A `summit` host, with `--outage` of the ocean | 0.35, 0.22 | 0.51, 0.14 | 0.33, 0.18 | 0.42, 0.17 |
| A `base` host, with `--outage` | 0.88, **1.03, missed** | 0.45, 0.58 | 0.31, 0.40 | 0.60, 0.77 |

| Measure | Result | Target | Method |
| --- | --- | --- | --- |
| Images on healthy links that `main` supplied | 29 of 29 | 95% | Every run in this section |
| Latency that three ledgers a site add to one | 0.18 s | 0.1 s, **missed** | `healthy --ledgers-per-site 1` and `3`, medians of 10 images, one run |
| First batch after a restart of all of `summit` | 4.10 s | 4 s, **missed** | `sites`, from the start of the processes, with three images waiting, one run |
| The same for `base` | 4.71 s | 4 s, **missed** | The same |
| The same for `main` | 2.69 s | 4 s | The same |
| Longest gap between batches in the upgrade from release 0.4 | 3.5, 3.5, 3.2 s | 15 s | Printed by `pytest -rP tests/deployment/test_upgrade.py`, with small frames on a loaded machine; the second run had three ledgers at `summit` and `base` |
| Time until a restarted ledger votes, with 3.65 million batches and 4,000 open registers | 0.45 s | 2 s | `commit_recovery.py`, without a network or the start of the process, one run |
