"""Ingest, subscriber and operator client libraries."""
