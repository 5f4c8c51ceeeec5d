# K7: running camera clients never read their configuration again

Found by an independent tester.

## Symptom

An added summit relay ended the client with a `KeyError`. After the summit had moved or grown, a watcher kept calling the old
ledger.

## Cause

The client reloaded the certificates of a new bundle, but not its `polaris.toml`.

## Fix

The connection pools of the ingest client and of the heartbeat follow the file that `load_config` read, and ignore it while it is
invalid. A relay that the file lacks counts as unreachable, so its files go to the next.

## Test

`tests/client/test_running_camera.py`

## Cost

One more `stat` for each request.
