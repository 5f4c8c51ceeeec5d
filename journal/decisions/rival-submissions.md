# Two cameras with one image ID

## Problem

The first bytes under each file name stood. When two cameras raced, each won some names, both got a conflict, and the mixture was
sealed and published. The summit must tell a rival from an honest retry, which also has a new readout time and perhaps another host.

## Options

| Option | Verdict |
| --- | --- |
| Declare every digest, and identify a submission by its content. | Rejected. Nothing could be uploaded until 6 GB is hashed, and the coordinator of several hosts has no digests. |
| The first declaration owns the ID, and a later one must match its stored files. | Rejected. With no file stored yet there is nothing to compare, one equal sidecar proves nothing, and three replicas need not agree on who was first. |
| Every attempt uploads everything again under its own ID. | Safe, but a client that died at 99% would repeat 6 GB, and nobody could supply only the missing files. |
| Attempts are separate submissions, and a new one inherits the files of the most advanced. | Chosen. |

A submission is sealed only from its own and its inherited files. The plan lists the inherited digests, and the client stops
if one differs. So a late rival gets a conflict before it uploads, and of two that start together, the first to finish wins.
The inherited files are part of the submission's ID. Otherwise two replicas could give one ID different inheritances, and mix
them when they merge their records.

Relays had refused a second version of a name. That is what made both cameras lose, so they now keep both. The loser's files stay
on disk and are never deleted.

## Identity

The ID derives from the declaration, which includes `camera_id`. `ingest_image` draws one for each call, because two
processes on one host share a journal, and may even pass the same readout time. `declare_object` takes the journal's, so that a
restarted coordinator finds its submission. A client of release 0.3.0 sends none, and is told apart by its readout time.

I first let every new submission inherit. A readout host compares only its own files, though. If camera A's first host
has uploaded and camera B's second host follows, neither sees a conflict, and the two halves make a complete image. A camera with
several hosts therefore inherits only from its own `camera_id`.

## What remains

- Files under the missing names of a partial image are accepted from a client that declares only those names. They are also accepted from
  a host of another camera once the submission has been idle for `seal_timeout_s`, because the manifest does not name the camera.
- Two replicas that cannot hear each other may each seal a rival. Both are archived, and the batch decides which one the ID names.

## Result

In five races on a running cluster, one camera succeeded and the other got a conflict each time, and `fetch` returned exactly the winner's files.
