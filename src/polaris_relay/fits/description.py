"""Describes the files of one image or reference: the detector and the fingerprint of each."""

import logging
import os
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3

from polaris_relay.fits.files import read_extension_headers
from polaris_relay.fits.header import Header
from polaris_relay.fits.keywords import (
    DETECTOR_KEYWORDS,
    DETECTOR_RANGE_SEPARATOR,
    KeywordMap,
    find_detector_cards,
    get_detector_keyword,
    shorten_label,
)
from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey

logger = logging.getLogger(__name__)

_SAMPLE_BYTES = 8192
_FINGERPRINT_BYTES = 8


def describe_files(
    key: ObjectKey, paths: Sequence[Path], headers: dict[Path, Header], keywords: KeywordMap
) -> tuple[list[DeclaredFile], int]:
    """Return the description of each of `paths`, and their total size. `headers` has the FITS files."""
    cards_by_path = _read_cards(headers, keywords)
    detectors = _find_detectors(cards_by_path, keywords, key)
    files, total_bytes = [], 0
    for path in paths:
        fingerprint, size = _read_fingerprint(path)
        cards = cards_by_path.get(path, {})
        identity = path.name, path in headers, detectors.get(path), tuple(cards.values()), fingerprint
        files.append(DeclaredFile(*identity, header_keywords=tuple(cards)))
        total_bytes += size
    return files, total_bytes


def _read_fingerprint(path: Path) -> tuple[bytes, int]:
    """Return a hash of the size, the start and the middle of `path`, and the size. The middle is noise."""
    try:
        with path.open("rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            samples = [os.pread(file.fileno(), _SAMPLE_BYTES, offset) for offset in (0, size // 2)]
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    return blake3(b"".join([size.to_bytes(8), *samples])).digest(_FINGERPRINT_BYTES), size


def _read_mosaic_cards(path: Path, header: Header, keywords: KeywordMap) -> dict[str, str]:
    """Like `find_detector_cards`, but a value that differs between extensions becomes "FIRST..LAST"."""
    cards = find_detector_cards(header, keywords)
    primary_cards = find_detector_cards(Header(header.cards), keywords)
    if cards == primary_cards:
        return cards
    extension_cards = [find_detector_cards(item, keywords) for item in read_extension_headers(path)]
    for keyword in cards.keys() - primary_cards.keys():
        values = list(dict.fromkeys(item[keyword] for item in extension_cards if keyword in item))
        if len(values) > 1 and (name := shorten_label(values[0] + DETECTOR_RANGE_SEPARATOR + values[-1])):
            cards[keyword] = name
    return cards


def _read_cards(headers: dict[Path, Header], keywords: KeywordMap) -> dict[Path, dict[str, str]]:
    cards = {path: find_detector_cards(header, keywords) for path, header in headers.items()}
    # Reading every extension of every file would delay the upload, so only the largest file is checked.
    largest = max(headers, key=lambda path: path.stat().st_size, default=None)
    if largest and _read_mosaic_cards(largest, headers[largest], keywords) != cards[largest]:
        return {path: _read_mosaic_cards(path, header, keywords) for path, header in headers.items()}
    return cards


def _find_detectors(
    cards: dict[Path, dict[str, str]], keywords: KeywordMap, key: ObjectKey
) -> dict[Path, str]:
    """Name each file's detector by the first card that distinguishes it from the other files.

    A lone mosaic needs no range of CCDs to pair with its reference, so that card is skipped.
    """
    detectors: dict[Path, str] = {}
    configured = get_detector_keyword(keywords)
    for keyword in [configured] if configured else DETECTOR_KEYWORDS:
        values = {path: item[keyword] for path, item in cards.items() if keyword in item}
        if len(cards) == 1 and any(DETECTOR_RANGE_SEPARATOR in value for value in values.values()):
            continue
        counts = Counter([*values.values(), *detectors.values()])
        detectors = {path: value for path, value in values.items() if counts[value] == 1} | detectors
    if configured and (unnamed := [path.name for path in cards if path not in detectors]):
        logger.warning(
            "detector of %s: keywords.detector=%r is absent or not unique in %d files, such as %s; "
            "using their common detector cards or file names",
            *(key, keywords.detector, len(unnamed), unnamed[0]),
        )
    return detectors
