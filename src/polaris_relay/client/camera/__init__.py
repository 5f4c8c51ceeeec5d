"""The parts of the ingest client: its journal, its requests to the summit, and its uploads."""
