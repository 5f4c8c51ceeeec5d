"""Builds small FITS files from header cards, some of which astropy would refuse to write."""

import io
from pathlib import Path

import numpy as np
from astropy.io import fits

from polaris_relay.fits.keywords import COMMON_KEYWORDS
from polaris_relay.pipeline.fits.reader import FitsFile


class Verbatim(str):
    """The text of a card after its equals sign."""


def create_header(cards: dict) -> fits.Header:
    """A card whose value is None is left out, and a list gives a repeated card."""
    header = fits.Header()
    for keyword, values in cards.items():
        for value in values if isinstance(values, list) else [values]:
            if isinstance(value, Verbatim):
                header.append(fits.Card.fromstring(f"{keyword:<8}= {value:>20}"))
            elif value is not None:
                header.append((keyword, *value) if isinstance(value, tuple) else (keyword, value))
    return header


def open_hdus(hdus, keywords=COMMON_KEYWORDS) -> FitsFile:
    stream = io.BytesIO()
    fits.HDUList(hdus).writeto(stream, output_verify="ignore")
    return FitsFile(Path(), io.BytesIO(stream.getvalue()), stream.getvalue(), keywords)


def open_image(cards: dict, primary_cards: dict | None = None, keywords=COMMON_KEYWORDS):
    """Return the file and the HDU with `cards`, which is an extension if there are `primary_cards`."""
    pixels = np.zeros((8, 8), "i2")
    if primary_cards is None:
        hdus = [fits.PrimaryHDU(pixels, create_header(cards))]
    else:
        hdus = [
            fits.PrimaryHDU(header=create_header(primary_cards)),
            fits.ImageHDU(pixels, create_header(cards)),
        ]
    file = open_hdus(hdus, keywords)
    return file, file.hdus[-1]


def read_header(cards: dict, primary_cards: dict | None = None):
    file, hdu = open_image(cards, primary_cards)
    return file.get_header(hdu)
