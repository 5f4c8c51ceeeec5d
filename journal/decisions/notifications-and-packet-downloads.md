# `subscribe --exec` and `fetch --packets`

Times are from a shared machine, with the whole cluster on 3 cores, and include about 0.8 s for the start of the command.

## `--exec`

A subscriber syncs its cursor once for a group of batches, which would repeat up to 63 messages after a crash. With a command it syncs after each batch. 308 batches of up to 4.9 MB
took 6.3 s, and a run without any 1.1 s. Standard input is a temporary file: with a pipe, a killed `polaris` gives the command half a batch, and a command that
does not read causes EPIPE. SIGTERM is deferred until the cursor is synced. Values reach the command only through its environment, because a withdrawal's reason is free text.

## `--packets`

| Option | Verdict |
| --- | --- |
| The packet stream from the night's start | Needs a broker token, has no end time, and replaces unreachable cutouts with null after 60 s. |
| The route for one cutout | 30,000 requests for a mosaic, which is 10 minutes at the default 50 a second. |
| A route for 128 alerts of one detector (chosen) | 189 requests. A relay decodes one detector for each, as for a single cutout, so any token may use it. The client has the batch, so no filter is evaluated again. |

The files are the only state. A file gets its name after its sync, and a repeated run checks its header and the sizes of its blocks without reading them (1.1 s for 0.9 GB). At first
a file of another filter was replaced, which would have let a mistyped option delete a night. It is now refused.

We expected the rate limit or the relays to be the limit, and it was the client's deflate: an alert has 78 kB of cutouts, and level 1 compressed 36 MB/s to 63%. `Z_RLE` does 77 MB/s to 68%.
A mosaic of 9,943 alerts went from 18 s (half of a run with two) to 11 s of the client's CPU time, and takes 13.6 s. One image of 60 alerts took 1.9 s, and 300 images of 10 alerts 12.6 s, which is the token's rate.
