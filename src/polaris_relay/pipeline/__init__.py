"""Runs pipelines: FITS input, calibration, cutouts and workers."""
