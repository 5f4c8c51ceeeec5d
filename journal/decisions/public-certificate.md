# A publicly trusted certificate at a gateway

Browsers warn about the cluster's own authority, and each subscriber needed its `ca.pem`. A public certificate is renewed every few weeks by a
program that replaces two files one after the other.

## Which client gets which certificate

A ClientHello does not say which authorities the client trusts, so the server name is the only selector.

| Option | Result |
| --- | --- |
| Serve the public certificate for every name in it | Rejected. If `public_host` is among them, installing it breaks every client that has `ca.pem`. |
| Let clients trust the cluster's authority and the system's | Rejected. Released clients would still break, and any public authority could impersonate a gateway. |
| A separate `name` in the configuration, which must differ from the host of the node's URL | Chosen. |

Heartbeats advertise the other gateways by URLs that only the cluster's authority certifies, so a subscriber with the system's trust store could
not have failed over. A connection to the public name gets the public URLs instead, without the gateways that have none.

The port asks for an optional client certificate, for `/metrics`. A browser that holds any would show a dialog, so the public name does not ask.

## Reloading

If each worker read the files, one that restarted during a bad renewal would have no previous pair. The main process therefore reads and checks
them once a second, and the workers ask it once a second. A worker swaps the context that the server name callback selects. Open connections keep
theirs, and session tickets belong to the initial context.

A chain that is cut directly after its first certificate is valid PEM. Public authorities always issue from an intermediate, so a chain needs two
certificates, which also catches `cert.pem` in place of `fullchain.pem`. The test cuts both files at every byte. A chain of three that is cut
exactly after the second is not detected, and is replaced once the file is complete.

Without any valid pair the gateway still starts, because its other subscribers need it. It fails the handshakes for the public name, which a
subscriber retries. With the cluster's certificate instead, a new subscriber would exit with an authentication error. The last valid pair is not
stored, because data directories hold no keys.

The warning comes in the last sixth of the lifetime. The 30 days of the cluster's certificates would coincide with certbot's regular renewal.
No certificate of a real public authority was available, so the tests use a root and an intermediate of their own.
