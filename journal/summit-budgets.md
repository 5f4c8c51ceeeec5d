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
