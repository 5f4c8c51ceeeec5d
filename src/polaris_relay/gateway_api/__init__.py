"""The routes, bodies and encodings that gateways and their clients share."""
