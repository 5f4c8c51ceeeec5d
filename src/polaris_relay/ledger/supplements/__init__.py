"""Supplementary images, which publish the alerts that an image's batch lacks."""
