# A relay crashed after an interrupted upload

A client that stalled and died during an upload made the relay exit with SIGSEGV at its next garbage collection.

The upload passed each part to the store process as a `pickle.PickleBuffer` over a `memoryview`. The connection error's traceback
kept both in a reference cycle. CPython 3.11's collector cleared the memoryview while the PickleBuffer still exported it, reported
`BufferError: memoryview has 1 exported buffer`, and crashed. Ten lines without a relay reproduce it.

Deleting the local variable, or passing a `bytearray`, would have fixed this one caller. Chunk writes and reads share payloads in the
same way, however, and any exception there can form the same cycle. `share_payload` now returns a plain wrapper that creates
the PickleBuffer inside `__reduce__`, so the export ends with `pickle.dumps`. The payload is still copied only once.
