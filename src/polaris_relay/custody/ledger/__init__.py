"""A ledger's state machines: receipts, reconciliation, repair, rebalancing and eviction."""
