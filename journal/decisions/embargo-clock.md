# The clock of embargoes

A clock step is in the fault model, and one ended embargoes (K774). The options were compared by the faults that each leaves. Nothing was measured.

| Option | Verdict |
| --- | --- |
| Monotonic age since the declaration | An embargo outlasts reboots, and a site can get an image days late. |
| The wall clock at the start of the process, advanced monotonically | A host that boots with a wrong clock discloses everything. |
| The minimum of all sites' clocks | One clock that is behind stops every release. |
| Asking another site for each request | A round trip for each cutout, and no release in an outage. |
| **The lower median of the sites' clocks, each kept as an offset from the monotonic clock** | Chosen. With four sites it tolerates two clocks that are ahead, or one that is behind. |

Samples travel in the batch advertisements, which already reach every ledger and gateway. They are sent only if a program is defined. A relay takes the time from the status that it fetches anyway.
The start is the later of the summit's clock and the upper median, so every error prolongs an embargo. We did not let the median correct a summit that is ahead, because restored samples lag.

## Costs

- An isolated site loses nothing while its processes run. A ledger stores its samples every 10 s, so after a restart in isolation embargoes there last longer by the downtime and up to 10 s.
  With an empty disk, it keeps every embargo until it reaches another site.
- During the upgrade from 0.7.0, an upgraded node keeps ended embargoes until ledgers of two sites run the new release.
- A summit that restarts in isolation with a clock that is behind records a start that is early by at most its downtime. If it has also lost its disks, nothing corrects its clock.
