"""What a watched file says about the exposure that it belongs to, whatever its name and compression."""

import os
import re
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.fits.files import FITS_SUFFIX_PATTERN, hash_image_data, read_fits_header
from polaris_relay.fits.keywords import KeywordMap, list_detector_names, list_keywords

_TIME_KEYWORD_PATTERN = re.compile(
    r"(DATE|MJD|JD|TIME|UTC?)[-_]?(OBS|BEG|AVG|MID)|OBS[-_]?(MJD|JD)|MJD|JD|UTC?|EXPSTART"
)


class HeaderIdentity(msgspec.Struct, frozen=True):
    time_cards: str
    """The values of the cards that date the exposure, unparsed. Empty if there are none."""
    detector_names: tuple[str | None, ...]
    """The value of each keyword that can name the detector."""


class PixelIdentity(msgspec.Struct, frozen=True):
    digest: bytes
    """Digest of the image HDUs' data. A header edit or a compression of the whole file keeps it."""
    is_tile_compressed: bool
    content_key: bytes = b""
    """Equal for all copies of one file, under any name. Empty in a record of release 0.4.0."""


def read_header_identity(path: Path, keywords: KeywordMap) -> HeaderIdentity | None:
    """Return None unless `path` is a FITS file with a complete header."""
    header = read_fits_header(path)
    if header is None or not header.cards:
        return None
    present = header.cards.keys() | (header.parent.cards if header.parent else ())
    time_keywords = list_keywords(keywords.time) or sorted(filter(_TIME_KEYWORD_PATTERN.fullmatch, present))
    time_cards = " ".join(filter(None, map(header.get_text, time_keywords)))
    return HeaderIdentity(time_cards, tuple(list_detector_names(header, keywords)))


def read_pixel_identity(path: Path) -> PixelIdentity:
    digest, other_digest, is_tile_compressed = hash_image_data(path)
    content_key = blake3(digest + other_digest + str(path.stat().st_size).encode()).digest(16)
    return PixelIdentity(digest, is_tile_compressed, content_key)


def get_stem_path(path: Path) -> bytes:
    """Return the part of a FITS file's path that a compression program keeps."""
    return os.fsencode(path.parent / FITS_SUFFIX_PATTERN.sub("", path.name))
