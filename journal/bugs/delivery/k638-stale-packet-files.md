# K638 and K639: a repeated packet download kept stale files

An independent tester repeated `fetch --packets --filter 'history.count > 0'` after an earlier exposure had committed. It exited with 0, and lacked an alert that a fresh directory got.

A file was identified by its filter and `batch_digest`, and a history is outside that digest. Skipping files only if `history.complete` was true would not do: a backlog or a
withdrawal changes a complete history too. If the filter mentions a history, the download now fetches each batch again and compares `alerts_digest`. That costs one request an image, and
cutouts only for the files that change.

K639: with an image ID there was no listing, so a withdrawn image got the name of a valid file. A first fix listed the image's readout time, and gave the file the suffix `.withdrawn`.
That left `fetch ID --batch`, `fetch_batch` and plain HTTP without any notice. A listing for each of them would double the requests, and make a fetch depend on the query process and on a ledger.
The gateway now looks up the image's supplementary images in its own store, and sends `Polaris-Withdrawn-By` with the batch. A header leaves the bodies and the stream's schema unchanged. Every client
reads that one fact, and the listing in the packet download is deleted.
