# K551-K554: `fetch` and `reference list` succeed without saved data

An independent tester found four wrong answers with exit status 0. `tests/client/test_complete_answers.py` has each.

| ID | Trigger and effect | Cause | Fix |
|---|---|---|---|
| K551 | A restored summit seals other files of an image before it has read the other sites' manifests. `fetch` writes only those. | It took the site with the most names, and assumed that the lists of the others were subsets. | Exit status 75 if a site has a sealed file, by name and digest, that the chosen site neither lists nor knows to be abandoned. |
| K552 | A late file is saved at summit and base, and neither answers. `fetch` omits it. | Sites without an answer were ignored. | 75 if `explain_incomplete_replies` has a reason. |
| K553 | Only an emptied summit answers. `reference list` prints nothing. | Any answer of the summit counted as complete. | The same function. |
| K554 | `fetch --json` gives a later version the path of the first file. | The command derived the path from the name. | `download_object` returns the paths. |

## Options

- Merging the sites' lists would avoid the failure in K551, but can mix two exposures that claim one ID.
- Failing whenever the summit is unreachable is stricter than needed: two sites hold a saved file, so the other three sites know it.
- A complete manifest does not prove that the image is complete, because an undeclared sidecar can follow at any time. So in
  an ocean outage, a `fetch` that reaches only main and archive writes the files and exits with 75, as `images` does.
- Failing whenever any two sites are unreachable would also fail every `fetch` at the summit during an ocean outage.

## The summit's answer needs a proof

If the summit was emptied or restored, and the only other site with a file was unreachable while the other processing site answered, both commands still
succeeded without that file.

**Rule.** The summit speaks for an unreachable site only if its ledger process had every manifest of that site before the query. Its status has the time since then
for each site (`manifest_merge_ages_s`), and the client asks for it only if a site is unreachable. A flag would not do: the summit can read the site between the query and the status request.

**Cost.** A summit that has merely restarted cannot tell that from a restore, so `fetch` exits with 75 until it has reached the site, after writing the files. So it does with a summit of release 0.6.0.

The proof first came from any ready replica. The client now asks each summit ledger that has answered it since the query began (`tests/client/test_summit_proof.py`).
