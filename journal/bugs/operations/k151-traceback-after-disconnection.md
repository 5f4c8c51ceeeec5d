# K151: A client that disconnected inside a request body left a traceback

**Found by.** A recorded history under random faults.

**Symptom.** Summit ledgers logged `ConnectionResetError` as an error while they read a declaration.

**Cause.** The error boundary of the HTTP servers did not expect a lost connection.

**Fix.** It ends the request quietly if the request's own connection is closed.

**Test.** `tests/runtime/test_http.py`.
