# K787, K788, K941: cursors grew or expired with many programs

**Found by** independent testers (K787, K788) and a review (K941).

| ID | How it showed | Cause |
| --- | --- | --- |
| K787 | With 130 programs, every gateway refused a stored cursor for good after 17 more images. | The sketch stood for epochs that could still grow. |
| K788 | The cursor of `--start TIME` had 30,183 characters with 2,200 programs, and idle nodes used a fifth of a core. | It listed every epoch that spans the start. Each update of a worker pickled all epochs, and each tick compared them. |
| K941 | With over 900 private epochs, a cursor worked only for a token with the same programs. | One sketch covered the token's whole view. |

**Fix.** [Version 3 of the cursor](../../decisions/cursor.md#version-3). `subscribe --timeout` also no longer says that no gateway answered when they refused the stream.

Both cases pass on a cluster. Their images are under three minutes old, so a third run waited 190 s, and restarted ledgers, a relay and both gateways between two uses of its cursors.

**Cost.** A gateway writes one more index row for each batch. Resuming an old cursor can read the rows of all later batches.

**Tests.** `tests/gateway/test_cursor_growth.py` and `tests/gateway/test_state_changes.py`.
