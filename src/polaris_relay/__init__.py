"""Polaris Relay: the data path of a sky survey."""
