"""Durable state: image files, catalogs, batches and commit registers."""
