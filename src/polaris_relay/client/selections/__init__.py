"""Reads a subscriber's watch lists and sky regions from files and tables."""
