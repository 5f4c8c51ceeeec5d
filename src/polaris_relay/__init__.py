"""Polaris Relay: the data path of a sky survey."""

__version__ = "0.7.0"
