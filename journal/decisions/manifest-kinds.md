# Five kinds of manifest, and a ledger without a shared state object

## Manifests

One struct encoded five kinds of object in flags. `is_supplement` meant late files or a retirement, and was false for a supplementary
image. The flags also hid a fault: a reference that was submitted with `adds_files` would have retired itself.

The difficulty is that msgspec decodes a union only by its tag. Stored manifests have none, a node of release 0.4.0 drops it when it
passes a manifest on, and manifests are nested in messages, batches and registers.

| Option | Verdict |
| --- | --- |
| A new stored format, converted at the upgrade | Rejected. It rewrites every batch file, and 0.4.0 peers could not read it. |
| An opaque base class with a decoding hook | Rejected. Every decoder needs the hook, including users' own, and each manifest is parsed twice. |
| The flat struct with a `kind` property | Rejected. The type checker could not tell which fields a kind has. |
| Tagged structs with the old field names, decoded through one flat `ManifestRecord` | Chosen. |

Encoding needs no conversion, because 0.4.0 ignores the tag and finds its flag. The four structs that contain a manifest convert it in
`__post_init__`. The price is one type alias that differs between the type checker and run time. A batch's digest covers only its
results, so it does not change.

## The ledger's parts

`SiteState` had 22 attributes and gave every part access to every other. `LedgerContext` now holds only the identity, the stores and
the clocks, and each part names the trackers that it uses in its constructor. The functions that took the state became
`ReferenceIndex`, `PipelineSelector`, `Pinner`, `ManifestOffers` and `InventoryPublisher`. This saves no lines: the constructors grew by
about as much as the aliases shrank. It does make the order of construction in `LedgerCore` the dependency order.

An open image had three records. The tracker's and the reference check's are now one, `OpenImage`. The publisher keeps its results
by image ID and not by manifest, because two manifests of one ID share one batch, and the simulator runs it without a ledger.
