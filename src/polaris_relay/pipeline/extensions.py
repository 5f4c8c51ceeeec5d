"""Selects the HDUs of a file that show the sky, names them, and pairs them with those of a reference."""

from __future__ import annotations

import math
import re
from collections import Counter
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.plugin import Pixels

if TYPE_CHECKING:
    from polaris_relay.pipeline.fits.reader import FitsFile, Hdu

_AUXILIARY_NAME = re.compile(
    r"(.*[_. -])?(ERR|ERRS|ERROR|SIGMA|RMS|NOISE|UNCERT|UNCERTAINTY|STAT|VAR|VARIANCE|IVAR|INVVAR|WHT"
    r"|WGT|WEIGHT|DQ|QUAL|QUALITY|DQMASK|MASK|MSK|BPM|FLAGS?|THUMB|THUMBNAIL|PREVIEW)([_. \d-].*)?"
)
_ROLE_KEYWORDS = ("EXTNAME", "EXTTYPE", "HDUCLAS2")
_DETECTOR_KEYWORDS = ("CCDNAME", "CCDNUM", "CCDID", "CHIPID", "DETECTOR", "AMPNAME", "AMPID", "DETSEC")
_POINTING_KEYWORDS = ("CRVAL1", "CRVAL2", "CRPIX1", "CRPIX2")
_MAX_PREVIEW_SHARE = 0.25
"""Of the pixels of the file's largest image."""
_SAMPLE_ROW_COUNT = 64
_MIN_NOISY_SHARE = 0.25
"""A sky image differs from the next pixel at least this often. A mask or a constant map does not."""
_MIN_DERIVED_CORRELATION = 0.5


def list_image_hdus(hdus: list[Hdu]) -> list[Hdu]:
    return [hdu for hdu in hdus if len(hdu.axes) >= 2 and math.prod(hdu.axes) > 0]


def _get_pointing(hdu: Hdu) -> tuple[float | None, ...] | None:
    """Return the reference point of the HDU's own WCS, or None if it has none."""
    pointing = tuple(map(hdu.header.get_number, _POINTING_KEYWORDS))
    return pointing if any(pointing) else None


def _is_labelled_as_another_detector(hdu: Hdu, other: Hdu) -> bool:
    (name, version), (other_name, other_version) = hdu.name, other.name
    if name != other_name and any(map(str.isdigit, name)):
        return True
    if name and name == other_name and version != other_version:
        return True
    labels = [
        (hdu.header.get_text(keyword), other.header.get_text(keyword)) for keyword in _DETECTOR_KEYWORDS
    ]
    return any(first and second and first != second for first, second in labels)


def _sample_noise_signs(pixels: Pixels) -> NDArray[np.float32]:
    """Return the sign of the step to the next pixel in some rows. A monotonic function keeps or flips it."""
    return np.asarray(np.nan_to_num(np.sign(np.diff(pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)]))))


def _has_no_noise_of_its_own(file: FitsFile, hdu: Hdu, image: Hdu) -> bool:
    """Test whether `hdu` lacks the noise of `image`, like a mask, or repeats it, like a variance map."""
    try:
        signs, image_signs = (_sample_noise_signs(file.read_image(item).pixels) for item in (hdu, image))
    except InvalidInputError:
        return False  # The extension is selected, and then fails with this error.
    noisy_count = int(np.count_nonzero(signs))
    if np.count_nonzero(image_signs) <= _MIN_NOISY_SHARE * signs.size:
        return False
    correlation = abs(float((signs * image_signs).sum())) / max(noisy_count, 1)
    return bool(noisy_count < _MIN_NOISY_SHARE * signs.size or correlation > _MIN_DERIVED_CORRELATION)


def _is_plane_of(file: FitsFile, hdu: Hdu, image: Hdu) -> bool:
    """Test whether `hdu` describes the pixels of `image`, and so shows no other part of the sky."""
    if hdu.axes[:2] != image.axes[:2] or _is_labelled_as_another_detector(hdu, image):
        return False
    if pointing := _get_pointing(hdu):
        return pointing == _get_pointing(image)
    return _get_pointing(image) is not None or _has_no_noise_of_its_own(file, hdu, image)


def _is_preview_of(hdu: Hdu, image: Hdu) -> bool:
    is_small = math.prod(hdu.axes[:2]) <= _MAX_PREVIEW_SHARE * math.prod(image.axes[:2])
    return is_small and not _is_labelled_as_another_detector(hdu, image)


def select_science_hdus(file: FitsFile) -> list[Hdu]:
    """Return one HDU for each detector of `file`, without the planes and previews that accompany it."""
    images = list_image_hdus(file.hdus)
    if not images:
        axes = [hdu.axes[:4] for hdu in file.hdus[:4]]
        raise InvalidInputError(f"no two-dimensional image, or a truncated FITS file: HDU axes={axes}")
    if len(images) == 1:
        return images
    if declared := [hdu for hdu in images if hdu.name[0] == "SCI"]:
        return declared
    candidates = [
        hdu
        for hdu in images
        if not any(
            _AUXILIARY_NAME.fullmatch((hdu.header.get_text(key) or "").upper()) for key in _ROLE_KEYWORDS
        )
    ] or images
    largest = max(candidates, key=lambda hdu: math.prod(hdu.axes[:2]))
    selected: list[Hdu] = []
    by_pointing: dict[Hashable, Hdu] = {}
    for hdu in candidates:
        # A plane has the WCS of its image, or follows it.
        image = by_pointing.get(_get_pointing(hdu), selected[-1] if selected else None)
        if not (_is_preview_of(hdu, largest) or (image and _is_plane_of(file, hdu, image))):
            selected.append(hdu)
            by_pointing[_get_pointing(hdu)] = hdu
    return selected


def list_extension_names(hdus: list[Hdu]) -> list[str]:
    """Return EXTNAME; "EXTNAME,EXTVER" if that is not unique; and else the index of the HDU."""
    name_counts, full_name_counts = Counter(hdu.name[0] for hdu in hdus), Counter(hdu.name for hdu in hdus)

    def format_name(hdu: Hdu) -> str:
        name = hdu.header.get_text("EXTNAME")
        if not name or full_name_counts[hdu.name] > 1:
            return str(hdu.index)
        return name if name_counts[hdu.name[0]] == 1 else f"{name},{hdu.name[1]}"

    return list(map(format_name, hdus))


def _pair_by_key(
    hdus: list[Hdu], candidates: list[Hdu], get_key: Callable[[Hdu], Hashable]
) -> list[Hdu | None] | None:
    """Return None unless the keys are unique in both lists and the lists share one."""
    keys, by_key = list(map(get_key, hdus)), {get_key(hdu): hdu for hdu in candidates}
    is_unique = len(set(keys)) == len(keys) and len(by_key) == len(candidates)
    return [by_key.get(key) for key in keys] if is_unique and by_key.keys() & keys else None


def pair_by_label(science: FitsFile, reference: FitsFile) -> list[Hdu | None] | None:
    """Return the reference's HDU with the detector cards or name of each science HDU, if any match."""
    hdus, candidates = science.science_hdus, reference.science_hdus
    keywords = [
        key for key in _DETECTOR_KEYWORDS if all(hdu.header.get_text(key) for hdu in hdus + candidates)
    ]
    if pairs := _pair_by_key(hdus, candidates, lambda hdu: tuple(map(hdu.header.get_text, keywords))):
        return pairs
    named = [hdu for hdu in list_image_hdus(reference.hdus) if hdu.name[0]]
    return _pair_by_key(hdus, named, lambda hdu: hdu.name)
