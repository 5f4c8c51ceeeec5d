# K506: the instruments with the shortest deadline were served last

Under overload, the 48 cameras with a deadline of 20 s and a weight of 13 had a median latency of 56 s, and the 1,200 with 60 s and a weight of 1 had 23 s.

## Causes

1. **Start-time fair queuing stood still.** Its virtual time is the start tag in service. With one image for each of 1,200 instruments, every arrival had the same tag, so the queue was FIFO and the virtual time never advanced.
   A camera that returned within the backlog had a later tag, and waited behind every *future* first image too. The cameras with the shortest cadence returned first. The tests had only instruments that were all queued from the start.
2. **Late work got its fifth after the cluster's deadline,** 60 s, even if its own was 20 s. This is the cause that we had suspected, and it only prolonged the wait.

## Options

We compared these on paper, for a backlog of 1,600 images that drains at 20 a second.

| Order | The wait of a camera with weight 13 |
| --- | --- |
| Self-clocked finish tags | Behind all images of one tag, which is the whole backlog |
| Finish tags, with a virtual time that follows the queued weight | About 25 s, because a burst's tags are dense at its end |
| Earliest deadline first | Short, but a mosaic waits behind a burst whatever its weight |
| **Static priority among the instruments that are within their shares** | One item |

The virtual time now advances by the cost divided by the queued weight. An instrument is eligible once that covers its service, and the eligible one with the smallest deadline divided by weight goes first.
Shares are as before, so a short deadline cannot starve another instrument.

## Result

The whole load on eight idle cores, far above the capacity, one run: the median is 27 s for the short deadline and 124 s for the others, and the slowest 1% take 162 and 181 s. Of 240 images, 159 were still late.
The ledgers' event queues and the gateways have no weights, and a ledger opens late images in the order of their manifests, so an image that has missed its deadline waits behind the whole late backlog.

## At the ledgers

New images now take turns by instrument in a ledger's event queue, and late images are opened through a fair queue ([K785](k785-waiting-images-hold-credits.md)).
`tests/simulation/test_waiting_images.py` shows both a late image and its files passing another instrument's backlog. The whole load was not run again, and the event queue has no weights.
