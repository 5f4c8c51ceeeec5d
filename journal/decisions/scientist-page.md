# The page for scientists

A gateway's front page was a 404, so a scientist had to install the client before seeing one alert.

## Reading the stream

| Option | Result |
| --- | --- |
| `EventSource` with a ticket, as the manual shows for other pages | Rejected without a trial. It puts a credential into the URL, hides the status and message of a refused filter, and hides heartbeats, which are comments. |
| `fetch` with the `Authorization` header, in a web worker | Chosen. The worker parses one batch at a time and posts its envelope and its 100 strongest alerts. |

The cursor advances only with a complete event. The test closes the TCP connection 200 kB into a batch of 40,000 alerts, and compares the
totals of 47 batches. The page does not fail over, because its content security policy admits only its own origin.

One run on three cores of a shared machine, with 440 batches at 22 a second, each of 300 alerts except two of 40,000: the page's thread had
no task over 50 ms, its heap stayed at 1.9 MB and its DOM at 1,475 nodes, and the totals were exact 0.1 s after the last commit. The worker's
heap was not measured; it holds one batch. A light curve of 100,000 points was drawn in 0.48 s, as one SVG path for each band and status.

## The list

At that rate the whole list changes at each of the four renderings a second, so no row could be clicked. The list therefore pauses while the
pointer or the keyboard focus is in it. The totals and the withdrawal marks continue. It is one tab stop, with arrow keys.

A replay sends fresh batches first, so a withdrawal can precede the batch that it retracts. The page keeps the withdrawn IDs, and does not
only mark the rows that it has. A withdrawal also reloads a light curve that contains its exposure; the first version left the detection there.

## Shared files

`base.css`, `dom.js`, `format.js` and the icon are the dashboard's. The gateway serves a fixed set of files from memory, because its TLS
transport has no `sendfile`.

## What the screenshots showed

The layout test passed while the command wrapped inside `--token-file`, and while the time axis had one label at 390 px.
