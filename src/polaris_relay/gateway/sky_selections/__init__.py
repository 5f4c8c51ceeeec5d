"""Stores the watch lists and sky regions that subscribers upload, and matches alerts against them."""
