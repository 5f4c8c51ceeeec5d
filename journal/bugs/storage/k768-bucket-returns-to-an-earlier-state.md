# K768 and K771: a replaced bucket counted as held, and Ceph's listings as an outage

Both were found by an independent tester.

**K768.** A pass lists one group of 1,000 manifests every 2 s, which takes two hours at ten years. Only that pass noticed a bucket that lacked its newest images.

An earlier state lacks the last write before the loss. Every 10 s a ledger therefore lists the groups that were written since the last such check, and those of the check before it, because
new writes may have followed the loss. After a start it takes the four groups with the newest timestamps. Any lost manifest starts a pass without pauses.

The first version failed the tester's case: a backlog is uploaded newest first, so its replica lacked the newest images and had the newest writes. The group of the highest sequence number is now always listed.
A marker object with a counter was rejected, because an asynchronous replica need not keep the order of writes.

It costs up to a few listings and one `GET` every 10 s. Tests: `tests/object_store/test_listings.py`.

**K771.** Ceph announces URL encoding and echoes the prefix without it, so botocore turned `+` into a space, and the check of K434 refused the listing. The check now also accepts the decoded prefix.
Test: `test_listing_may_echo_its_prefix_unencoded_and_must_not_be_cached`.
