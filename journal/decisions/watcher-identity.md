# What makes two watched files the same exposure

## Problem

The watcher identified a file by its path, size and modification time, and let the summit's conflicts assign `ID+2`. Five
faults followed from that. A header edit, a compression or a symbolic link published the same alerts again. A directory
per night became one image whose files paired with nothing. Two names that differ only in punctuation shared an ID. A
camera that stalled for 15 s gave two images. A directory that was away for one scan ended the process.

## Identity of a file: options

| Option | Why not, or why |
| --- | --- |
| Time cards and detector | An edit can correct the time, and test frames often share one. It would drop real exposures. |
| Digest of the decoded pixels | It is the only digest that survives fpack, but decoding costs the camera about as much as the subtraction costs a site, and fpack quantizes floating-point pixels anyway. |
| Digest of samples of the data | Cheap, but two simulated frames that differ by one source would count as one, and lose alerts. |
| Digest of the data, under any name | A copy under a new name would lose its alerts. `polaris ingest` gives such a copy a batch, and so should the watcher. |
| **Digest of the data, for the same path or inode** | Chosen. It errs toward processing. Across a tile compression the digests cannot be compared, so equal time cards stand in. |

The cost is one more read and BLAKE3 pass over each file, on four threads, before its upload.

## Which version gets the alerts

The first design marked a version as archive-only whenever the journal had an earlier one. That drops the alerts if the
file is edited between the declaration and the upload. Now a later version waits until the summit holds the earlier one. If
the earlier one is no longer on disk, the watcher abandons it and deletes its record, and the later one is processed.

The image ID must be durable before the declaration. Without that, a restart that sees two exposures in `night/` names the
first `night_E1`, although it was declared as `night`.

## Exposures in one directory

Parsing times and allowing a tolerance was the first idea. It needs the pipeline's time rules in the client, and no
tolerance fits both a 0.5 s cadence and detectors whose clocks differ. Comparing the cards as text, and merging neighbors
while their detectors stay distinct, needs no parser. Where headers say nothing, the reference does: its file names identify
detectors, and a reference with one file means one file per exposure.

Guessing from a date-like directory name that it holds a night was rejected, because exposure numbers look like dates. The
price is that a night's first exposure takes the directory's name unless `--image-id-pattern` is given.

## Waiting for a stalled camera

Without `--file-count` the watcher cannot know that files are still to come, so it asks the summit how many the reference
has. A camera with a dead detector would then make every image wait 42 s, so the expected number falls to the largest of the
last three images.

## Files that come after the image

The first version gave a late detector the image `ID+2`, as release 0.3.0 did. The independent audit rejected that: the
first image looked whole, and the second had no `parent_image_id`. A table of awaited paths covered only files whose names
were known in advance. It was replaced by one rule: a late file joins an image if the grouping would have put it there had
it come in time. `Declaration.adds_files` lets the summit accept the new name, and the usual supplement publishes it.

## Second decision: identity by content

Choosing the path or the inode was wrong. Camera software writes a frame twice, and a move between file systems is a copy
and a deletion, so both published an exposure again. The rule is now that equal pixels, time cards and detector cards are
one exposure under any name. The digest of the remaining bytes replaces the inode, in the same pass over the file.

Content alone would drop the file of a dead detector, whose zeros repeat. Three ways to tell it from a copy were weighed.

| Option | Result |
| --- | --- |
| Require time cards | An undated frame would still be published twice. |
| Require noise, judged by how well the data compress | It is a guess with a threshold, and Rice tables defeat the simple forms. |
| **Keep a repeated file that the reference names, beside new pixels or at a path that its image lacks** | Chosen. A first form also kept every file of a copied directory once a late file appeared in it, so a file with the name and the time of an earlier one is always a copy. |

Release 0.3.0 journaled no pixel digests. The watcher now hashes such files after it starts, newest first and four for each
scan. A file that is edited while no watcher of 0.5 has yet seen it cannot be recognized, because no digest of it exists.

## The watcher abandons nothing

It used to abandon what it could not wait for, so an image with four of six files counted as saved. Without that, the wait
for "saved" never ends, and it held one of four upload slots and the only confirmation slot. A submission that depends on
others is therefore declared, uploaded and then polled with a growing delay. A file that changes before the summit has heard
of its image is removed from the declaration. If the summit has heard of it, the new version joins the image.
