# Placement of detectors on relays

An image is as slow as its fullest relay, so the 189 detectors must spread evenly. A site also grows over ten years,
and a resize that moves most of a petabyte archive is not a procedure that anyone would run.

| Relays | Even share | Fullest relay: rendezvous hash | index mod N | chosen | Moved when a relay is added: index mod N | chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 47.2 | 59 | 48 | 48 | 149 | 38 |
| 8 | 23.6 | 28 | 24 | 25 | 165 | 21 |
| 12 | 15.8 | 20 | 16 | 17 | 165 | 12 |
| 16 | 11.8 | 16 | 12 | 13 | 173 | 11 |

Rendezvous hashing was the first idea. It moves little, but 189 keys are too few to average out: the fullest of 16
relays had 35% more than its share. Any function of the detector's name alone has that problem, so the summit numbers
the files of a reference, and a science file inherits the number of its reference file. That also puts the two files on
one relay whatever they are called.

With numbers, `index mod N` is perfectly even and moves nearly everything on a resize. The chosen function replays the
growth of the site: relay k takes every k-th file of each earlier relay. It costs at most one more file on the fullest
relay than `mod N` in the table, and moves only what the new relay takes. Second choices rotate over the other relays,
so the load of a dead relay is shared.

Limit: the function depends on the order of relays in the configuration. Appending or draining the last relay is cheap.
Draining one in the middle renumbers those after it and moves their files too.

## Above 16 relays

The [real-size runs](real-size.md) showed that taking every k-th file is even only while a relay has about k files. With
189 detectors, the fullest of 24 or 32 relays still had 12 files, and eight of 32 had none.

Relay 17 and later ones therefore follow a greedy rule. They walk the indexes in order, and take a file when its owner
already has more than an even share of that prefix, and more than the new relay. The result is a table of 4,096 indexes.

| Fullest relay | 20 relays | 24 | 32 | 48 | 64 |
| --- | --- | --- | --- | --- | --- |
| Even share, rounded up | 10 | 8 | 6 | 4 | 3 |
| Greedy from the second relay | 11 | 9 | 7 | 6 | 4 |
| Strided up to 16, then greedy (chosen) | 11 | 10 | 7 | 5 | 4 |

The greedy rule alone would be less code and as even. But it gives other owners at every size, so an upgrade would move
much of every existing site's archive.

## One peer or several

With the same function at every site, relay i sends only to relay i, and an image takes as long as the slowest pair of
hosts. The first [real-size runs](real-size.md) blamed the slow pairs on their senders. That was wrong, or only part of
it. On eight senders and eight receivers, raw TCP to one peer carried 0.64 to 2.98 Gb/s, and a sender's rate changed up
to threefold with the peer. To four peers at once, every sender carried 1.8 to 4.1 Gb/s. A bundle of links that hashes
by address would behave likewise.

`multi_host.py throughput`, eight machines of 6 cores at each of summit and base, MTU 9000, Gb/s from readout to saved:

| Option | Result | Cost |
| --- | --- | --- |
| One peer (before) | 4.4, 2.9, 4.8, 3.5, 4.8, and one run stopped below 3.1 | |
| Two relays a host, in another order at base | 6.0 (one run) | Configuration only, but twice the processes |
| Four relays a host | 8.1 (one run) | Four times the processes |
| Idle channels take files for their second-ranked relay | Not built | Every image would be rebalanced afterwards |
| **The summit permutes its indexes** (chosen) | 3.7, 7.8, 7.6, 7.1, 8.5, 7.0 | About eight busy channels a relay instead of one |

The first and last rows alternated. Their first runs started up to 2 s late, while the files were still being generated.
One relay a site carried 0.40 to 1.56 Gb/s on the same pairs, with a mean of 0.87. The limit is now the summit relay's
event loop, which decrypts the upload and encrypts it again at about 1.5 Gb/s on these machines.

The permutation rotates each block of eight indexes by the block's number. Any prefix keeps nearly the same set of
indexes, so shares stay even and a resize still moves little. With 16 relays, blocks of 4 left up to 6 files on one pair,
and blocks of 8 or 16 left 4.

Only the summit does this. Its link is short, so a channel reaches its rate at once, and it runs no pipeline, so no
reference has to move. On the ocean, each pair needs a pool of warm streams. The layout identifier does not change: files
that a summit stored earlier stay readable where they are, and move when a later survey finds them misplaced.
