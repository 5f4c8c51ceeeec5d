# K196: a refused vote made an image wait

**Found by** a review of the simulator's excuses (T1).

**Symptom.** The summit rejected a delayed ballot of a dead `base`, and restarted. The image then waited for `base`, although the summit had only voted with `main`.

**Cause.** The vote log got its entry before the acceptor examined the request.

**Fix.** A rejection, or a reply that the bytes are missing, counts toward no quorum and is not logged.

**Test.** `tests/publication/test_vote_log.py::test_rejected_ballot_of_the_absent_partner_causes_no_wait_after_a_restart`.

**Cost.** None.
