# Sealing from the relays' reports

## Problem

A relay told its ledger about an uploaded file once, in `FilesStored`. The ledger saved its list a second later. When the
ledger restarted or paused for 5 s during an upload from three hosts, it missed those messages, waited 30 s, sealed 63 of 189
files and reported the image as saved. 3,282 of 9,869 alerts were published. A single `polaris ingest` hid the fault, because
it declares again and uploads what the ledger lacks. Readout hosts do not: they return when their files are durable.

With three ledgers a site, any replica must also be able to seal when the one that took the declaration is gone.

## Options

| Option | Verdict |
| --- | --- |
| Relays repeat a list of their unsealed files until the ledger releases them. | Rejected on paper. It needs a release message, a back-off in the relay for files that nobody will ever seal, and a cache in the ledger for reports that precede their declaration. |
| The ledger asks for a listing of the image's directory. | Rejected on paper. It needs no new state, but a listing cannot say which of two cameras sent a file. |
| The ticket carries the whole declaration, so that relays can teach it to any replica. | Rejected on paper. A header of 189 assignments for each of 189 files is quadratic. |
| The ledger asks while an object is open, and the relay answers from a log of (submission, file). | Chosen. |

The relay keeps no protocol state. It also reports each new file at once, but only to save time. The ledger queries 0.5 s after
the last query, slowing to 5 s for a stalled upload, and at once when a peer connects. In the same round it sends the
submission to the other replicas.

The log is a SQLite file with one group commit for overlapping uploads. The digest is in the request's header, so the entry
is written while the body arrives, and the two syncs overlap. An entry therefore proves nothing by itself, and an answer lists
only the entries whose file the store holds. I did not measure the log's cost alone: the machine's load average was between 30 and 85.

`UploadFailed` was the other one-shot message. I first deleted it with no replacement, reasoning that a ten-minute timeout makes it
pointless. An existing test, in which syncs fail for longer than a short timeout, showed that the promise does not depend on
the default. The fact is now a field of the repeated report.

## Who seals

If all three replicas sealed, every image would have three manifests. An election would put a timeout on the path of every
image. Instead the declaring replica seals at once, and each other one 0.5 s later than the one before it. Duplicates are
safe, because the register gives an image ID one batch.

My first version still produced duplicates, in two ways that the simulator found once other changes had shifted its timing.
A resumed replica received the sibling's manifest and the last report in one step, and sealed from its cached view. A restarted
replica heard its relays before it had fetched the manifests. The sealer now reads the manifests again just before it
seals, and a replica that is not first in line waits 2 s longer while it knows of manifests that it lacks.

## Images that release 0.3.0 damaged

The summit asks its relays about every partial image every 10 s. A relay answers with files that have the missing names, have
no log entry, and are older than its log. The last condition keeps out the files of a camera that lost a conflict. The relay
reads their headers, so that they get the detector names that the camera would have declared.

## Result

Stand-in frames (189 files, 60 MB), network namespaces, one 32-core machine shared with other jobs.

| Case | Before | After |
| --- | --- | --- |
| Ledger killed during an upload from three hosts | 63 files, 3,282 alerts | 189 files, 9,869 alerts |
| Ledger paused for 5 s | The same | 189 files, 9,869 alerts |
