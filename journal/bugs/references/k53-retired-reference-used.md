# K53: waiting images were published with a retired reference

**Found by** independent testers.

**Symptom.** Images that waited for the summit's vote used a reference that all four sites had retired, and `retire` did not name them.

**Cause.** A retirement replaced only a site's own result. The proposer kept the other site's candidate. Separately, a value that the
proposer's own acceptor had stored was invisible to the operator.

**Fix.** The proposer checks for a retirement at the one point where it chooses a value. An accepted value may already be committed, so it stays. `retire`
asks every ledger, and names the images with such a value. If a ledger of a processing site is silent, it names every waiting image that could use the reference.

**Tests.** The first two in `tests/references/test_simulated_retirement.py`, and `test_retirement_names_waiting_images_while_a_proposer_is_silent` in
`tests/references/test_cluster_references.py`.

**Cost.** `retire` waits for the request timeout of a silent ledger.

**A fault of the first fix.** A waiting image of release 0.3.0 was never resolved again, so its withdrawn result had no successor. It now gets an empty batch, which `reprocess` can complete.

**A fault of the cluster test.** It failed once on overloaded cores, with no affected image. That answer was right: the image did not wait. With only `main` down, `base` committed it
after 1.2 s, and every ledger had the batch after 2.4 s, so the test passed only while both commands were faster. A run that waits for the batch first gives the same empty list.
The test now restarts the summit's ledger too, after which a resubmission waits for `main` without limit, and it checks that the image has no batch.
