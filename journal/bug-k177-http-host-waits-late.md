# K177: an HTTP readout host that had lost the ID was still told saved

Found by an independent tester.

## Symptom

A host uploaded its share, another camera completed the ID, and the host's wait succeeded if it began over 2 s later or was
repeated at another ledger.

## Cause

A wait names only the ID, and the fix of K1 protected such a host only with a timer.

## Fix

Once a submission has lost, each wait for that ID needs a declaration of its own that the ledger has accepted since. The winner
makes one after its 503, as the manual says, and a loser gets a conflict instead.

This is not complete. The ledger cannot tell whose wait follows a declaration, so a loser whose wait comes between the winner's
two requests is told saved. So is one that asks a ledger which has restarted since the seal. The Python clients, and an HTTP
client that uploads every file itself, are not affected. Repeating the declaration after the milestone is always safe.

## Rejected options

Refusing every such wait would never let a winner with the five steps finish. The connection does not identify a client, because
pools share connections and `curl` opens one for each request.

## Test

`tests/node/test_own_files.py::test_http_camera_that_loses_the_id_gets_an_error_before_any_milestone`. The rest is
`test_losing_http_host_that_waits_right_after_the_winners_declaration_gets_an_error`, which is expected to fail.

## Cost

A client that waits at the summit for such an ID without declaring it must set `compares_digests=1`. That includes a readout host
of release 0.5.0, which gets a retryable error.
