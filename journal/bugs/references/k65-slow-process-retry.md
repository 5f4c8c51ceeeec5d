# K65: a lost `ProcessRequest` was repeated after minutes

**Found by** a review.

**Symptom.** Behind 1,000 images, the repeat came after about nine minutes, even if the backlog had drained long before.

**Cause.** The interval grows with the tasks ahead of an image, which bounds the cost of repeats. It was fixed when the request was sent.

**Fix.** Once a second, the publisher shortens each interval to that of the image's current position.

**Test.** `test_lost_request_of_a_late_image_is_repeated_soon_after_the_backlog_has_drained` in `tests/publication/test_process_requests.py`.

**Cost.** One sort of the open images a second, and more repeats near the head of the queue.
