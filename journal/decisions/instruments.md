# Several instruments on one cluster (K381, K382)

**Problem.** An independent tester added references of two telescopes for one field and band. The second replaced the first without a
warning, and the first telescope's image had no alert. One `[keywords]` table could not describe both cameras, and `reference add` merged a
tree with two fields into one live reference under the majority's name. `FOCUS` and `ENGTEST` frames published alerts, a spectrum made health
critical, and a wavefront sensor raised `detectors_lost`. The common cause: nothing stated which camera a file came from, or that it is not
for subtraction.

**Decision.** `Exposure.instrument` is a label like the field and the band, and `ClusterConfig.get_instrument` gives its settings, with
defaults for any name. `Exposure.is_science` replaces the tests of `is_calibration`, so an archive-only frame takes the path of a calibration frame.

## An image that states no instrument

A camera of release 0.6.0, and a coordinator that builds its own `Exposure`, state none, while a new `reference add` reads `INSTRUME`.

| Option | Result |
| --- | --- |
| Only references without an instrument | Such a camera gets no alerts for any field whose reference is added after the upgrade. Rejected. |
| The newest reference of any instrument | K381 again, for every camera without `INSTRUME`. Rejected. |
| The instrument that first had a reference there | Stable, but a guess, and the order of sequence numbers does not survive a lost disk. Rejected. |
| One without an instrument, else the only instrument's; with several, an empty batch that says so | Chosen. |

My first version passed over a newer reference with an instrument silently. For a survey with one old camera, that is a replacement that has no
effect, so the batch now names it.

The first reference of an instrument replaces the shared one for that instrument. It therefore waits for the primary site in the same
outages as any replacement (`ReferenceKnowledge._has_predecessor`). Keying only the lookup by instrument would have missed that.

The warning about different `INSTRUME` cards comes from the pipeline worker, because a stored reference has no instrument in its manifest. The
worker does not know whether an operator chose the reference, so it warns then too.

## The lookup

The catalog has three new columns and a partial index on field, band and instrument. CPU time for one lookup, with 40 references for each
instrument, on a shared machine:

| Instruments | By field and band, without an index (0.6.0) | With the index | Listing the instruments of one field |
| --- | --- | --- | --- |
| 1 | 40 µs | 20 µs | 9 µs |
| 1,250 | 6,470 µs | 23 µs | 630 µs |

Only an image or a reference without an instrument needs the last column. A side table would have let release 0.6.0 open the catalog again,
but every listing would need a join, and the read-only query process could start before the table exists. The catalog can be rebuilt, so
it is migrated in place.

## Streams

A batch of another instrument advances the cursor without an event, as one before `start` always did. Cursors therefore stay dense and valid at any
gateway. Leaving those batches out of the cursor would make it grow with each one. Standby announcements apply the same selection: otherwise a subscriber would wait for a batch that never comes, and
change its gateway. The cost is that a replay loads each batch that it passes over; selecting by the stored headers would avoid that, and was not built.

Searches take each image's instrument from its batch header, so the stored index keeps its format.

A third `frame_type` would make the listing undecodable for clients of 0.6.0, whose enumeration is closed. An archive-only image has a null type and `archive_only`.

## Deadlines

Replication capped a batch's age at the deadline, so that repeated transfers are equal. With an instrument deadline above the cluster's, a late
batch would arrive as on time. The cap is now the longest deadline.

## Not changed

The cluster keeps one camera clock. An image's age is measured from its own declaration, and that clock serves only after a restart. A clock for
each instrument would put 1,250 samples into each heartbeat. Cameras must keep their clocks synchronized.
