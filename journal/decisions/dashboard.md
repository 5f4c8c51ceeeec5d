# What the dashboard measures

**Problem.** The dashboard matters most during a partition, when no single ledger knows the state of the cluster.

**Where it runs.** A page served by a ledger would die with its site. The dashboard is a separate client that polls each
ledger in its own task and trusts a site only about its own copies. The page polls one JSON snapshot, which was 37 kB,
or 6 kB compressed, after 21 images. At that size a stream of differences is not worth its reconnection logic.

**Latency** comes from a real subscription. A batch's publication time would be simpler, but it omits the commit, the
replication and the gateway.

**Backlog.** A site that is cut off reports none, because it has not heard of the new images. The first version added
the difference from the largest image count in the cluster. That counted an image twice when the ledger had seen its
sequence number but not its manifest, so the sum is now capped by the number of images that the site does not hold.

**Time to drain.** The slope of the backlog was rejected without being built. On the backup link the backlog rises every
35 s and falls every 52 s, so a short window would predict an end to a backlog that is growing. The estimate subtracts
the camera's rate from the rate at which the site stores bytes.

## What the screenshots showed

Runs of 23 or 24 stand-in images on packet-level links, with the primary link cut twice:

- The three newest alerts had blank cutouts, because alerts were shown before their cutouts arrived. They now change
  together, after at most 8 s.
- An image was drawn without a batch while the total above said 23 of 23 delivered. The ledgers' reports are up to 1 s
  older than the subscription, which now takes precedence.
- In seed 3, exposure 21, the strongest alerts of detector D064 (signal-to-noise 402, 296 and 190, against about 60 in
  the next image) lay on stars that are also in the reference. Ranking by significance makes a bad subtraction on one of
  189 detectors visible at once.

`docs/dashboard.png` is the fourth complete run: an 8 s cadence, MTU 1500 and `failover_threshold_s = 10`, on a 32-core
machine with a load average of 50 to 85. With the default of 3 s under a similar load, `base` published 22 of 24 images,
including most of those with every link up. The maximum latencies of the four runs were 12, 6.1, 14 and 7.9 s.

## An alert rule that would have misfired

`changes(process_start_time_seconds[15m]) >= 3` is the usual rule for a crash loop, and it passed `promtool`. But any
worker process of a gateway can answer a scrape, and their start times differ. The rule now fires when the newest start
stays younger than 5 minutes for 10 minutes.

## The second version

The figures now come from the shared model (health-model.md), which replaces the latency and backlog methods above, and
`docs/dashboard.png` is a run of `polaris demo`.

- The charts were SVG with a fixed view box, so at 390 px their text shrank to 4 px. The image chart is now HTML: text keeps
  its size, the chart shows as many images as fit, and each column is a button, which also made it reachable by keyboard.
- Four backlog lines on one axis hid each other, since `main` and `archive` usually lack the same images. Dashes did not
  help. Each site's card now has its own small chart on a common scale.
- A busy link and a dead one were both dashed, and differed by an animation. They now differ in shape.
- The list of problems was first planned above the diagram, where each new problem would have moved the fault buttons under
  the pointer. It is beside the chart, and first on a phone.
- `tests/dashboard/layout_faults.js` compares the boxes of all text. Its first finding was its own: Chromium gives a text
  with an ellipsis two overlapping boxes.
- One browser test found a blank page, once. Chromium aborts every open request when a network interface appears, and each
  local cluster creates four. Of 128 loads on a host with other clusters starting, 3 lost a script in this way. The tests
  now repeat such a load, and the page requests a failed cutout again.
