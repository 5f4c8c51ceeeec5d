# T5: Browser tests repeated themselves after a network change

**Found by.** A review.

**Symptom.** They retried up to five times, and one ignored such errors of the page.

**Cause.** Chromium aborts its requests when another test's cluster adds an interface to the shared network namespace.

**Fix.** Each module with a browser runs in its own network namespace. The retries and the filter are deleted.

**Test.** `tests/dashboard/browser.py::isolate_network`, in the five modules that use a browser.
