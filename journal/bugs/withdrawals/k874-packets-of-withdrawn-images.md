# K874, K853: two readers bypassed a shared rule

**Found by** independent testers.

| ID | Effect | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| K874 | A repeated `fetch --packets --problems none` kept the files of withdrawn images under their ordinary names. | A withdrawn image has no kind of problem, so it left the selection. | The command adds the withdrawn images that match the other conditions, at the cost of a second listing. | `tests/end_to_end/test_withdrawn_fetch.py` |
| K853 | One corrupt batch made coverage queries fail for good. | Coverage read the file itself, so nothing reported it for repair. | It reads through the index's reader, as searches do. | `tests/search/test_light_curves.py` |
