"""Divides the files of one source into exposures, and names them.

A source is a top-level directory of the watched directory, or the top-level files with one stem. It usually
is one exposure, but it can be a whole night. An exposure has each detector once, and its files have nearly
the same time.
"""

import itertools
import math
import os
import re
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec

from polaris_relay.client.watch.identity import HeaderIdentity
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN

_MAX_CLOCK_SKEW_S = 5.0
"""Between the detectors of one exposure, if their file names do not suggest two exposures."""
_TIME_RESOLUTION_S = 1.0
"""Many cameras write whole seconds."""
_MAX_ARRIVAL_GAP_S = 10.0
"""Between the undated files of one exposure, if their paths may also be those of two exposures."""
_TIMESTAMP_PATTERN = re.compile(r"\dT\d\d\D?\d\d\D?\d\d\D*$")
"""Ends a name whose last number is a time of day, and so may differ between the files of one exposure."""
_DATE_TIME_PATTERN = re.compile(
    r"(?:20\d\d(\D?)\d\d\1\d\d\D?\d\d(\D?)\d\d\2\d\d|[\d-]*\dT\d\d\D?\d\d\D?\d\d|\d{10})\d*(?:\.\d+)?"
)
"""A date with a time of day, or a Unix time. A date with a six-digit sequence number matches too."""

ListReferenceFiles = Callable[[WatchedFile], Collection[str]]
"""Returns the names of the image files in the reference of a science file. Empty if it has none."""


class ExposureFiles(msgspec.Struct):
    images: dict[WatchedFile, HeaderIdentity]
    sidecars: list[WatchedFile] = []
    surplus_sidecars: list[WatchedFile] = []
    """Those that differ from one of `sidecars` only in their timestamps."""

    @property
    def files(self) -> list[WatchedFile]:
        return [*self.images, *self.sidecars]

    @property
    def fits_names(self) -> list[str]:
        return [file.path.name for file in self.images]

    @property
    def readout_time(self) -> float:
        """That of the first FITS file, if there is one. A sidecar may appear when the shutter opens."""
        return min(file.readout_time for file in self.images or self.sidecars)

    @property
    def deadline_start_time(self) -> float:
        """When the camera began to write the first of the complete FITS files, or else of the sidecars."""
        files = [file for file in self.images if file.is_final] or [
            file for file in self.files if file.is_final
        ]
        return min(file.write_start_time or file.readout_time for file in files)

    @property
    def first_header(self) -> HeaderIdentity:
        return min(self.images.values(), key=_get_time_key, default=HeaderIdentity("", ()))

    def count_doubtful_sidecars(self) -> int:
        """Count the complete sidecars that differ from another only in numbers that no FITS file has."""
        fits_numbers = set(map(_list_numbers, self.fits_names))
        series = [
            (file.path.parent, get_name_format(file.path.name))
            for file in self.sidecars
            if file.is_final and _list_numbers(file.path.name) not in fits_numbers
        ]
        return len(series) - len(set(series))


def _get_time_key(identity: HeaderIdentity) -> tuple[float, str]:
    return (-math.inf, identity.time_cards) if identity.time_s is None else (identity.time_s, "")


def _split_words(path: Path) -> list[str]:
    """Return the words of `path` without its suffix, each with the separators before it."""
    return re.findall(r"[/_.-]*[^/_.-]+", str(path.parent / get_stem(path.name)))


def get_stem(name: str) -> str:
    """Return `name` without its suffix. The sidecar NAME.fits.json has the stem of NAME.fits."""
    return FITS_SUFFIX_PATTERN.sub("", os.path.splitext(FITS_SUFFIX_PATTERN.sub(".fits", name))[0])


def get_name_format(name: str) -> str:
    """Return `name` with a placeholder for each number."""
    return re.sub(r"[0-9]+", "0", name)


def _list_numbers(name: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall("[0-9]+", get_stem(name))))


def _list_exposure_numbers(sidecar_name: str, fits_names: Iterable[str]) -> set[tuple[int, ...]]:
    """Return the corresponding numbers of each of `fits_names` that starts like `sidecar_name`."""
    prefix, count = get_name_format(get_stem(sidecar_name)), len(_list_numbers(sidecar_name))
    return {_list_numbers(name)[:count] for name in fits_names if get_name_format(name).startswith(prefix)}


def has_later_number(sidecar_name: str, fits_names: Iterable[str]) -> bool:
    """Whether `sidecar_name` is numbered like `fits_names`, and higher than all of them."""
    numbers = _list_exposure_numbers(sidecar_name, fits_names)
    return bool(numbers) and _list_numbers(sidecar_name) > max(numbers)


def names_next_exposure(sidecar_name: str, fits_names: Iterable[str]) -> bool:
    """Whether `fits_names` share a sequence number, and `sidecar_name` has the next one."""
    numbers = _list_numbers(sidecar_name)
    if not numbers or _TIMESTAMP_PATTERN.search(get_stem(sidecar_name)):
        return False
    return _list_exposure_numbers(sidecar_name, fits_names) == {(*numbers[:-1], numbers[-1] - 1)}


def has_other_timestamp(sidecar_name: str, fits_names: Iterable[str]) -> bool:
    """Whether `sidecar_name` is timestamped like `fits_names`, and differs from all of them."""
    numbers = _list_exposure_numbers(sidecar_name, fits_names)
    is_other = bool(numbers) and _list_numbers(sidecar_name) not in numbers
    return is_other and _DATE_TIME_PATTERN.search(sidecar_name) is not None


def _list_shared_numbers(sidecar_name: str, fits_names: Iterable[str]) -> set[tuple[int, ...]]:
    """Where a further number names the detector, those of the sidecar name an exposure."""
    count = len(_list_numbers(sidecar_name))
    return _list_exposure_numbers(
        sidecar_name, (name for name in fits_names if len(_list_numbers(name)) > count)
    )


def belongs_to_other_exposure(sidecar: Path, fits_paths: Collection[Path]) -> bool:
    """Whether a number that `fits_paths` share, in a directory or in their names, differs in `sidecar`."""
    shared_parts = Path(os.path.commonpath([path.parent for path in fits_paths])).parts if fits_paths else ()
    for own, other in zip(sidecar.parent.parts, shared_parts, strict=False):
        if own != other:
            return get_name_format(own) == get_name_format(other)
    names, numbers = [path.name for path in fits_paths], _list_numbers(sidecar.name)
    shared = _list_shared_numbers(sidecar.name, names)
    is_other = len(shared) == 1 and numbers not in shared and not _DATE_TIME_PATTERN.search(sidecar.name)
    return is_other or names_next_exposure(sidecar.name, names)


def _list_labels(identity: HeaderIdentity) -> list[str]:
    return [name for name in identity.detector_names if name and not name.isdigit()]


def _has_labeled_names(images: dict[WatchedFile, HeaderIdentity], reference_names: Collection[str]) -> bool:
    return all(
        file.path.name not in reference_names
        and any(label in file.path.name for label in _list_labels(identity))
        for file, identity in images.items()
    )


def group_undated_paths(
    images: dict[WatchedFile, HeaderIdentity], reference_names: Collection[str]
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Group files without a time of day by the part of their paths that is not known to name a detector."""
    if any(identity.has_time_of_day for identity in images.values()):
        return [images]
    labels = {file: _list_labels(identity) for file, identity in images.items()}
    has_labeled_names = _has_labeled_names(images, reference_names)
    has_equal_names = len({file.path.name for file in images}) < len(images)
    groups: dict[tuple[Path, str], dict[WatchedFile, HeaderIdentity]] = {}
    for file, identity in images.items():
        directory, stem = file.path.parent, get_stem(file.path.name) if has_labeled_names else ""
        detector_texts = [*labels[file], file.path.name if file.path.name in reference_names else ""]
        if has_equal_names:
            directory = directory.parent
        while directory.name.strip("0123456789") and any(directory.name in text for text in detector_texts):
            directory = directory.parent
        for label in sorted(labels[file], key=len, reverse=True):
            stem = stem.replace(label, "")
        groups.setdefault((directory, stem), {})[file] = identity
    is_one_directory = (
        len({(file.path.parent, key[1]) for key, group in groups.items() for file in group}) == 1
    )
    return [images] if is_one_directory else list(groups.values())


def _split_by_arrival(
    groups: list[dict[WatchedFile, HeaderIdentity]],
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Join those of `groups` whose first files appeared at nearly the same time."""
    parts: list[dict[WatchedFile, HeaderIdentity]] = []
    previous_time = -math.inf
    first_times = [min(file.readout_time for file in group) for group in groups]
    for first_time, group in sorted(zip(first_times, groups, strict=True), key=lambda item: item[0]):
        if first_time - previous_time > _MAX_ARRIVAL_GAP_S:
            parts.append({})
        parts[-1] |= group
        previous_time = first_time
    return parts


def find_source(relative_parts: tuple[str, ...], id_pattern: re.Pattern[str]) -> str:
    """Return the match of `id_pattern` in the first path component that has one, else the first component."""
    names = [*relative_parts[:-1], get_stem(relative_parts[-1])]
    return next((match[0] for name in names if (match := id_pattern.search(name)) and match[0]), names[0])


def name_exposure(exposure: ExposureFiles, directory: Path) -> str:
    """Return the part of the path, below `directory`, that the files of `exposure` share."""
    paths = [file.path.relative_to(directory) for file in exposure.images or exposure.sidecars]
    columns = zip(*map(_split_words, paths), strict=False)
    return "".join(words[0] for words in itertools.takewhile(lambda words: len(set(words)) == 1, columns))


def split_exposures(
    identities: dict[WatchedFile, HeaderIdentity | None], list_reference_files: ListReferenceFiles
) -> list[ExposureFiles]:
    """Return the exposures of one source's files, oldest first. A file with no identity is a sidecar."""
    images = {file: identity for file, identity in identities.items() if identity is not None}
    exposures: list[ExposureFiles] = []
    groups: list[tuple[dict[WatchedFile, HeaderIdentity], Collection[str]]] = []
    for group in _group_simultaneous_files(images):
        reference_names = list_reference_files(next(iter(group)))
        is_unpaired = not any(file.path.name in reference_names for file in group)
        if len(reference_names) == 1 and is_unpaired and not has_distinct_detectors(group, ()):
            # The reference shows that the camera has one detector.
            exposures += [ExposureFiles({file: identity}) for file, identity in group.items()]
        elif is_unpaired and len(parts := _split_undated_group(group, len(reference_names))) > 1:
            exposures += map(ExposureFiles, parts)
        elif len(arrivals := _split_by_arrival(group_undated_paths(group, reference_names))) > 1:
            exposures += map(ExposureFiles, arrivals)
        else:
            groups.append((group, reference_names))
    exposures += map(ExposureFiles, _merge_groups(groups))
    exposures.sort(key=lambda exposure: _get_time_key(exposure.first_header))
    unassigned = ExposureFiles({})
    for file in sorted(identities.keys() - images.keys(), key=lambda file: file.path):
        (_find_owner(file.path, exposures) or unassigned).sidecars.append(file)
    for exposure in exposures:
        exposure.surplus_sidecars = _remove_surplus_sidecars(exposure)
        unassigned.sidecars += exposure.surplus_sidecars
    return [*exposures, unassigned] if unassigned.sidecars else exposures


def _remove_surplus_sidecars(exposure: ExposureFiles) -> list[WatchedFile]:
    """Keep one sidecar of each timestamped series, and return the others.

    That is the last one that is not later than the FITS files, or else the first.
    """
    fits_names, series = exposure.fits_names, dict[tuple[Path, str], list[WatchedFile]]()
    for file in sorted(exposure.sidecars, key=lambda file: _list_numbers(file.path.name)):
        if _DATE_TIME_PATTERN.search(name := file.path.name) and _list_exposure_numbers(name, fits_names):
            # Otherwise the other numbers may name a detector, which has a series of its own.
            names_exposure = len(_list_shared_numbers(name, fits_names)) == 1
            key = get_name_format(name) if names_exposure else _DATE_TIME_PATTERN.sub("", name)
            series.setdefault((file.path.parent, key), []).append(file)
    surplus = []
    for files in (files for files in series.values() if len(files) > 1):
        earlier = [file for file in files if not has_later_number(file.path.name, fits_names)]
        own = earlier[-1] if earlier else files[0]
        surplus += [
            file for file in files if file is not own and has_other_timestamp(file.path.name, fits_names)
        ]
    exposure.sidecars = [file for file in exposure.sidecars if file not in surplus]
    return surplus


def _group_simultaneous_files(
    images: dict[WatchedFile, HeaderIdentity],
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Group by time. Where directories repeat a detector, each is an exposure of its own."""
    by_time: dict[tuple[float, str], dict[WatchedFile, HeaderIdentity]] = {}
    for file, identity in sorted(images.items(), key=lambda item: (_get_time_key(item[1]), item[0].path)):
        by_time.setdefault(_get_time_key(identity), {})[file] = identity
    groups: dict[tuple[int, Path | None], dict[WatchedFile, HeaderIdentity]] = {}
    for index, group in enumerate(by_time.values()):
        is_repeated = len({file.path.name for file in group}) < len(group)
        is_divided = is_repeated and not has_distinct_detectors(group, ())
        for file, identity in group.items():
            groups.setdefault((index, file.path.parent if is_divided else None), {})[file] = identity
    return list(groups.values())


def _split_undated_group(
    group: dict[WatchedFile, HeaderIdentity], reference_count: int
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Divide files without a time of day by the words in which the paths of one detector differ."""
    if any(identity.time_s is not None for identity in group.values()):
        return [group]
    words = {file: dict(enumerate(_split_words(file.path))) for file in group}
    last_words = {identity.detector_names: words[file] for file, identity in group.items()}
    if len(last_words) < max(2, reference_count):
        return [group]  # The headers may not distinguish the files of one exposure.
    indexes = {
        index
        for file, identity in group.items()
        for index, _ in words[file].items() ^ last_words[identity.detector_names].items()
    }
    parts: dict[tuple[str | None, ...], dict[WatchedFile, HeaderIdentity]] = {}
    for file, identity in group.items():
        parts.setdefault(tuple(map(words[file].get, indexes)), {})[file] = identity
    return list(parts.values())


def _merge_groups(
    groups: list[tuple[dict[WatchedFile, HeaderIdentity], Collection[str]]],
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Join the detectors of one exposure that have slightly different times, the nearest in time first.

    `groups` has simultaneous files, with the names in their reference, in the order of time.
    """
    times_s = [next(iter(group.values())).time_s or 0.0 for group, _ in groups]
    merged = {index: group for index, (group, _) in enumerate(groups)}
    for index in sorted(range(1, len(groups)), key=lambda index: times_s[index] - times_s[index - 1]):
        earlier_index = next(other for other in reversed(range(index)) if other in merged)
        if _is_one_exposure(union := merged[earlier_index] | merged[index], groups[index][1]):
            merged[earlier_index] = union
            del merged[index]
    return list(merged.values())


def _is_one_exposure(images: dict[WatchedFile, HeaderIdentity], reference_names: Collection[str]) -> bool:
    """Exposures cannot overlap, so times within half of the duration are those of one exposure."""
    times_s = [identity.time_s for identity in images.values() if identity.time_s is not None]
    spread_s = max(times_s) - min(times_s) if times_s else 0.0
    tolerance_s = _get_time_tolerance_s(images)
    if spread_s > max(tolerance_s, _MAX_CLOCK_SKEW_S) or not has_distinct_detectors(images, reference_names):
        return False
    if len(times_s) == len(images) and spread_s <= tolerance_s:
        return True
    # One word of a path names the detector. A second one that varies names the exposure.
    return _count_varying_words(images, reference_names) <= 1


def _get_time_tolerance_s(images: dict[WatchedFile, HeaderIdentity]) -> float:
    return min(identity.duration_s for identity in images.values()) / 2 or _TIME_RESOLUTION_S


def _count_varying_words(files: Iterable[WatchedFile], reference_names: Collection[str]) -> int:
    paths = [file.path.parent if file.path.name in reference_names else file.path for file in files]
    return sum(len(set(words)) > 1 for words in itertools.zip_longest(*map(_split_words, paths)))


def may_be_two_exposures(images: dict[WatchedFile, HeaderIdentity], reference_names: Collection[str]) -> bool:
    """Whether neither the times nor the paths of `images` exclude that further files will divide them."""
    if len(group_undated_paths(images, reference_names)) > 1:
        return True
    if not any(identity.has_time_of_day for identity in images.values()):
        return (
            not _has_labeled_names(images, reference_names)
            and _count_varying_words(images, reference_names) > 1
        )
    times_s = [identity.time_s for identity in images.values() if identity.time_s is not None]
    is_skewed = bool(times_s) and max(times_s) - min(times_s) > _get_time_tolerance_s(images)
    return is_skewed and len({file.path.parent for file in images if file.path.name in reference_names}) > 1


def has_distinct_detectors(images: dict[WatchedFile, HeaderIdentity], paired_names: Collection[str]) -> bool:
    """Whether headers, or file names in `paired_names`, give each file another detector."""
    detectors = {identity.detector_names for identity in images.values() if any(identity.detector_names)}
    names = {file.path.name for file in images if file.path.name in paired_names}
    return len(images) in (len(detectors), len(names))


def _find_owner(sidecar: Path, exposures: list[ExposureFiles]) -> ExposureFiles | None:
    """Return the exposure with the sidecar's stem or number, else the only one in its directory."""
    stem_path = (sidecar.parent, get_stem(sidecar.name))
    for exposure in exposures:
        if any((file.path.parent, get_stem(file.path.name)) == stem_path for file in exposure.images):
            return exposure
    neighbors = [
        item for item in exposures if any(file.path.parent == sidecar.parent for file in item.images)
    ]
    candidates = [
        item
        for item in neighbors or exposures
        if not belongs_to_other_exposure(sidecar, [file.path for file in item.images])
    ]
    numbers = _list_numbers(sidecar.name)
    if numbers and max(len(candidates), len(neighbors)) > 1:
        candidates = [
            item for item in candidates if _list_exposure_numbers(sidecar.name, item.fits_names) == {numbers}
        ]
    return candidates[0] if len(candidates) == 1 else None
