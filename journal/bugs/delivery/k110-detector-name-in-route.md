# K110: Alerts of some detector names could not be looked up

**Found by.** An independent tester, as a part of L13.

**Symptom.** A name with braces gave 404 for the alert, and one with a newline for its cutouts.

**Cause.** aiohttp's default pattern for a path segment excludes braces, and `.` excludes a newline.

**Fix.** Both patterns take these characters.

**Test.** `tests/gateway/test_query_responses.py::test_alert_of_any_detector_name_has_its_routes`.
