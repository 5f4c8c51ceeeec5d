# Delivery times are recorded (K81, K137, K397)

## Problem

The latency of a batch was its commit time, unless outage records said that no gateway was up. Eight bugs (K81, K128, K171, K172, K210, K211, K222,
K231) each added a case to that inference, and K81's entry showed that no outage record can be exact. Likewise, a restarted node estimated a batch's
age from the camera's clock and from arrival times, and a reboot with a clock step defeated both (K137). The share also counted flats and JSON
files, so a night with one failed science image showed 90% (K397).

## Options

| Option | Verdict |
| --- | --- |
| `report` asks the gateways | Not built. The answer would change while a gateway is down, or after it loses its disk. |
| A new message from gateways to ledgers | Not built. A node of 0.6.0 closes the connection on an unknown message type. |
| A log at each gateway, which ledgers pull by index | Not built. It needs another table and an identity for each disk. |
| A field of the batch's index row, merged by minimum, and carried by advertisements and transfers | Chosen. It needs no new table, and a refilled node gets the record with the batch. |

## Decision

A gateway records `Delivery(latency_s, is_on_time)` when it has the batch, is ready, and has a responsive worker. `is_on_time` needs a monotonic age.
That age is stored with the boot ID, so it survives a restart of the process and not a reboot. Without it the batch is flagged late, and the report says
`unknown`. An empty record marks a batch as undelivered. No record means that 0.6.0 may have served it, so a refilling gateway must not call it late.

This deleted the copying of outages in inventories, `relayed_commit_time`, the route analysis in `health/timeliness.py`, the arrival times and both age estimates.
The eight latency tests of the inference pass unchanged, including the one that was an expected failure.

## Cost

A ledger syncs its index once more for each batch. History from 0.6.0 is unknown. A young batch is flagged late after a reboot of every host that has it.
If the first gateway loses its disk before any ledger has its record, the batch counts from the second gateway.

## Wrong guesses

- A bare latency seemed enough. The minimum of an estimated 1 s and a measured 2 s would then have made a known result unknown, so the record has the flag.
- Counting unknown images as misses showed 0% for a night before the upgrade. The share is now "at least" a figure, or unknown if every image is.
- Four display tests made images overdue with `.dat` files, which no longer have a deadline. A fifth would have passed without checking anything.
