# K992, K993 and K994: three small faults of commands

**Found by** a review and independent testers, as leads.

| ID | Symptom | Cause | Fix | Test in `tests/client` |
| --- | --- | --- | --- | --- |
| K992 | `fetch ALERT_ID` gave two detectors one file name. | Each character outside a safe set became `_`. | A detector name that loses characters gets a hash. | `test_cutout_names.py` |
| K993 | `status IMAGE_ID` once printed "Event loop is closed". | When an abandoned request's thread ends, `asyncio.wrap_future` checks that the loop is open and then notifies it. The loop can close in between. | The connection pool notifies the loop itself, and ignores that error. | `test_interrupted_commands.py` |
| K994 | `arrivals --no-follow` exited with 0 on SIGTERM. | It shared the exit of a follower, for which a signal is the normal end. | It exits with 130. | `test_interrupted_commands.py` |

On a running cluster, `arrivals --no-follow --fetch` exited with 130 after 4 of 151 lines. Without `--fetch` it had printed all 151 before it handled the signal, and exited with 0.

The traceback of K993 was not seen again. Its test forces that order of events, which gives the same message.
