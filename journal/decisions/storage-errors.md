# Storage errors and refused files

## One failing path stopped a site's scrubber

A confirmation that raised an error had no reply, and the ledger repeated the query for ever. The scrubber handles one object at a time,
so it stopped, and `polaris verify` hung.

| Option | Verdict |
| --- | --- |
| A timeout on the query | It cannot tell a 64 GiB file from an error, and loses the cause. |
| **Every confirmation has a reply, with its errors** | A file with an error is not held, and the text of the error reaches `verify` and `status`. |

Errors of writes do not pass through a query, so the store also keeps its last 16 errors for two minutes and reports them.

## A full archive was sent the same data without end

After a refusal the sender waited up to 16 s, queried, was told that the peer had no block, and sent whole chunks again.

| Option | Verdict |
| --- | --- |
| A longer back-off | Still proportional to the size of the backlog, and slow to resume. |
| Probe with one block | Covers every kind of refusal. Alone, 16,384 queued files would still cost 65 MB/s. |
| Refuse in the answer to the query | No payload at all, but only a lack of space can be predicted. |

Both of the last two are used. With 55 MB ingested and an archive of 15 MB, `main-archive` carried under 0.5 MB in each of four idle
intervals of 20 s. The two changes were not measured separately.

## A lost file took 30 s to repair

An object that no site can supply leaves the acquisition window for 30 s. The upload plan read the missing files from that window, so
a camera that ingested the image again was told that nothing was needed. The test of this took 65 s, and 6 s after the fix.

## A copy in memory kept an image unsaved

The audit found nine images that stayed unsaved for 50 s although `base` had space again. They had reached its transit cache while the disk
was full. Until an image has a batch, a transit copy satisfies the sender, so nothing was sent again. Refusing transit copies would have sent the
bytes twice, and without end while the disk stays full. The share query, which the ledger repeats until it has a receipt, now writes the
transit copy to disk if it fits outside the reserve.
