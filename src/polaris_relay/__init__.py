"""Polaris Relay: the data path of a sky survey."""

__version__ = "0.6.0"
