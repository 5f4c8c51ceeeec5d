# K337: The audit rejected a claim of an object whose damage nobody could know

**Found by.** The audit, with `--object-store` on seed 4102 at e4ab00d.

**Symptom.** Three "held" replies of `archive` failed P1. Each came 5 to 10 s after the audit had altered or deleted one of the image's objects, which the site had not read since.

**Cause.** The check was wrong. A claim must end when corruption is detected. T2's fix ended that allowance when a rotten file leaves its relay's disk, and so gave none to an object in a bucket.

**Fix.** A damaged object counts until the site writes its marker under `damaged/`, and then for as long as a destroyed copy. In release 0.5.0 it counted for good.
The check keeps the first marker that it sees, as an independent tester advised. It cannot see a site that writes none, or deletes it between two reads. P2 and Recovery then fail unless the object is repaired.

**Test.** `tests/object_store/test_audit_damage.py`.

**Cost.** None in the product.
