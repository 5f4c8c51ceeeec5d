# K159: A rebuild from the bucket omitted records after server errors

**Found by.** An independent tester.

**Symptom.** After 12 s of status 503, 4 of 12 images stayed unknown and got damage markers. No release had this bug.

**Cause.** The first fix of K41 made a record corrupt after 1.5 s of server errors, and the ledger never reads a corrupt record
again.

**Fix.** A record that the service did not return is deferred, shows as the bucket's error, and is read again once the others are
done. It gets no marker.

**Test.** `tests/object_store/test_record_restores.py`.
