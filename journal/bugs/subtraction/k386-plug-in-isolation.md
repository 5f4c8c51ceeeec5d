# K386, K387: A plug-in changed a stored file, and its children outlived its timeout

**Found by.** An independent tester.

**Symptom.** A plug-in that opened `Image.path` for writing corrupted the custody copy at `base`. The relay quarantined it, fetched it again and ran the
plug-in again, without end. After the loss of the summit, the saved image was gone. Separately, each timed-out attempt left its `sleep` running.

**Cause.** `Image.path` was the stored file, and root ignores its mode. The fork server killed one process ID.

## The file

| Option | Outcome |
| --- | --- |
| A sealed memory file for every job | Not built. It copies both files for the built-in pipeline too, which never opens them. |
| The same on first use | It needs no cleanup, but `/proc/PID/fd/N` has no name, no suffix and no directory for a tool's output, and `Path.resolve()` breaks it. |
| A mount namespace or Landlock | Not built. The first needs privileges, and the second lists what is allowed, whereas we know only what is forbidden. |
| A temporary copy on first use | Chosen. `Image.path` became a property, so every pipeline has one rule and only one that asks pays. |

The copy is written from the verified bytes. A plug-in can therefore use the relay's memory copy too, and that special case is gone. A killed worker
cannot delete its copy, and neither can a relay or fork server that was killed with it. The worker therefore holds a `flock` on the directory, and each new
worker deletes the unlocked ones. A plug-in that searches for the data directory can still write to it: this is no sandbox.

## The processes

A process group for each worker was the first plan. It misses `timeout`, `setsid` and `start_new_session=True`, and it takes the workers out of the
node's group, which the test bed pauses and kills. Instead the worker and the fork server are child subreapers. Orphans stay with a living worker, and
fall to the server when it dies. The server kills its children that are no workers until none is left. It reads `/proc/*/stat`, because the test
machine's kernel has no `/proc/PID/task/TID/children`.

## Retry loops

Two more had no end. A worker that stops itself counted as starved, and its timeout doubled forever; an attempt now has six runs. A plug-in's own
`RetryableError` counted as a fault of the relay; it is now an attempt. An `ImportError` still waits, because installing the module loses nothing and `status` names it.

**Test.** `tests/pipeline/test_pool.py`: `test_plugin_that_writes_to_its_paths_changes_no_stored_file`,
`test_timeout_or_crash_leaves_no_descendant_and_no_private_copy` and `test_plugin_that_never_succeeds_ends_in_a_named_failure`.
