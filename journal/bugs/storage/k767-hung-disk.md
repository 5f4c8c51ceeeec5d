# K767: one hung disk stopped its site

Found by an independent tester, with `fsfreeze` on a relay of `base`. No image was saved, and `status` named nothing. Trying the other roles showed the same
at a gateway of release 0.7.0: its subscribers got no batch for the 50 s of the freeze, and health was "healthy" after 20 s.

**Cause.** Disk calls run in threads, so the event loop kept sending heartbeats and reports. Share queries waited for every reporting relay, and only verifications had a timeout.

**Fix.** Every node updates and syncs its lock file every 2 s. If that takes a third of `watchdog_timeout_s`, it blocks its event loop until the disk answers. Peers, cameras
and `status` then treat it as a paused node. Every share query now also has the timeout of a verification, which covers a single file that hangs.

| Option | Verdict |
| --- | --- |
| A flag in the relay's report | The ledger would route around the relay, but cameras, senders at other sites and cutouts would not. Ledgers and gateways would need their own. |
| A timeout on each call of the store | A verification may rightly read for minutes. |
| Exit after 10 s | A disk that is only slow would cost a restart. |
| **Pause** | Every protocol and the audit already cover it. |

**Result.** On a busy machine, the audit's new phase `hung-disks` saved images 14 s and 13 s after the freeze of a relay of `summit` and of `base`. `status` names a frozen gateway as down.

**Cost.** One `fsync` every 2 s for each node. A disk that needs over 10 s for it takes its node out for that time. `status` says "down", and only the node's log names the disk.

A relay pauses only if a sibling can take over: see [K1011](k1011-hung-relay-without-takeover.md).

**Tests.** `tests/node/test_disk_monitor.py`, and the audit's phase. The phase is no random fault, which would have changed every seed's schedule.
