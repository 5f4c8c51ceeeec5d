# K434: A proxy's cut body or cached listing condemned intact objects

**Found by.** An independent tester.

**Symptom.** A proxy that sent half of a body without `Content-Length` made `verify` call every file corrupt. One that answered every listing
with its cached listing of `manifests/` made those keys count as damage markers. Either way, the images crossed the ocean again.

**Cause.** Wrong content counted as corrupt if the listed ETag matched, but a cut reply keeps its ETag. Nothing compared a listing with its request.

**Fix.** A body that ends before the listed size is an outage. So is a listing with another `Prefix`, or with a key outside the requested prefix.

**Cost.** No additional request.

**A stale listing of the same prefix** was still believed. Every `GET` now has `Cache-Control: no-cache`. A read of one record also confirms each listing that reports a loss or a change of the damage markers, and every 10 s
the newest manifest. A contradiction is an outage. A proxy that ignores the header for reads too cannot be told from the store. Test: `test_cached_listing_is_an_outage` in `tests/object_store/test_listings.py`.

**Test.** `test_proxy_that_cuts_a_reply_without_a_content_length_is_an_outage` and two cases of `test_malformed_listing_is_an_outage` in
`tests/object_store/test_bucket_replies.py` failed first. `test_stored_object_of_another_size_is_corrupt` guards the opposite direction.
