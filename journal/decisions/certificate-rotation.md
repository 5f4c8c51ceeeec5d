# Certificates and their rotation

**Problem.** An ingest certificate must not vote, a stolen host must not yield the other hosts' keys, and the authority
must be replaceable while the telescope observes.

**Identity.** The role is in the certificate's subject. A node's name is also a subject alternative name, so a dialer
authenticates one particular node, whichever address, proxy or link it uses. The cost is that names must be DNS labels.

| Rotation option | Assessment |
| --- | --- |
| Replace every file and restart everything | Sites with old and new files reject each other until the last is done. |
| Reload on a signal | Established streams last all night and would keep a retired certificate's access. Not built. |
| Three rolling restarts: trust both authorities, renew, trust only the new one | Any two consecutive states interoperate, and a restart is a path that fault tests exercise anyway. Chosen. |

`retire-ca` refuses while a certificate in the credentials directory depends on the old authority. It cannot see
whether the hosts have installed theirs.

The test runs the three rounds, twelve site restarts, while images arrive. It took 67 s on a 32-core machine with a load
average of up to 85, and every image had one batch and four copies. `/readyz` turned out to be too weak a condition for
moving to the next site: a ledger is ready before it has recovered its votes, deliberately, because it can commit new
images. The procedure waits for `polaris status` to show `up` instead.
