# Where the alert latency goes

## Healthy links

`polaris scenario run link-faults --json` at 56d72dd on an idle 32-core machine, ext4, 5,000 subscribers. Typical seconds
from readout:

| Stage | Measured | Roofline | Why |
| --- | --- | --- | --- |
| Declared | 0.15 | 0.01 | 189 headers are read and the token is synced |
| Last file at the summit | 0.82 | 0.25 | 189 synced files |
| Last file at base | 1.12 | 0.50 | 60 MB at 955 Mb/s |
| Last file at main | 1.52 | 0.73 to 0.88 | One-way delay, and one or two retransmissions of the tail |
| Committed | 1.75 | +0.15 | One ocean round trip; the prepare is hidden behind processing |
| Last subscriber | 2.05 | +0.03 | TLS for 240 MB |

The file store was the largest gap, which led to journal/store-process.md.

## Faults

Healthy latency was never the limit of the headline. Three things were.

**Subscriber failover.** At real size an ocean cut gave 9.0 s at the first subscriber and 16.9 s at the last. Half of
the subscribers had to leave main, each probed another gateway every 0.25 s, and each probe was a TLS handshake of
4.6 ms at a gateway that was already busy with the others.

| Option | Verdict |
| --- | --- |
| Force the X25519 key exchange (0.8 ms) | Not done: it overrides the host's cryptographic policy, and excludes post-quantum groups. |
| Stream from two sites at once | Not built: twice the egress for every image, to help a few. |
| One idle connection to the other site, and 1 s between probes | Chosen. It costs a second descriptor per subscriber and a status request every 25 s. |

With it, in `link-faults`, the last subscriber is 0.3 to 1.7 s behind the first after an ocean cut. The standby
connection is opened 2 to 10 s after connecting, so a failure before then still pays for handshakes.

**Waiting for main.** At real size base often held a finished batch for up to 2.7 s, until its 10 s threshold passed,
and published it anyway. The rule "the image needs more than the threshold to cross" ignored the time already spent. It
is now "sent now, the image would arrive after the threshold". Base does not know how much main has, so this is
pessimistic by one crossing: 0.6 s with 60 MB frames, where main still published every healthy image of three runs.
Always publishing from base would gain 0.6 s more (1.5 s against 2.1 s), but main is meant to publish by default.

**The batch on the backup.** See journal/transport-messages.md.

What remains after a silent cut is the 2 s that it takes to notice it, then about 1 s for the batch to cross the backup.
A shorter timeout was not tried: single channels already time out falsely on a starved host.
