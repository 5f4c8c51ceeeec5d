# K78: A cursor from a refilling gateway got status 503 for good

**Found by.** A review.

**Symptom.** After more than 128 summit restarts, no complete gateway could decode a cursor that a partly refilled one had
issued.

**Cause.** The cursor replaces old epoch IDs with a sketch, which repairs a difference of 16 between two gateways. The issuer
could lack any number.

**Fix.** A gateway uses a sketch only once it has been current, because it then knows every old epoch. Until then it lists
the IDs.

**Test.** `tests/gateway/test_priorities.py::test_cursor_of_a_partly_refilled_gateway_resumes_at_a_complete_one`.

**Cost.** A gateway that starts in a partition issues cursors of about 15 bytes for each restart. Beyond 1,800 restarts they
would exceed the 32 KB of a header, so it uses the sketch as before. A cursor that release 0.5.0 issued in this state stays
undecodable.

**Open.** Both limits have an expected failure in the same file: `test_cursor_of_a_gateway_that_was_never_current_stays_under_4_kb`
and `test_cursor_of_a_partly_refilled_gateway_resumes_after_over_1800_restarts`.

**Considered, not built.** A membership filter over the issuer's epochs fits in 4 KB, with about 5 bits for each of 1,000. The issuer cannot
know how many epochs it lacks, so over 16 false positives remain possible, and such a cursor would fail for good. A long cursor works.

**Closed** by [a later design](../../decisions/cursor.md#a-cursor-of-constant-size-k78), which replaces this fix.

**What remains, and why no encoding removes it.** A gateway with a new disk that has never been current answers 503 to a stream whose cursor has over 1,800
epochs, and the client uses another gateway. The issuer does not know which epochs exist, so for any two sets that it could hold, a complete gateway may know
their union. A cursor that is always exact must therefore differ for every two sets. Each epoch has 32 random bits, so n epochs need 32n bits, and 32,768
characters of base64 hold at most 6,144. A denser encoding would move the limit by a factor of 3.4 at most. Only state outside the cursor could remove it, and a
cursor would then die with the issuer's disk. `tests/gateway/test_cursor_limit.py` checks that 1,800 epochs resume, that 1,801 are refused, that their sketch would
be undecodable, and that the refusal ends once the gateway is current.
`test_gateway_with_a_new_disk_issues_a_cursor_for_any_number_of_epochs` is the strict expected failure.

**Version 3** ([decision](../../decisions/cursor.md#version-3)) removes the limit of 16 changed ranges for a stored cursor. The refusal at a new disk now follows the cursor's length: about 2,000 random IDs.
