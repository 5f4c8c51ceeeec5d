# Instrument keywords

**Problem.** With `FILTER = 'Open'` and the band in `FILTER2`, all bands had one name. An image was pinned to another
band's reference and gave 29 false alerts.

**Decision.** A `[keywords]` table in the one configuration file, which both the ingest client and the relays read.
Sending the mapping in each manifest would guarantee that both processing sites use the same one, but it changes a stored
format, and the pipeline's parameters already have the same limit.

For a header in which two wheels each hold a filter:

| Option | Why not |
| --- | --- |
| Refuse the image | The summit must always take pixels. |
| Take the first wheel | It is the original fault when the first holds a neutral-density filter. |
| No band | Images without a band match references without one, so two ambiguous bands would match each other. |
| Join them, as in `ND2+g`, and warn | Chosen. It names the light path exactly and matches only the same one. |

`TARGNAME` was not added to the field's keywords. References that are already registered without a field would stop
matching their images. A `CONTINUE` string may exceed a manifest's 200 characters; cutting it could merge two fields, and
refusing it would refuse the image, so it is cut and ends with a checksum.

**Cost.** The client still imports neither astropy nor numpy. See `header-magnitudes.md` for the workers.
