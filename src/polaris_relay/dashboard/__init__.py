"""The operator web page."""
