# K176: a delayed inventory showed a dead site as holding an image

Found by an independent tester, as part of lead L5.

## Symptom

A ledger reported a copy at a site more than 3 s after that site was killed, while the nodes in between had been paused.

## Cause

An inventory counted for 3 s from its arrival, however long it had been on its way.

## Fix

Copy states and `saved` count an inventory for 3 s from the time at which it was sent. Transfers still go by its arrival, so that
a slow link keeps working. An eviction within those 3 s can still go unseen by another site.

## Test

`tests/simulation/test_own_files.py::test_delayed_inventory_does_not_show_a_dead_site_as_holding_an_image`

## Cost

While a site's control messages take over 3 s, its copies are unknown, and do not count toward `saved`.
