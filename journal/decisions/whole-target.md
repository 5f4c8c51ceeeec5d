# The whole target on separate machines

## The questions, written before any machine was borrowed

1. Do a 6 GB mosaic every 35 s, 22 small images a second and 50,000 subscribers keep their deadlines together, while the ocean flaps and falls to
   1 Gb/s, a host dies at every site and a burst arrives?
2. Does capacity grow in proportion to relays and gateways?

One 32-core machine cannot answer them. The mosaic alone takes 330 core-seconds for each image there, and the subscribers' 1.1 million deliveries a
second need over 20 cores at the gateways and more at the clients ([where-the-time-goes.md](where-the-time-goes.md)).

The first rehearsal had all 30 nodes on four cores of one machine, with 8% of the instruments and 200 subscribers. It tested the scripts, and every
answer was right. The second has 24 machines, with four ninths of the mosaic and a third of the subscribers, so that each host has the load of the full
run. Its question is what breaks first on separate machines.

## How a billion deliveries are checked

| Option | Verdict |
| --- | --- |
| The log of `subscriber_load`, with an entry for each delivery | 1.4 billion entries need over 20 GB, and no record leaves a host before the end. |
| A bitmap for each subscriber, and the digests of each filter and image | Exact, but 5 million pairs in each process. |
| **A sum of 64-bit hashes for each subscriber** | Built. A gap, a repetition or a wrong digest changes the sum. The expected sums come afterwards from the committed batches and the filters' oracles, divided among all hosts. It does not say which delivery was wrong. |
