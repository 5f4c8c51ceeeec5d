"""Divides the files of one source into exposures, and names them.

A source is a top-level directory of the watched directory, or the top-level files with one stem. It usually
is one exposure, but it can be a whole night. The rule is that an exposure has each detector once.
"""

import itertools
import re
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec

from polaris_relay.client.watch.identity import HeaderIdentity
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN

ListReferenceFiles = Callable[[WatchedFile], Collection[str]]
"""Returns the names of the image files in the reference of a science file. Empty if it has none."""


class ExposureFiles(msgspec.Struct):
    images: dict[WatchedFile, HeaderIdentity]
    sidecars: list[WatchedFile] = []

    @property
    def files(self) -> list[WatchedFile]:
        return [*self.images, *self.sidecars]

    @property
    def time_cards(self) -> str:
        return min((identity.time_cards for identity in self.images.values()), default="")


def get_stem(name: str) -> str:
    """Return `name` without its suffix. The sidecar NAME.fits.json has the stem of NAME.fits."""
    return FITS_SUFFIX_PATTERN.sub("", Path(FITS_SUFFIX_PATTERN.sub(".fits", name)).stem)


def find_source(relative_path: Path, id_pattern: re.Pattern[str]) -> str:
    """Return the match of `id_pattern` in the first path component that has one, else the first component."""
    names = [*relative_path.parent.parts, get_stem(relative_path.name)]
    return next((match[0] for name in names if (match := id_pattern.search(name)) and match[0]), names[0])


def name_exposure(exposure: ExposureFiles, directory: Path) -> str:
    """Return the part of the path, below `directory`, that the files of `exposure` share."""
    paths = [file.path.relative_to(directory) for file in exposure.images or exposure.sidecars]
    word_lists = [re.findall(r"[/_.-]*[^/_.-]+", str(path.parent / get_stem(path.name))) for path in paths]
    columns = zip(*word_lists, strict=False)
    return "".join(words[0] for words in itertools.takewhile(lambda words: len(set(words)) == 1, columns))


def split_exposures(
    identities: dict[WatchedFile, HeaderIdentity | None], list_reference_files: ListReferenceFiles
) -> list[ExposureFiles]:
    """Return the exposures of one source's files, oldest first. A file with no identity is a sidecar."""
    images = {file: identity for file, identity in identities.items() if identity is not None}
    exposures: list[ExposureFiles] = []
    for group in _group_simultaneous_files(images):
        reference_names = list_reference_files(next(iter(group)))
        is_unpaired = not any(file.path.name in reference_names for file in group)
        if len(reference_names) == 1 and is_unpaired and not _has_distinct_detectors(group, ()):
            # The reference shows that the camera has one detector.
            exposures += [ExposureFiles({file: identity}) for file, identity in group.items()]
        elif exposures and _has_distinct_detectors(exposures[-1].images | group, reference_names):
            # The detectors of one exposure may have slightly different times.
            exposures[-1].images |= group
        else:
            exposures.append(ExposureFiles(group))
    unassigned = ExposureFiles({})
    for file in sorted(identities.keys() - images.keys(), key=lambda file: file.path):
        (_find_owner(file.path, exposures) or unassigned).sidecars.append(file)
    return [*exposures, unassigned] if unassigned.sidecars else exposures


def _group_simultaneous_files(
    images: dict[WatchedFile, HeaderIdentity],
) -> list[dict[WatchedFile, HeaderIdentity]]:
    """Group by time cards. Where directories repeat a detector, each is an exposure of its own."""
    by_time: dict[str, dict[WatchedFile, HeaderIdentity]] = {}
    for file, identity in sorted(images.items(), key=lambda item: (item[1].time_cards, item[0].path)):
        by_time.setdefault(identity.time_cards, {})[file] = identity
    groups: dict[tuple[str, Path | None], dict[WatchedFile, HeaderIdentity]] = {}
    for time_cards, group in by_time.items():
        is_repeated = len({file.path.name for file in group}) < len(group)
        is_divided = is_repeated and not _has_distinct_detectors(group, ())
        for file, identity in group.items():
            groups.setdefault((time_cards, file.path.parent if is_divided else None), {})[file] = identity
    return list(groups.values())


def _has_distinct_detectors(images: dict[WatchedFile, HeaderIdentity], paired_names: Collection[str]) -> bool:
    """Whether headers, or file names in `paired_names`, give each file another detector."""
    detectors = {identity.detector_names for identity in images.values() if any(identity.detector_names)}
    names = {file.path.name for file in images if file.path.name in paired_names}
    return len(images) in (len(detectors), len(names))


def _find_owner(sidecar: Path, exposures: list[ExposureFiles]) -> ExposureFiles | None:
    """Return the exposure with a file of the same stem, else the only one in the sidecar's directory."""
    stem_path = (sidecar.parent, get_stem(sidecar.name))
    for exposure in exposures:
        if any((file.path.parent, get_stem(file.path.name)) == stem_path for file in exposure.images):
            return exposure
    neighbors = [
        item for item in exposures if any(file.path.parent == sidecar.parent for file in item.images)
    ]
    candidates = neighbors or exposures
    return candidates[0] if len(candidates) == 1 else None
