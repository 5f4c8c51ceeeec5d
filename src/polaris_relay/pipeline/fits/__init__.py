"""FITS input: pixels, sky positions and exposure times."""
