# K660: `verify` started no repair of a dead relay's files

In the [third run on separate machines](../../decisions/whole-target.md), `verify` listed the files of the dead hosts twice and said that the sites were fetching them.
A site postpones objects that three other sites hold until `relay_replacement_timeout_s`, so that a reboot costs no ocean traffic, and nothing that `verify` found changed that.

| Option | Verdict |
| --- | --- |
| Every verification ends the wait | The scrubber verifies too, so nothing would ever wait. |
| `verify` gives up the relay | `verify --image` would fetch the relay's whole share, and giving up also decides which files count as lost. |
| The objects that `verify` selects stop waiting when it starts | Its report would depend on a race with the repair. |
| **They stop waiting when it ends** | Built. Each ledger of the site gets the request, so the repair survives a takeover. Each stores it, so it survives their restart too. |

`tests/end_to_end/test_verify_repair.py` kills a relay of the archive, and expects a second `verify` to be clean.

The timeout itself had the same mistake: each restart of a ledger started it again. A ledger now stores how long it has waited, in steps of 5 s, and a new process waits for the rest, or at least 30 s.
`test_ledger_restart_does_not_start_the_wait_for_a_dead_relay_again` in `tests/simulation/test_second_copies.py` covers both.
