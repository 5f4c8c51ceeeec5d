# K912: relays that could not hear each other each used a link's whole cap

The manual stated this as a limit, and a review found the argument unsound.

**Fix.** On a link with a cap, each node's feedback says how many nodes it hears there. A relay that hears fewer siblings than that uses the corresponding share of the cap.

**Rejected.** An even share whenever a sibling is silent would halve the rate for as long as a host is dead.

**Failed attempt.** Applied at once, the share starved some relays (3.7 of 200 Mb/s among four). One that had yet to hear its siblings charged its bucket more, and replicas never converge while they are busy. The share now applies after 2 s.

**Cost.** One more field in `Feedback`, which older releases ignore and send as 0.

**Tests.** `test_cap_holds_for_relays_that_do_not_hear_each_other`, and with real sockets `test_meshes_that_are_cut_off_from_each_other_share_one_cap`, in `tests/transport/test_link_caps.py`.
