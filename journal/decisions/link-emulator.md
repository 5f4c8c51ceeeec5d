# Link emulator

## Problem

Goodput depends on real packet loss, and the development kernel has no netem. An existing TUN forwarder that handles one
packet per system call was available for comparison (the *reference* below). It had topped out at 4 to 4.6 Gb/s, close
to the 10 Gb/s link's goodput target, and a cluster needs six links at once.

All figures: iperf3, 10 s after a 4 s warm-up, `benchmarks/link_emulator.py`, on a shared 32-core virtual machine.

## Forwarding

The emulator asks the TUN devices for segmentation offload and uses up to four queues. One read can return 64 KB, but
the queue, the rate and the loss decision still apply to each MTU-sized segment. Measured loss at a setting of 1% was
0.98% to 1.02% in runs that carried 60 Mb/s or more, with a mean packet of 1,497 to 1,500 bytes.

Cross-check at 1 Gb/s, 150 ms, 1% loss, MTU 1500, with both emulators running at the same time (load average 19 to 30):

| Streams | This emulator, Mb/s | Reference, Mb/s |
| --- | --- | --- |
| 64 CUBIC | 60 | 60 |
| 1 BBR | 13, 71, 63, 60, 61, 59 | 57, 58, 63, 70, 62, 59 |
| 8 BBR | 487 | 406 |
| 32 BBR | 933, 931, 927 | 722, 806, 843 |

CUBIC is the most telling row, because its rate follows from the loss probability and the round trip alone: had loss
applied to whole 64 KB reads, it would be higher. The 13 was a single outlier, and is unexplained. With 32 BBR
streams, queue overflow was 11% to 19% of the transmitted packets, so most of the loss that BBR sees there is its own.

At 10 Gb/s and MTU 9000, 128 rsync processes sustained 9.7 to 9.8 Gb/s through the emulator (goodput-peers.md). One flow
uses one thread, though. On a busy machine, a single 1 Gb/s UDP flow at MTU 1500 lost up to 8% in the device queue, where
the link's counters do not see it, so reads now take precedence over writes.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| Sleep up to 500 µs between batches on long links instead of 100 µs | 1.38, 1.54, 1.52 cores instead of 1.68, 1.92, 1.95, but 938, 914, 896 Mb/s instead of 933, 931, 927. Fidelity matters more. The cores include both kernels' TCP receive work, which runs inside the emulator's `write`. |
| A device queue of 20,000 packets | 1 s to bring up each device, 10 to 13 s for a cluster. With 2,000, the whole network starts in 1.0 s. The likely cause is that the default qdisc allocates that many slots for each of 256 possible queues. |
| The `noqueue` qdisc, to avoid that allocation | A wrong guess: 65 s for a cluster. |
| Holding each namespace by a file descriptor only | Closed sockets with unacknowledged data kept namespaces alive for over a minute. A holder process now destroys the sockets when its pipe closes. After SIGKILL of the supervisor, the devices were gone within 3 s. |

## Addresses

Named namespaces (`ip netns add`) survive SIGKILL, so they were ruled out. For the host's route to each site, a private
subnet can collide with a real network, and a client that outlives the cluster would follow the default route. A port
forwarder would have carried all subscriber traffic in user space. Routing parts of 127.0.0.0/8 through veth pairs
(`route_localnet`) has neither problem.

The proxy emulator runs a process for each link instead of tasks in the supervisor, because a scenario's supervisor also
runs cameras and subscribers, and a blocked event loop there would look like a link outage.
