# The audit checks which alerts stand

## Problem

The audit withdrew and superseded images, but checked only streams and stored batches. K795, K796 and K801 were wrong answers of searches, lookups and histories, which it never compared with anything.

## Choice

A member asks every gateway about the private images in four ways, and records each reply that calls itself complete. The image must be either before its withdrawal or after it, never between, and
at most 6 s stale. The alternative, a model of every alert at each instant, needs each gateway's commit times, which the audit's clock faults make unusable.

A history is compared with a cone search and a listing of the same gateway, if those are equal before and after it.

## Limits

The synthetic sources rarely repeat, so nearly every expected count is 0. A gateway's listing lacks unsealed images, so the check of `history.complete` would not have found K801.
One short run (seed 1, 40 images, 6 faults, one ledger a site, three cores of a busy machine) passed. It was not run against 0.7.0.
