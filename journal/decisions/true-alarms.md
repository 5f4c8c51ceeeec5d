# Alarms that stay true

**Problem.** Operators who used release 0.4.0 saw alarms without a fault, faults without an alarm, and advice that pointed at
the wrong cause. Most cases were one mistake: the model treated the absence of a report as a fact.

## The false deadline alarm

`overdue_count` was the images without a known batch, less the fresh ones. The first set is refreshed at each tick (50 ms) and
the second at each step, so an image that had just committed was in the first and not in the second. Delaying the alarm by a
second would have hidden the symptom. The count now intersects with the current set, and checks the age of the newest 64.
That check showed a second false alarm: a supplementary image has its parent's readout time, so every `reprocess` was overdue
from its first moment. Its deadline now runs from its manifest.

## Down, or only cut off

A dashboard at `main` during an ocean cut said that `summit` and `base` were down and that no site published, while `base`
was publishing on time. Only a refused connection shows that a process is dead; a timeout shows nothing. A site is therefore
`down` only if every ledger and relay refuses, and otherwise `unknown`. Gateways do not count, because they answer over the
public internet from beyond the cut. Counting them made the far site look alive with three dead ledgers, and the advice would
have been to replace three healthy hosts. The cost is that a site without power is also "down or cut off".

## The on-time share without the summit

| Option | Result |
| --- | --- |
| The dashboard remembers the images of a site that has gone silent | It then disagrees with `polaris status`, and with itself after a restart. |
| The share is unknown while any site is silent | A dead archive would hide a figure that it cannot affect. |
| **The share is unknown while no summit ledger answers** | Chosen. Only the summit can have images that nobody else knows. |

## Noticing a dead watcher

| Option | Result |
| --- | --- |
| An alarm when no image has arrived for a while | It fires every morning and under every cloud. |
| The watcher serves metrics | It needs a port and a server certificate on the camera's host, and `polaris status` would not know of it. |
| The configuration lists the watchers | The default deployment would have no alarm. |
| **The watcher sends heartbeats, and the summit's ledgers remember it** | Chosen. It needs a command to retire a watcher. |

A clean exit does not retire a watcher, because `systemctl stop` before a night is the mistake that the alarm is for. Cameras
that watch a new directory each night would collect dead names, so a new name from the same host supersedes the silent ones.

## The empty mount point

A relay cannot tell a new disk from a missing one by looking at the directory. It records the directory's mount point outside
that directory. A mount point that has moved up the tree is critical until it is corrected. An emptied directory is a warning only
while older files are missing, since the documented disk replacement must end in a healthy cluster.

## Repaired images

The first rule compared counts: as many detectors subtracted later as were lost. An undeclared late file then "repairs" a
detector that is still failed, and `reprocess --problems any` would skip the image. A batch's outcome now names the detectors to
retry, and a supplementary image's names those that it completed. Only missing files, which may have no name, and batches indexed
by release 0.4.0 are still matched by count. The names cost about 1.3 kB for an image in which all 189 detectors failed.
