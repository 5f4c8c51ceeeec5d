# K430, K431: A reverse proxy's reply was taken for a gateway's

**Found by.** An independent tester.

**Symptom.** K430: a maintenance page with status 200 became the file of `polaris alerts -o alerts.csv`, with exit status 0. K431: an HTML
page with status 400 at the first URL ended `subscribe`, `alerts` and `fetch --batch`, although the second URL worked.

**Cause.** The fix of K394 listed the statuses that a proxy sends, and believed every other reply. An absent `Polaris-Complete` meant complete.

**Fix.** `client/subscription/gateway_replies.py` lists what a gateway sends instead: `Polaris-Complete` on a search or listing, the content type of a batch
or cutout, and an `ErrorBody` for an error. Any other reply is a retryable failure of that URL.

**Rejected.** A new identifying header, because gateways of 0.6.0 lack it. Their CORS headers, because proxies add and remove those.

**Cost.** A proxy's error in exactly a gateway's JSON form is still believed. A proxy's refusal (401, 413, 414, 431) made a stream retry for ever. It now raises if that is the last reply of every URL
and no request has ever succeeded (`test_stream_fails_if_a_proxy_has_only_ever_refused_it_at_every_url`).

**Test.** `tests/client/test_unusable_urls.py::test_reply_of_a_reverse_proxy_is_neither_a_result_nor_final`; 7 of its 8 cases failed first.
