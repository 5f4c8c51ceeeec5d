# K36: a relay on its sibling's backup claimed files that it lacked

Found by an independent tester. After the wrong backup was restored, an image was saved with half of its files absent from `base`.

**Cause.** A claim by rule means "my share", and the catalog did not say whose it was.

**Fix.** The catalog's summary names its relay, and another relay drops the claims at start-up. An older catalog has no name.
Dropping its claims would withdraw every receipt of an archive during the upgrade, so 64 claims of each rule are compared with the
catalog's rows instead.

**Test.** `tests/node/test_restored_relay.py`.

**Cost.** One optional field in the summary, which older releases ignore.
