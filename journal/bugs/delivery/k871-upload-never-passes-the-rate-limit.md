# K871: a token with the lowest limits could not upload its watch list

**Found by** an independent tester. With `--max-streams 1 --requests-per-s 1`, 7 of 11 subscribers had no batch after 60 s.

**Cause.** Two replies of 424 used up the token's burst, the upload got 429, and the next attempt began with those two again.

**Fix.** The client repeats the upload after `Retry-After`, up to three times. The tester's case passes.

**Test.** `test_upload_that_exceeds_the_rate_is_repeated_before_any_other_request`.
