"""Mutually authenticated TLS streams, link monitoring, routing and priority scheduling."""
