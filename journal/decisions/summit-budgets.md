# The summit's streams, space and memory

Three faults of release 0.4.0 made the summit refuse pixels, or exceed its memory, although it had space.

## Upload streams

Each waiting `polaris ingest --wait saved` kept 8 idle streams for each relay, and a relay allowed 512. After 64 images of an outage it refused
every camera. Raising the limit only moves the fault. Closing streams in the client alone would not help a client of 0.4.0. The relay therefore
closes its longest idle stream when it needs the slot, which the client already treats as an expired pooled connection. The client also
closes its streams when it is still waiting 5 s after an upload. It does not close them at once, because the next image would pay for the handshakes.

## Space

With space for 5 images and 30 waiting cameras, freed space was spread over all partial images, none of which could be sealed or evicted.
None of the other 25 was saved in 800 s.

| Option | Outcome |
| --- | --- |
| Each relay reserves its share of an image | Not built. Two relays can choose different images, and then neither completes. |
| The ledger grants only images that fit | Not built. Eviction starts at 2% free, so an image larger than that would wait forever, or need a second trigger. |
| The ledger grants images that fit, and one image whenever no other has a grant | Chosen. The one image fills the disk, which starts eviction as before. |

Allowing one image beyond those that fit also fails: six images that share the space of five all stop at five sixths.

## Memory

Sixty clients took a relay to 2,720 MiB, because each of 240 streams held three or four 4 MiB buffers, and five other holders had
limits of their own. A reservation for each part would let a stream hold one buffer while it waits for the next, which can deadlock. A stream
reserves for its whole file instead, after the frame's prefix and before its body. The same run now peaks at 647 MiB.

## What the first version of the grants missed

- The simulator found a file that was larger than the free space while that space was above the eviction threshold, so nothing was evicted. The
  missing files of declared images now count as used space.
- A refused client asks every ledger replica, and each granted one image of its own. Only the active replica now grants when space is short.
- Missing bytes were the count times the mean size, which is too little when the small files come first.

## Rules at c8e09593

The manual states the contract. These are the details of the implementation at c8e09593.

### Space for uploads

A summit ledger returns an upload plan if the image's missing files fit beside those of the images that have one, or if no other has one.
Other declarations get the status 503, and their clients repeat them. Images that already have files go first, then those that can still meet
their deadline, then the oldest. A camera that leaves its plan unused for 5 s, plus the time for one file at 20 MB/s, goes to the end of the
queue. An image's size is its declaration's `total_bytes`, or else is estimated from the previous image.

## Three late backlogs in 10,000 schedules

Seeds 1880, 6480 and 9680 of b134e79 missed the deadline after a reconnection. Each had one summit relay with space for one or two
images, three summit ledgers and syncs of up to 0.3 s, so its eight or nine images passed almost one at a time.

- In 1880 an image took 7.5 s. Up to 1.4 s of that was idle, because a search that found nothing to evict counted as a round, and the next
  search came a second later. Only a real round now starts that interval. The other steps are serial by design: copies at two sites, the
  batch, the verification and the release. A summit with space for one image therefore still drains only about nine images a minute on such disks.
- In 6480 and 9680 the active replica was not the first. The simulated camera passed a refused request only to the first replica, so it
  reached the active one in a third of its attempts, and the free space stayed unused for up to 7 s at a time. The real client asks every
  replica (`LedgerSelector.call_ledger`), and the simulated one now does too. No check and no fault changed.
