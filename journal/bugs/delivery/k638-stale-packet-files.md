# K638 and K639: a repeated packet download kept stale files

An independent tester repeated `fetch --packets --filter 'history.count > 0'` after an earlier exposure had committed. It exited with 0, and lacked an alert that a fresh directory got.

A file was identified by its filter and `batch_digest`, and a history is outside that digest. Skipping files only if `history.complete` was true would not do: a backlog or a
withdrawal changes a complete history too. If the filter mentions a history, the download now fetches each batch again and compares `alerts_digest`. That costs one request an image, and
cutouts only for the files that change.

K639: with an image ID there was no listing, so a withdrawn image got the name of a valid file. The download now lists the image's readout time, and gives the file the suffix `.withdrawn`.
`fetch ID --batch` still returns a withdrawn batch as it was committed.
