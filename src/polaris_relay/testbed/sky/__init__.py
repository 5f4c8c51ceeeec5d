"""Synthetic exposures with known changes, and the scoring of detections against them."""

from polaris_relay.testbed.sky.generator import PROFILES, SyntheticExposure, SyntheticSky, get_field_name

__all__ = ["PROFILES", "SyntheticExposure", "SyntheticSky", "get_field_name"]
