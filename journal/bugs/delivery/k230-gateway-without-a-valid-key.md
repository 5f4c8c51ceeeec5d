# K230: A gateway without a valid token key ended its subscribers

**Found by.** An independent tester.

**Symptom.** A gateway from a backup before a key rotation answered 401 to every token while `status` was healthy. Subscribers that failed
over to it exited. Open streams of a retired key continued until their gateway restarted.

**Cause.** The fix of K209 removed a retired key only for new requests.

**Fix.** A gateway whose every key is retired exits with the remedy, like a replaced node, so it shows as down. A retirement ends the key's streams.

**Test.** `tests/deployment/test_outdated_bundle.py::test_gateway_whose_every_key_is_retired_exits` and
`tests/protocol/test_revocations.py::test_retirement_of_a_key_ends_its_open_streams`.

**Cost.** One lookup for each check of a stream's token.
