# K290: An exchange of every summit relay stopped ingest until the procedure's last step

**Found by.** An independent tester.

**Symptom.** One change added a summit relay and drained all the others. From the summit's restart, `polaris ingest` exited with 75.

**Cause.** The manual gave the camera its bundle after every site. The upload plan named only the new relay, which the old bundle lacked.

**Fix.** "Apply a change" installs the camera's bundle together with the summit's. A running client reads it by itself (K7).

**Rejected.** Draining relays as the last choice of a plan. A relay whose `object_count` was 0 could then take a file just before its removal.

**Test.** `tests/client/test_running_camera.py::test_running_ingest_completes_once_its_bundle_lists_the_only_planned_relay`. The fault was
in the manual, so this test also passes before the fix. The tester's script passes with the new order.

**Cost.** None.
