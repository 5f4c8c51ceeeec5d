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
    DETECTOR_RANGE_SEPARATOR,
    KeywordMap,
    list_detector_names,
    shorten_label,
)
from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import HeaderNames

logger = logging.getLogger(__name__)

_SAMPLE_BYTES = 8192
_FINGERPRINT_BYTES = 8


def describe_files(
    key: ObjectKey, paths: Sequence[Path], headers: dict[Path, Header], keywords: KeywordMap
) -> tuple[list[DeclaredFile], int]:
    """Return the description of each of `paths`, and their total size. `headers` has the FITS files."""
    header_names = _list_header_names(headers, keywords)
    detectors = _find_detectors(header_names, keywords, key)
    files, total_bytes = [], 0
    for path in paths:
        fingerprint, size = _read_fingerprint(path)
        names = _trim_names(header_names.get(path, []))
        files.append(DeclaredFile(path.name, path in headers, detectors.get(path), names, fingerprint))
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


def _trim_names(names: list[str | None]) -> HeaderNames:
    return tuple(names[: max((index + 1 for index, name in enumerate(names) if name), default=0)])


def _list_mosaic_names(path: Path, header: Header, keywords: KeywordMap) -> list[str | None]:
    """Like `list_detector_names`, but a name that differs between extensions becomes "FIRST..LAST"."""
    names = list_detector_names(header, keywords)
    primary_names = list_detector_names(Header(header.cards), keywords)
    if names == primary_names:
        return names
    columns = zip(
        *(list_detector_names(item, keywords) for item in read_extension_headers(path)), strict=True
    )
    for index, column in enumerate(columns):
        values = list(dict.fromkeys(filter(None, column)))
        if primary_names[index] is None and len(values) > 1:
            names[index] = shorten_label(values[0] + DETECTOR_RANGE_SEPARATOR + values[-1])
    return names


def _list_header_names(headers: dict[Path, Header], keywords: KeywordMap) -> dict[Path, list[str | None]]:
    candidates = {path: list_detector_names(header, keywords) for path, header in headers.items()}
    # Reading every extension of every file would delay the upload, so only the largest file is checked.
    largest = max(headers, key=lambda path: path.stat().st_size, default=None)
    if largest and _list_mosaic_names(largest, headers[largest], keywords) != candidates[largest]:
        return {path: _list_mosaic_names(path, header, keywords) for path, header in headers.items()}
    return candidates


def _find_detectors(
    candidates: dict[Path, list[str | None]], keywords: KeywordMap, key: ObjectKey
) -> dict[Path, str]:
    """Name each file's detector by the first candidate that distinguishes it from the other files.

    A lone mosaic needs no range of CCDs to pair with its reference, so that candidate is skipped.
    """
    detectors: dict[Path, str] = {}
    for names in zip(*candidates.values(), strict=True):
        if len(names) == 1 and DETECTOR_RANGE_SEPARATOR in (names[0] or ""):
            continue
        values = {path: name for path, name in zip(candidates, names, strict=True) if name}
        counts = Counter([*values.values(), *detectors.values()])
        detectors = {path: value for path, value in values.items() if counts[value] == 1} | detectors
    if keywords.detector and (unnamed := [path.name for path in candidates if path not in detectors]):
        logger.warning(
            "detector of %s: keywords.detector=%r is absent or not unique in %d files, such as %s; "
            "using their file names",
            *(key, keywords.detector, len(unnamed), unnamed[0]),
        )
    return detectors
