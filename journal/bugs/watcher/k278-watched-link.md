# K278: A watched link was not followed to its next target

**Found by.** An independent tester.

**Symptom.** After `ln -sfn night2 tonight`, a watcher of `tonight` submitted nothing, and logged nothing.

**Cause.** It resolved the path once.

**Fix.** Each scan resolves it. A new target gets a planner of its own, and the previous target keeps its planner, because it may have waiting or late files.
Using the unresolved path was rejected: every unsaved file would vanish when the link changes.

**Cost.** The previous target is scanned until the link changes again or the watcher restarts. Heartbeats name the first target.

**Test.** `tests/client/test_watch_delivery.py::test_watched_link_is_followed_to_its_next_target`.
