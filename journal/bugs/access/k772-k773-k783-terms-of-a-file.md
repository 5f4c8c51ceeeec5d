# K772, K773, K783, K873: Files got the program or the embargo of something else (fixed, with a remnant for stored images)

**Found by.** Independent testers. A watched exposure that reused a key was public 8 s after its readout (K772). The manual's recipe for several hosts stated no instrument, so a private
instrument's alerts were public (K773). A public camera inherited the program of another that had only declared the ID, and a bias frame without a key became `unassigned` (K783).

**Cause.** Terms belonged to an image ID, and four places chose them: the summit, the competitor's rule, the watcher and the camera's client. An unknown instrument meant "public".

**Fix.** `ledger/ingest/programs.py` decides for every declaration.

- In a keyed image, a version, a file that reuses the key and a late sidecar get terms from their own declaration. The sealer lists them in a late manifest with those terms.
  A version counts because only a later comparison of pixels shows that it is another exposure.
- `security/file_terms.py` gives the terms of each stored file to statuses, relays and the arrivals feed. A file needs the image's terms and its own, so a compressed copy of a private image stays private.
- An image without instrument and program is refused while any instrument has a program. A watcher cannot state more than the header, so its file is `unassigned`. The summit now decides that, which also covers a
  watcher whose configuration predates the program (K920). Files of an instrument with another program cannot be added to an image.
- A keyed declaration that states another program joins its image under these rules. It got a conflict, so a watcher that was restarted with a public `--program` archived the moved and late files
  of a private image under another ID, as public (K873, found by an independent tester). A moved attachment gets a new ID, so the watcher's journal also keeps the first `--program`
  of each digest. That part does not survive the loss of the journal, and does not cover files that 0.7.0 has saved.
- A released file keeps its embargo start. If its program differs from the image's, the release is refused and names the remedy.
- A `key_reused` file that 0.7.0 stored is embargoed from its own readout time, under its instrument's current program.

**Rejected.**

| Option | Why |
| --- | --- |
| The strictest terms of an ID for all its files, as the review proposed | The first exposure would be embargoed again, and for good by a private program. |
| A new field in `Exposure` or `FileEntry` | A node of 0.7.0 drops it, and `Exposure` is part of the equality of tasks. With terms in a manifest's exposure, such a node applies the strictest ones. |
| A supplementary image with another program than its parent | Listings, withdrawals and the numbering of a chain name every member. |
| `unassigned` for every image without an instrument | A public camera would silently lose its alerts, and a program never changes. |
| The same rule for references | A template from another survey names no instrument, and serves all. |

**Cost.** A non-member sees a late sidecar or version later than its image. A `key_reused` file that was stored while no program applied follows a program that its instrument gets later.

**Open (K921).** An image that 0.7.0 stored without an instrument stays public, although its FITS headers may name a private one. Ledgers have no headers, and its alerts are already published.
Hiding every image without an instrument would also hide all that 0.6.0 stored.

Its files are now protected where the committed manifest shows the instrument: 0.7.0 selected the reference of the only instrument of the field, and that reference has private alerts.
No later release selects such a reference, so no new image matches. The cost is that an image of 0.7.0 which really had no instrument, and got such a reference, loses its public files too.
The same rule for a program with only an embargo was rejected, because new images with `--instrument ''` get those references. The alerts stay public: their visibility is a property of their epoch, which cursors have passed.

**Tests.** `tests/programs/test_file_terms.py`, and `test_attachment_has_the_instrument_of_its_header` in `tests/programs/test_access.py`.
