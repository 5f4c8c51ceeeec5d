# K551-K554: `fetch` and `reference list` succeed without saved data

An independent tester found four wrong answers with exit status 0. `tests/client/test_complete_answers.py` has each.

| ID | Trigger and effect | Cause | Fix |
|---|---|---|---|
| K551 | A restored summit seals other files of an image before it has read the other sites' manifests. `fetch` writes only those. | It took the site with the most names, and assumed that the lists of the others were subsets. | Exit status 75 if a site has a sealed file, by name and digest, that the chosen site neither lists nor knows to be abandoned. |
| K552 | A late file is saved at summit and base, and neither answers. `fetch` omits it. | Sites without an answer were ignored. | 75 if `may_lack_saved_files`. |
| K553 | Only an emptied summit answers. `reference list` prints nothing. | Any answer of the summit counted as complete. | The same function. |
| K554 | `fetch --json` gives a later version the path of the first file. | The command derived the path from the name. | `download_object` returns the paths. |

## Options

- Merging the sites' lists would avoid the failure in K551, but can mix two exposures that claim one ID.
- Failing whenever the summit is unreachable is stricter than needed: two sites hold a saved file, so the other three sites know it.
- A complete manifest does not prove that the image is complete, because an undeclared sidecar can follow at any time. So in
  an ocean outage, a `fetch` that reaches only main and archive writes the files and exits with 75, as `images` does.
- Failing whenever any two sites are unreachable would also fail every `fetch` at the summit during an ocean outage.

## What remains

The summit's status does not say whether it has read the other sites' history. If it was emptied or restored, and the
only other site with a file is unreachable, while the other processing site answers, both commands still succeed without
that file. The strict xfail test `test_fetch_fails_if_the_summit_is_empty_and_base_is_unreachable` has this case of K552.
