# K651: `polaris verify` abandoned a ledger that was busy verifying

Found on separate machines ([the run](../../decisions/whole-target.md)), where it reported a working archive as unreachable.

**Cause.** One health check that exceeded `link_timeout_s` (2 s) cancelled the request, and the command started again at the next ledger. The first ledger did not notice the
disconnection and continued, so each attempt added load to the same relays. A busy sibling's check of its own batches was dropped in the same way, without a message.

**Fix.** A ledger that has replied within `watchdog_timeout_s` (30 s) gets that timeout for the health checks of a verification. It is the time after which a stalled node exits.
A ledger without such a reply must first pass an ordinary check, so a dead host still costs 2 s. The route checks its connection twice a second, and starts no further object once it is closed.

**Rejected.** aiohttp's `handler_cancellation` applies to the whole server, whose other handlers were not written to be cancelled. Hedging at a second ledger doubles the relays' reads.

**Tests.** `tests/client/test_site_verification.py` and `tests/node/test_verification_api.py`. The run on separate machines was not repeated.

**Cost.** A ledger that is paused or loses power during a verification is left after 30 s instead of 3 s. A client whose host loses power closes no connection, so TCP keepalive ends its verification after a minute.
The listings that precede the verification keep the short timeout.
