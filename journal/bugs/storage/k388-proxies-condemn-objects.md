# K388, K389: a proxy's reply or a throttle condemned intact objects

Found by an independent tester, and by a review.

## Symptom

While a reverse proxy answered 404, or the service answered 503 `SlowDown` for one prefix, every object that `verify` read got a
damage marker and crossed the ocean again. A rotated credentials file was never read again, `TENANT:BUCKET` was refused, and a
truncated listing without a token ended the ledger with a `KeyError`.

## Cause

The client classified failures by HTTP status, which any proxy can produce. botocore also reports the status as the error's code
when a reply has no XML body, so `"404"` had been accepted for the sake of `HEAD`.

## Rule

Only the store's own answer about a key condemns it. `storage/s3_client.py` has the one table of such answers.

| Verdict | Evidence |
| --- | --- |
| Absent | The code `NoSuchKey`. No request uses `HEAD`, whose reply has no code. |
| Unreadable | Three times the code `InternalError` or `SlowDownRead`, or a stream that breaks and whose next byte cannot be read either |
| Altered | Wrong content in a reply whose ETag the listing shows for that key |
| Written | The reply has an ETag |

Writing the tests showed three more members of the kind: a sign-in page with status 200 counted as an altered object, a proxy that
cuts long replies as bit rot, and a maintenance page in reply to `PUT` as a stored object. 15 of the new cases failed before.

## Options

MinIO's answers after a flipped bit in its own storage decided the second row:

| Object | Answer |
| --- | --- |
| 1 byte, inside its metadata file | 500 `InternalError` |
| 50 kB | 503 `SlowDownRead` |
| 3 MiB and 9 MiB | Status 200, and the stream ends at the rotted 1 MiB block. A range that starts there ends after 0 bytes. |

- Treating every 503 and every broken stream as an outage would leave two of those three unrepaired for good.
- Resuming a broken stream would also tell the two apart, but a proxy that cuts within one read of 1 MiB shows no progress.
  A probe of one byte at the exact offset has no such case.
- Requiring `x-amz-request-id` as proof of the store was rejected, because a caching proxy repeats it, and it is not certain that
  every compatible store sends it.

A wrong guess: the review read the comparison of an ETag with an MD5 digest as a fault under SSE-KMS. A mismatch only sends the
repair to the alternate key, which is safe. That is now tested and named.

## The other parts

- Any reply with status 400, 401 or 403 discards the client, so the next request searches the credential chain again.
- SQLite had a list of transient codes, and discarded a database for any other, including `SQLITE_PROTOCOL`. The list now names
  the codes that speak of the content.

## Cost

`has_file`, and an upload of a key that exists, open a `GET` and drop its connection.

## Rot that is reported as `SlowDown`

That was an outage until an operator deleted the object. Throttling applies to a prefix, so after each `SlowDown` the client reads three absent keys that start with the failing one. If the store answers all of them, the
attempt counts like an `InternalError`. Random throttling can still condemn an intact object, rarely, which costs one transfer. Test: `test_one_key_that_answers_slow_down_is_repaired`.
