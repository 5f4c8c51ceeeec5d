# Edge sites

Egress could grow only at sites that store every image. An edge site has only gateways, and reuses the gateway link by which `base` and `main` already follow each other.

| Question | Choice | Alternative |
| --- | --- | --- |
| About 60 places read `config.sites` as the sites that hold images. | Loading moves edge sites to `config.edge_sites`. | A filter at each place. One omission would make images wait for a site that never stores them. |
| Whom does it follow? | The first current gateway across its cheapest link. | Another edge site. A gateway is evidence for others only while it follows a ledger, so the configuration refuses that. |
| Is it trusted? | It offers no batches, and nobody takes one from it. | A restoration source. Its host may belong to another institution. |
| Cutouts | The followed gateway answers as a relay does, from its cache. | None at an edge site. A broker's packet stream would then have waited a minute for null cutouts. |
| Do other gateways advertise it? | Yes, without its load. Clients then rank it behind the other processing site. | Not at all. A client takes a gateway that is no longer advertised for dead, and would never have returned. |
| Status | `polaris status` asks its `/healthz`, which says whether it is cut off. | A ledger's report. No ledger has a route to it. |

The client took every other site for its home if it was not at home, which is right only with two sites. It now does so only until it has seen its home site.

An edge gateway has no ledger, so its image listings are incomplete. Its delivery times reach no ledger, so reports show the time at `base` or `main`.
It gets no [partial evidence](../bugs/delivery/k316-subscriber-stays-at-a-cut-off-gateway.md), so in that state its subscribers move to the followed site.

`tests/end_to_end/test_edge_site.py` has passed with both link emulators. No throughput was measured.
