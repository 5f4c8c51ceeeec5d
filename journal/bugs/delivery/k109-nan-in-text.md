# K109: NaN in an extra text field became "nan"

**Found by.** A review, as lead L13.

**Symptom.** The manual says that a non-finite value is null.

**Cause.** Only None was removed before numpy converted the list to text.

**Fix.** Non-finite numbers are null in a field of any type.

**Test.** `tests/extra_fields/test_null_text.py`.
