# K211: An image that was on time became late when its site returned

**Found by.** An independent tester.

**Symptom.** `main` published during a gateway outage and died, and the gateway of `base` delivered the batch in time. With three ledgers at
`main`, the image counted as late after their return.

**Cause.** The fix of K171 had a site infer the delivery from its own downtime, which one of three ledgers cannot know.

**Fix.** The site that delivers records it. When its own outage ends, it stores the commit time of the other site's last batch that it has.
Batches up to that time count as delivered then. This replaces the record of a ledger's downtime, and its catalog write every 2 s.

**Test.** `tests/health/test_delivery_outages.py::test_latency_ends_at_the_other_site_while_every_ledger_is_down_or_cut_off`.

**Cost.** `report` lists a site's gateway outage until that site's own next contact, which includes its downtime.
