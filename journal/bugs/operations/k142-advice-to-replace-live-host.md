# K142: `status` advised replacing a live host

**Found by.** An independent tester, who raised `link_timeout_s` on a running cluster. It was reproduced in the health model
only.

**Symptom.** The remedy for a node that answered the operator was `polaris hosts replace`.

**Cause.** A node also counts as down if only its site has lost contact with it, and both cases had one remedy.

**Fix.** The command names only the hosts of silent nodes. For the others, the remedy names the network and the
configuration.

**Test.** `tests/health/test_model.py`. `tests/deployment/test_suggested_commands.py` runs the suggested command.

**Cost.** None.
