# K316: A subscriber stayed at a cut-off gateway while `base` published

**Found by.** An independent tester. It is a regression of the fixes of K250 and K296, and was in no release.

**Symptom.** The summit's ledger restarted in an ocean outage, without its batch record or with an undecided value of `main`. A subscriber at the gateway
of `main` got no alerts until the links healed.

**Cause.** `is_current` meant both that a gateway receives new batches and that it knows all earlier ones. The gateway of `base` now lacked only the second,
and a client moves only to a gateway with `is_current`.

**Fix.** An advertisement that only possible losses keep from being evidence is *partial evidence*, which ledgers pass to the gateways. With it, streams,
announcements and `/v1/status` have `is_current`, and one more in `pending_count`. Subscribers of any release follow such a gateway, `--no-follow` does
not end there, and searches keep their warning.

**Rejected.** Moving to a standby that announces a batch. With several gateways a site, the standby can be a sibling that is cut off too.

**Tests.** `tests/publication/test_evidence_after_loss.py::test_only_the_gateway_that_gets_new_batches_has_partial_evidence` and
`tests/gateway/test_priorities.py::test_stream_with_partial_evidence_can_be_followed_and_never_ends`. Before the fix, both failed only for the lack of the
new field. The tester's script failed before it and passes after it, with both triggers.

**Cost.** A stream that starts at `latest` at such a gateway can later get a batch from before its start.
