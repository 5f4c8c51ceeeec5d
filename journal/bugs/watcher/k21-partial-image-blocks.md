# K21: Partial images blocked notices and uploads

Found by an independent tester. One image that became partial after its submission stopped all later notices. After a
restart, four stopped all uploads.

**Cause.** The only confirmation task and the four upload slots each waited for a milestone without a timeout.

**Fix.** Each image has its own task, which polls its status and uploads what the summit lacks. It holds a slot only for
a request or an upload. Images within their deadline have slots of their own. Idle images share a rate of ten polls a
second. This replaces the confirmation queue and the loss monitor.

A load run suggested a related wait: a late file waited for its image to be sealed, while the summit waited for that file.
It now joins once the summit reports the first files, sealed or not.

**Cost.** With N unsaved images, a notice can lag by N/10 seconds.

**Tests.**

- `tests/client/test_watch_delivery.py::test_images_that_become_partial_delay_no_other_image`
- `tests/node/test_recovery.py::test_watcher_adds_a_late_file_to_an_image_that_is_not_sealed`
