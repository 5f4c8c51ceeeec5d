"""Who a peer is: certificates, node generations and subscriber tokens."""
