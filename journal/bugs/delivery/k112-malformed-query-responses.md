# K112: Three malformed responses to listings and searches

**Found by.** An independent tester, as a part of L10.

**Symptom.** `HEAD /v1/images` had a body. A cone search with `MAXREC=0` never reported an overflow. A newline in the quoted
name of an extra field gave status 503.

**Cause.** The worker forwarded the query process's body whatever the method. A limit of 0 skipped the search. A warning that
quotes the name went into a header as it was.

**Fix.** `HEAD` gets no body, also at a ledger. A limit of 0 searches until the first match. Warnings are escaped and
shortened in headers.

The other parts of L10 are in the files of K67 and K76.

**Test.** `tests/gateway/test_query_responses.py`.
