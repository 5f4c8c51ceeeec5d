"""The state machine of a ledger: ingest, receipts, reconciliation, eviction and verification."""
