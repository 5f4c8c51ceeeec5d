"""A ledger's side of its site's object store: what the bucket holds, and what goes there next."""
