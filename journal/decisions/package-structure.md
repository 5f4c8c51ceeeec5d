# Packages and their imports

## Problem

`model` had 54 modules and 5,900 lines. Beside the data types it held fsync, TLS, JWT, TOML and FITS code, so "may import `model`"
permitted everything. The import contract was one total order, in which every server could import `client`, and the summit relay did.

## The split

I listed each module's imports and importers, and grouped the modules so that the packages have no cycle: `model`, `fits`,
`gateway_api`, `config`, `security` and `protocol`. The durable file operations went to `runtime`. Three names had to move to break
cycles: `NodeRole` to `model.identifiers`, and `CA_NAME` and `CLIENT_NAMES` to `config.cluster`.

| Option | Verdict |
| --- | --- |
| Also move the alert schemas, `errors` and `api` | Rejected. They are plain data, and the manual of 0.4.0 names their paths. |
| A re-export for every old module | Rejected. Only `model.config_file` and `model.custody_messages` appear in that manual, so only they remain. |
| Move `client.declaration` as a whole | Rejected. The audit's client program imports it in the interpreter of any release. Only the description of files moved, to `fits`. |

Wire tags are class names and stored records have no module path, so no format changed.

A script rewrote the imports of 485 files. The type checker passed, but two users of the old paths were outside its view:
the file list of the small client's distribution, and the audit's client program, which must keep importing the paths of 0.4.0.

## The contract

import-linter's `layers` contract gives a total order, and its `forbidden` contract needs one block for each package that lists
what it must not import. A contract type of 40 lines in `scripts/import_contract.py` reads one row of permitted packages for each
package instead. A dependency needs an earlier row, which excludes cycles.

## Repairs of old data

One module for all repairs is impossible, because they run in three kinds of process: only a relay can read its files' times, and only
a ledger can seal. Each kind has a module named `migration`: in `ledger`, `node` and `client`. The readers that accept an older record
stay with their formats.

## Looking for code to delete

I expected dead and repeated code after a release that grew by 12,000 lines, and found little.

| Search | Result |
| --- | --- |
| Unused functions, attributes and constants (vulture), and unused parameters | One function and two parameters. The other reports were routes, commands, callbacks, format fields and functions that tests call. |
| Settings, messages and message fields that nothing reads | None |
| Runs of six equal lines | 167 pairs. Most are constructor signatures of ledger collaborators, and the option lists of six commands. |
| Functions with over a third of their token pairs in common | About 70 pairs, nearly all under ten lines and in tests or benchmarks |
| Constants with the same name and value | Three were the same fact, and are now defined once. |

Declaring the command options as three dataclasses saved 58 lines, with the same help texts. The size of the product comes from the
number of its mechanisms, so a smaller product needs fewer features or a simpler protocol, and not more clean-up.

At 105,000 lines the search was repeated, with the same result.

| Search | Result |
| --- | --- |
| vulture, and members that no expression reaches according to mypy's types | Four methods and one attribute, deleted |
| Optional parameters that no call passes | Five, each a one-line default or a protocol's argument; kept |
| Runs of six lines (`src`) | 229 pairs, 178 of them alike only in shape. The 70 largest are signatures, option lists and constants. |
| Mentions of releases 0.3 to 0.5 | They describe stored data, which must still open. No code for such peers was found. |
| Benchmarks | `summit_failure.py` no longer imported. It and `node_failure.py` are deleted, because `host_failure.py` injects their faults by host. Both are in 3218b086. |

## The modules of `client`

Its 57 modules beside `watch` were in one directory. The entry points, whose paths the manual or programs for several releases import, and the
connection code that all users share, stay there. The rest is in `camera`, `watch`, `subscription`, `selections` and `operations`.
Packages named `subscriber` and `operator` were rejected: the manual documents modules of these names, so their `__init__` would
have had to re-export them, and every command that imports a part would have loaded the whole client.

`client/ingest.py` stays one file. Since uploads, waits and the requests to the summit have their own modules, it is only the public class.

## The batch replicator

`BatchReplicator` had 692 lines, with branches on the node's role throughout. It now keeps the exchange of advertisements and batches.
`LedgerReplicator` and `GatewayReplicator` select the peers, and `BatchOffers`, `BatchFetcher` and `CompletenessEvidence` each own a part of
the state. The cost is 330 more lines, mostly imports, constructors and the abstract methods. The simulator's fingerprints were equal before and after
for 150 commit schedules, 30 whole schedules and 100 with host rollbacks.
