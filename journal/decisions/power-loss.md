# Power loss and a destroyed site, on separate machines

`kill -9` keeps the page cache, so it cannot show that custody follows the sync. This run used virtual machines whose
data disks drop unsynced writes when their power is cut. Commit 0f0f606, deployed from the bundles of `polaris init`:
two machines a site, MTU 9000, 150 ms and 1% loss on the ocean.

## Method

Letting the cluster restart and then running `polaris verify` would have proved little: a site that lost a file would
fetch it again from the other one. So the ocean was cut, which left exactly two copies of each saved image, and each
disk was hashed after the power cut and before any node restarted.

Three clients submitted images (four random files of 300 kB) back to back with `wait=saved` and logged each reply.
Every power cut therefore came within a fraction of a second of custody signals and "saved" replies.

| Power cut, whole site | Images reported saved before it | Their files absent or different at that site |
| --- | --- | --- |
| base | 166 | 0 |
| summit | 339 | 0 |
| base | 478 | 0 |
| summit | 563 | 0 |
| base | 668 | 0 |

After the last cut base stayed off and both summit machines were destroyed, so the disks of base held the only copies.
Two empty machines replaced the summit, base was started and the ocean healed. `polaris verify`, tried every 10 s, passed
after 76 s with 669 images and 669 batches at each site (one image was in flight at the last cut). The files of the 668
saved images matched the clients' own MD5 digests at all four sites.

## Repeat with the store process

The store later moved to [its own process](store-process.md), with group commit, so the test was repeated at f125570 with
files of 20 kB to 1.5 MB. The five cuts came after 90, 201, 354, 453 and 608 saved images, and no file was absent or
different. After the summit's destruction `polaris verify` passed in 58 s, and all 611 images matched the clients'
digests at all four sites.

## What this does not show

On these disks any fsync also saves all earlier creates and renames, and no 4 KiB block is ever half written. A missing
directory sync or a torn block would not have been caught here.

## With three ledgers a site, under load

Commit c15569b on 51 machines: seven relays a site, three of them with a ledger, twelve gateways and 5,000 subscribers. The
data directories and `credentials/membership/` were on the disks that drop unsynced writes. 170 images of 60 MB arrived 1.15 s
apart. One run, with one cut of each kind:

| Power cut | Off for | First commit at `base` after the processes started | Slowest image, to its last subscriber |
| --- | --- | --- | --- |
| The first host of `base`, with a ledger and a relay | 10 s | Publishing never stopped | 4.8 s, a crowded image just after the restart |
| All of `summit` | 5 s | 6.4 s (target 4 s) | 17.8 s |
| All of `base`, with its gateways | 10 s | 6.9 s (target 4 s) | 21.5 s |
| All of `main`, with its gateways | 8 s | `base` published meanwhile | 3.1 s |

Every subscriber received every batch once, and all 680 copies verified. The disks were not hashed before the restarts, so
unlike the runs above this one would not notice a lost file that another site replaced.

After the summit's cut, the one camera process uploaded the waiting images out of order, and needed 15 s to catch up. After that of
`base`, the first image's files were complete 3.5 s after the start, and processed 3 s later. `base` then still waited up to 3 s for
`main`, which was receiving the same backlog. With five relays a site and earlier commits, the first batch took
[11 to 16 s](bulk-pause.md).
