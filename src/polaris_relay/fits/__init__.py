"""FITS headers, keywords and whole-file compression, without numpy or astropy."""
