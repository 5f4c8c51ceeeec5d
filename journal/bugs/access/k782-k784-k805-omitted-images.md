# K782, K784, K805: Rights made a tool omit images or report a false gap (fixed)

**Found by.** Independent testers.

| ID | Fault and cause | Fix | Test in `tests/programs` or `tests/simulation` |
| --- | --- | --- | --- |
| K782 | `operator.token` existed only with a `[programs]` table, so the operator's commands omitted an image with an unknown program. | It is always issued. An admin bundle without it gets a warning. | `test_operator_token_exists_without_a_program_table` |
| K784 | `--start latest` found the last released image by bisection, and passed an embargoed one that was sealed before it. | It also reads back from there, until more images in a row are released than can be open at once. | `test_latest_lists_an_embargoed_image_that_precedes_a_released_one` |
| K805 | With a site down, `fetch` asked for the summit's status, which a reader may not get, and called the image partial. | `GET /v1/manifest-merges` has only the field that it needs. | `test_reader_learns_which_sites_the_summit_has_read` |
| K927 | Hidden images counted toward the images that a listing may examine, so a non-member's listing could fail because of them. | Only visible ones count. | `test_hidden_images_do_not_count_toward_the_listing_limit` |

**Not confirmed.** A lead said that `extras=*` shows the field names of private batches. By reading, an index file holds only batches with equal fields, and a group without a visible row adds no column or warning.
