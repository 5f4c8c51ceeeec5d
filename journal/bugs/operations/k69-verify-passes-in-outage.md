# K69: `verify` passed in an outage while two sites lacked files

**Found by.** An independent tester.

**Symptom.** With the ocean links down, `verify` found no gap although `main` and `archive` lacked a new image and an added
file. `status ID` showed four held copies.

**Cause.** Each site verified, and reported on, the manifests that it or a site in its reach knew. The commands reached all
sites, and did not compare them.

**Fix.** `verify` first lists the selected objects at every site. An object is missing wherever a site knows fewer of its
bytes than another. If the summit and a processing site do not answer, a saved image may be unknown to the rest, so `verify
--site` fails too. The merged summary of `status`, `report` and the dashboard applies the same comparison to "held".

**Test.** `tests/references/test_cluster_outage_reports.py`.

**Cost.** `verify` lists every site first, also with `--site`, and keeps one key for each object and site in memory.

**Other attempts.** Considered and not built: sending each ledger the other sites' sequence sets. It needs less memory, but a
new route, and it names manifests instead of images.
