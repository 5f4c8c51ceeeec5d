"""Difference imaging: plug-in interface, FITS input, subtraction, cutouts and workers."""
