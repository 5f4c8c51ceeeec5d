# K182: A comment selected another time of day

**Found by.** An independent tester.

**Symptom.** "From local NTP server" made the time 340 s wrong, without a problem entry. No release had this bug.

**Cause.** The fix of K98 ranked the cards by their comments.

**Fix.** That ranking is deleted. The documented order applies, and the batch names the comment.

**Test.** `tests/pipeline/test_exposure_time.py::test_comment_does_not_select_another_time_of_day`.
