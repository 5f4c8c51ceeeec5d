# K223: A running dashboard kept the address of a replaced host

**Found by.** An independent tester.

**Symptom.** After a complete replacement at a new address, it showed the host as down and advised replacing it again.

**Cause.** It read `polaris.toml` once.

**Fix.** `polaris dashboard` restarts its server under the same URL when the file changes.

**Test.** `tests/dashboard/test_server.py::test_command_follows_its_configuration_under_the_same_url`.

**Cost.** The backlog chart and the event list start again.
