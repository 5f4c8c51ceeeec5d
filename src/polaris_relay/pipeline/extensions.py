"""Selects the HDUs of a file that show the sky, names them, and pairs them with those of a reference."""

from __future__ import annotations

import math
import re
from collections import Counter
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.planes import find_plane_evidence

if TYPE_CHECKING:
    from polaris_relay.pipeline.fits.reader import FitsFile, Hdu

_AUXILIARY_NAME = re.compile(
    r"(.*[_. -])?(ERR|ERRS|ERROR|SIGMA|RMS|NOISE|UNCERT|UNCERTAINTY|STAT|VAR|VARIANCE|IVAR|INVVAR|WHT"
    r"|WGT|WEIGHT|DQ|QUAL|QUALITY|DQMASK|MASK|MSK|BPM|FLAGS?|THUMB|THUMBNAIL|PREVIEW"
    r"|FOOTPRINT|D2IMARR|WCSDVARR)([_. \d-].*)?"
)
_UNNUMBERED_NAME = re.compile(
    r"(.*[_. -])?(ERR|ERROR|SIGMA|RMS|UNCERT|VAR|VARIANCE|IVAR|INVVAR|WHT|WGT|WEIGHT|DQ|MASK|MSK|BPM|FLAGS?)"
    r"([_. \d-].*)?"
)
"""Part of the batch format; see `list_numbered_hdus`."""
_ROLE_KEYWORDS = ("EXTNAME", "EXTTYPE", "HDUCLAS2")
_DETECTOR_KEYWORDS = ("CCDNAME", "CCDNUM", "CCDID", "CHIPID", "DETECTOR", "AMPNAME", "AMPID", "DETSEC")
_POINTING_KEYWORDS = ("CRVAL1", "CRVAL2", "CRPIX1", "CRPIX2")
_MAX_PREVIEW_SHARE = 0.25
"""Of the pixels of the file's largest image."""
_MATRIX_KEYWORDS = ("CD1_1", "CD1_2", "PC1_1", "PC1_2", "CDELT1", "CDELT2", "CROTA2")
_MAX_COMPARED_IMAGES = 64


def list_image_hdus(hdus: list[Hdu]) -> list[Hdu]:
    return [hdu for hdu in hdus if len(hdu.axes) >= 2 and math.prod(hdu.axes) > 0]


def list_numbered_hdus(hdus: list[Hdu]) -> list[Hdu]:
    """Return the images in the order in which a batch's `extension_counts` and cutout requests count them.

    Stored batches depend on this order, so it must never change, whichever of the images are searched.
    """
    images = list_image_hdus(hdus)
    frames = [hdu for hdu in images if math.prod(hdu.axes) == math.prod(hdu.axes[:2])]
    first = (
        [hdu for hdu in frames if hdu.name[0] == "SCI"]
        or [hdu for hdu in frames if not _UNNUMBERED_NAME.fullmatch(hdu.name[0])]
        or frames
    )
    first_indexes = {hdu.index for hdu in first}
    return first + [hdu for hdu in images if hdu.index not in first_indexes]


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


def _compare_pixels(file: FitsFile, hdu: Hdu, image: Hdu) -> str | None:
    """Return why `hdu` shows no other sky than `image`, or None."""
    if hdu.axes[:2] != image.axes[:2]:
        return None
    try:
        return find_plane_evidence(file.summarize_image(hdu), file.summarize_image(image))
    except InvalidInputError:
        return None  # The extension is selected, and then fails with this error.


def _describe_plane(file: FitsFile, hdu: Hdu, images: list[Hdu]) -> str | None:
    """Return why `hdu` is taken for a plane of one of `images`, or None."""
    for image in reversed(images[-_MAX_COMPARED_IMAGES:]):
        if _get_pointing(hdu) not in (None, _get_pointing(image)):
            continue
        if not _is_labelled_as_another_detector(hdu, image) and (
            evidence := _compare_pixels(file, hdu, image)
        ):
            return f"is taken for a plane of HDU {image.index}, because it {evidence}"
    return None


def find_copied_wcs(file: FitsFile) -> dict[int, int]:
    """Map the index of each searched HDU to that of another which has the same WCS and shows other sky."""
    copies: dict[int, int] = {}
    by_wcs: dict[Hashable, Hdu] = {}
    for hdu in file.science_hdus:
        wcs = tuple(map(file.get_header(hdu).get_number, _POINTING_KEYWORDS + _MATRIX_KEYWORDS))
        first = by_wcs.setdefault(wcs, hdu)
        if any(wcs[:2]) and first is not hdu and _compare_pixels(file, hdu, first) is None:
            copies[hdu.index] = first.index
            copies.setdefault(first.index, hdu.index)
    return copies


def _is_preview_of(hdu: Hdu, image: Hdu) -> bool:
    is_small = math.prod(hdu.axes[:2]) <= _MAX_PREVIEW_SHARE * math.prod(image.axes[:2])
    return is_small and not _is_labelled_as_another_detector(hdu, image)


def select_science_hdus(file: FitsFile) -> tuple[list[Hdu], dict[int, str]]:
    """Return one HDU for each detector, and by index the reason for each HDU that is skipped on a guess."""
    images = list_image_hdus(file.hdus)
    if not images:
        axes = [hdu.axes[:4] for hdu in file.hdus[:4]]
        raise InvalidInputError(f"no two-dimensional image, or a truncated FITS file: HDU axes={axes}")
    if len(images) == 1:
        return images, {}
    if declared := [hdu for hdu in images if hdu.name[0] == "SCI"]:
        return declared, {}
    candidates = [
        hdu
        for hdu in images
        if not any(
            _AUXILIARY_NAME.fullmatch((hdu.header.get_text(key) or "").upper()) for key in _ROLE_KEYWORDS
        )
    ] or images
    largest = max(candidates, key=lambda hdu: math.prod(hdu.axes[:2]))
    selected: list[Hdu] = []
    skip_reasons: dict[int, str] = {}
    for hdu in candidates:
        if _is_preview_of(hdu, largest):
            skip_reasons[hdu.index] = f"is taken for a preview of the larger HDU {largest.index}"
        elif reason := _describe_plane(file, hdu, selected):
            skip_reasons[hdu.index] = reason
        else:
            selected.append(hdu)
    return selected, skip_reasons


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
