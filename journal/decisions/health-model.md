# One health model

**Problem.** A night could produce no alerts while every display was green. Five programs each derived their own health
from the ledgers' counters, and none of the counters described the faults that matter most: workers that cannot import,
a batch in which every detector failed, gateways that are all dead. Where two displays did measure the same thing, they
disagreed. With 5 images delivered and 3 held behind a cut link, the dashboard said 100%, because it counted the batches
that its own subscriber had received, and `polaris report` said 62.5%.

## Where health is computed

| Option | Why not |
| --- | --- |
| A ledger computes the cluster's health | It dies with its site, and in a partition two ledgers give two answers. |
| Only the client computes it | Prometheus scrapes nodes, so the alert rules would remain a second definition in PromQL. |
| **Nodes report facts; one pure function turns a ledger's facts into problems** | Chosen. |

The ledger applies `health.site_problems` to its own status and exports the counts. The operator's client applies the same
function to every ledger's status, adds what only an outside observer sees (a node that does not answer), and removes
duplicates. The alert rules are generated from the table of problem kinds, so a kind cannot exist without a rule.

One difference remains by nature. A ledger cannot tell a dead site from a cut one, so its metric says `site_partitioned`
where `polaris status` says `site_down`. The rule for that kind uses the result of the scrape instead. A dead *ledger*
can be told apart: its site is silent, but a link that ends there is live, and only relays keep a link alive.

## When a batch counts as delivered

With every gateway dead, a batch was committed after 2.1 s and drawn as a normal bar.

- *The dashboard's own subscription* is the most direct measure, but it is lost at a restart and the report cannot use it.
- *Each gateway's arrival time* is durable, but unavailable exactly when the gateways are down, and a gateway that was added
  or refilled later would make the whole night late.
- **Chosen:** each processing ledger logs the intervals in which it hears from no gateway, in the log that already holds
  link outages. A batch committed inside one counts from its end. The interval starts at the last message and not at the
  timeout, or a batch committed in the 2 s between them would count as on time.

The cost is that the latency figure no longer includes the last hop to a subscriber, and that a gateway whose main process
lives while its stream workers hang counts as up until its watchdog ends it.

An image of which no detector was subtracted does not count as on time, although its empty batch was punctual. Otherwise a
night without any reference would score 100%.

## Detector counts in listings

Counting problems means decoding the batch, which for a night's 1,000 batches would block the ledger's only thread. The
counts are therefore computed once, when the batch is stored, and kept in the index beside the commit time. They must stay
out of the header that the commit protocol compares, because a voter of release 0.3.0 would drop them and then see two
different values. Batches that 0.3.0 indexed have no counts; `polaris status IMAGE_ID` still decodes them.

A detector problem degrades the health for 10 batches. A 24-hour window was the first idea, but one cosmic-ray failure at
dusk would then hide every later problem behind a permanent warning. The night's totals still count it.

## What the first runs showed

- For about 3 s after `main` was killed, the model said "cannot see main, although other sites have contact with it". The
  inventories expire after 3 s, while the links drop at once. Contact now needs both.
- The event list said "Resolved: link is down" when the link's whole site failed, because the site's problem replaces those
  of its links. A hidden problem now stays open.
- A reprocessed image has its parent's readout time, so reprocessing last week's image looked like a latency of seven days.
  Supplementary images now add alerts and recovered detectors only.

## The demo's script and its user

The script stored a link's previous state when it cut the link, and wrote it back afterwards. If the user had cut the link
first, "restore" wrote "down". Making restore always write "up" would have undone the user's cut instead. The script now
owns a fault only until the user touches its target, and skips targets that the user has left down. Because P2 holds only
once links heal, an announced last step locks the buttons and repairs everything.
