# Keeping a replaced host out

**Problem.** With three ledgers a site, any two vote for the site. If a host is declared dead and replaced, and then
resumes, four processes share three names. The old B3 with B1, and the new B3 with B2, are two disjoint pairs, and each
can accept another batch for one image. Growth has the same flaw: the old single ledger votes alone while the two new ones
vote as a pair. The rules assumed that neither happens, and nothing enforced it.

## Where the refusal comes from

| Option | Assessment |
| --- | --- |
| Rotate the authority | It exists, but takes three rolling restarts, and a restart beside a dead sibling cannot recover. |
| A revocation list in every bundle, reloaded on a signal | Every host needs a visit before the replacement is safe, and nothing checks that each got one. OpenSSL checks a list only in the handshake, so open connections stay. |
| A signed revocation that spreads like those of subscriber tokens | That set lives in the data directory, which may be rolled back. It also needs a message format and a signing step. |
| A generation number in the certificate | The new certificate is itself the authority's signed statement that the old one is void. Whoever talks to the new host learns it, with no operator step. Chosen. |

The subject attribute `generationQualifier` holds it, because Python's `getpeercert()` decodes the subject and no custom
extension. Generation 0 has no attribute, so existing certificates stay valid.

Learned generations are empty files under the credentials directory. A single file that is rewritten would need a lock,
since a host's nodes share the directory. The systemd unit mounts `/etc` read-only, so it now exempts that subdirectory.

## Wrong guesses

1. *Refusing the certificate in the handshake is enough.* A ledger has no connection to another site. The old ledger's
   messages leave through the old relay, and reach a remote ledger over connections whose certificates are all valid, if the
   remote relay has not met the new relay yet. Each fragment now carries its source's generation, and every hop checks it.
2. *Recovery already makes the replacement wait for both siblings.* It does, but a stamp lets a ledger vote without
   recovering. The new B3 could vote with B2 while B1 had never heard of it. Hence admission, which precedes the state
   machine: the process runs only its transport until the witnesses have answered. The commit code and its models are
   unchanged by it, because to them the ledger has simply not started.
3. *Both siblings are always enough.* They are not if two hosts are replaced together, since the two old ledgers are a pair,
   nor for a single ledger. A sibling that is not admitted itself reveals the first case. Then every voter of the other sites
   must refuse, not a majority: a coordinator's sibling does not see which generation the proposer has. The request names all of
   the site's generations, because otherwise the second replacement would be admitted by the first one, and its
   predecessor would be refused nowhere.
4. *With both siblings informed, other sites need not know.* The old ledger can no longer vote, but it can still tell a
   recovering ledger of another site that it has recovered. Its answer and B1's would count as a majority and miss a vote of
   B2 with the new B3. Answers now state their site's generations, and the requester drops the outdated one. An answer from
   B1 that lacks the new generation is harmless: it predates the admission, and so every vote of the new ledger.
5. *Only ledgers and relays may tell a node that it is replaced,* so that a compromised gateway cannot stop a site. The
   test with a one-host site showed that its old gateway then ran for ever: its only outside peer is a gateway. Gateways
   now believe gateways, from which they already take batches.

Waiting for every voter in all cases would have been one rule instead of two. It would make a replacement impossible during
an ocean outage, or while another site has a dead host, and the fault budget allows both.

## Growth

Growth needs no new generation. The single ledger does not know its siblings, so it cannot answer them, and they wait.
Its answer proves that it runs the new configuration, and the lock on its data directory that the old process has ended.
Before it answers, it records that it has siblings, so an old bundle cannot make it vote alone again. The same wait
applies to a new cluster, which makes a configuration that was edited by hand as safe as the command. The price is that
three ledgers must meet once before any of them votes. A summit ledger [takes images meanwhile](outage-restarts.md#pixels-before-the-token).

## Evidence and limits

The rules are argued here and tested by example. They are not in the simulator or in a model. `tests/node/test_admission.py`
has the witness rules, and `tests/deployment/test_host_procedures.py` the procedures on real processes.

A single ledger that shares its host with all of its site's relays gets no notice, because those relays exit before they
could pass one on. It keeps running without a route to any voter, and clients with the new bundle refuse it.
