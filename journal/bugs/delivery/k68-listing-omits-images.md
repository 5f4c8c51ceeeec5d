# K68: Listings omitted published images in an ocean outage

**Found by.** An independent tester.

**Symptom.** `images` and `fetch --since` printed the images from before the outage, and exited with status 0.

**Cause.** The listing ignored whether the gateway was current or lacked known batches, and the client took the first reply.
It also ignored the header which says that no ledger supplied the pending images.

**Fix.** Listings and searches have the header `Polaris-Complete`. The client asks the other gateways after an incomplete
reply, and uses that reply only if none is complete. `list_images` then raises `IncompleteListingError`, which has the known
images. `images`, `fetch` and `reprocess` handle those and exit with status 75.

**Test.** `tests/gateway/test_completeness.py::test_commands_handle_the_images_of_an_incomplete_listing_and_then_fail`,
`tests/client/test_subscriber.py::test_complete_listing_is_preferred_to_that_of_the_first_gateway`.

**Cost.** A program that lists images at a cut-off gateway must catch the error to get the partial list.
