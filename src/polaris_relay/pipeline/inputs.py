"""Opens the two files of a task, verifies their digests and pairs their image extensions."""

import dataclasses
import errno
import io
import math
import mmap
import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import BinaryIO, NoReturn, cast

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.fits.header import CardError
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.batch import Footprint
from polaris_relay.model.errors import InvalidInputError, InvariantError, PolarisError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.pipeline.extensions import list_extension_names, pair_by_label
from polaris_relay.pipeline.fits.astrometry import compute_sky_positions
from polaris_relay.pipeline.fits.exposure_time import read_exposure_time
from polaris_relay.pipeline.fits.footprints import create_stated_footprint
from polaris_relay.pipeline.fits.reader import Content, FitsFile, Hdu
from polaris_relay.pipeline.jobs import CorruptInputError
from polaris_relay.pipeline.masks import MaskDoubts, mask_non_sky_pixels
from polaris_relay.pipeline.private_copies import PrivateCopy
from polaris_relay.pipeline.reference_cache import (
    PreparedReference,
    ReferenceCache,
    measure_image_bytes,
    read_file_version,
)
from polaris_relay.plugin.interface import Image

_MAP_FLAGS = mmap.MAP_SHARED | getattr(mmap, "MAP_POPULATE", 0)

FilePath = str | os.PathLike[str]


class NoReferenceExtensionError(InvalidInputError):
    """The reference has no counterpart of one extension of the science file."""


class _MappedStream(io.BufferedIOBase):
    """Reads `data` without a system call, because astropy reports an I/O error like invalid content."""

    def __init__(self, data: bytes | mmap.mmap) -> None:
        self._data, self._position = data, 0

    def read(self, size: int | None = -1) -> bytes:
        chunk = self._data[self._position : None if size is None or size < 0 else self._position + size]
        self._position += len(chunk)
        return chunk

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = max(offset + (0, self._position, len(self._data))[whence], 0)
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True


def _describe_file(file: FileKey) -> str:
    return f"{file.object_key.kind} file {file.name}"


@contextmanager
def _name_file_in_errors(file: FileKey) -> Iterator[None]:
    """The message enters the batch, so it names the file and not its path, which differs by site."""
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{_describe_file(file)}: {error}") from error


def _verify_digest(file: FileKey, data: bytes | mmap.mmap) -> None:
    if blake3(memoryview(data)).digest() != file.digest:
        raise CorruptInputError(file)


def _verify_again(file: FileKey, descriptor: int, data: bytes | mmap.mmap) -> None:
    """The mapping follows the stored file, so bit rot during the job must discard its result or error."""
    try:
        os.pread(descriptor, 1, 0)  # A mapping outlasts a failure of its file system.
    except OSError as error:
        raise CorruptInputError(file) from error
    _verify_digest(file, data)


def _raise_error(error: Exception) -> NoReturn:
    raise error


def _map_verified(file: FileKey, path: FilePath, stack: ExitStack, copy_path: str | None = None) -> Content:
    try:
        descriptor = os.open(copy_path or path, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        is_empty = os.fstat(descriptor).st_size == 0
        data = b"" if is_empty else mmap.mmap(descriptor, 0, _MAP_FLAGS, mmap.PROT_READ)
    except OSError as error:
        if error.errno in (errno.ENOMEM, errno.EMFILE, errno.ENFILE):
            raise RetryableError(f"cannot open {file}: {error}") from error
        raise CorruptInputError(file) from error
    if copy_path is None:
        _verify_digest(file, data)
        stack.callback(_verify_again, file, descriptor, data)
    return cast(BinaryIO, _MappedStream(data)), data


def read_verified_file(file: FileKey, path: FilePath) -> bytes:
    """Raises like `open_file_pair`."""
    with ExitStack() as stack:
        return bytes(_map_verified(file, path, stack)[1])


def _open_verified(
    file: FileKey, path: FilePath, keywords: KeywordMap, stack: ExitStack, copy_path: str | None = None
) -> FitsFile:
    stream, data = _map_verified(file, path, stack, copy_path)
    with _name_file_in_errors(file):
        return FitsFile(PrivateCopy(file.name, lambda: data, stack), stream, data, keywords)


def _reopen_lazily(key: FileKey, file: FitsFile, path: FilePath, stack: ExitStack) -> FitsFile:
    def map_file() -> Content:
        try:
            return _map_verified(key, path, stack)
        except PolarisError as error:
            stack.callback(_raise_error, error)  # A pipeline or astropy may catch it.
            raise

    return file.reopen(PrivateCopy(key.name, lambda: map_file()[1], stack), map_file)


def _refuse_read() -> NoReturn:
    raise InvariantError("a cached reference was read outside a job")


@contextmanager
def _open_reference(
    key: FileKey, path: FilePath, keywords: KeywordMap, cache: ReferenceCache | None, is_kept: bool
) -> Iterator[PreparedReference]:
    """If `is_kept`, the reference enters `cache` after its last verification."""
    version = read_file_version(path) if cache else None
    with ExitStack() as stack:
        if cache and (reference := cache.take_entry(key.digest, version, keywords)):
            reference.file = _reopen_lazily(key, reference.file, path, stack)
        else:
            reference = PreparedReference(_open_verified(key, path, keywords, stack), version)
        reference.free_bytes = cache.free_bytes - reference.measure_bytes() if cache and is_kept else None
        yield reference
    if cache and is_kept:
        reference.file = reference.file.reopen(Path(), _refuse_read)
        cache.add_entry(key.digest, reference)


def _decode_image(key: FileKey, file: FitsFile, hdu: Hdu) -> tuple[Image, MaskDoubts]:
    with _name_file_in_errors(key):
        image = file.read_image(hdu)
    errors = file.read_quantization_errors(hdu, image.pixels)
    return image, mask_non_sky_pixels(image, errors, file.rows_with_repeats.get(hdu.index))


def _prepare_image(key: FileKey, reference: PreparedReference, hdu: Hdu) -> bool:
    """Decode `hdu` into `reference.images` if it fits. Return whether it stays there after this job."""
    if reference.free_bytes is None:
        return False
    size_bytes = measure_image_bytes(math.prod(hdu.axes))
    if hdu.index not in reference.images and size_bytes <= reference.free_bytes:
        image, doubts = _decode_image(key, reference.file, hdu)
        reference.images[hdu.index] = dataclasses.replace(image, file=Path()), doubts
        reference.free_bytes -= size_bytes
    return hdu.index in reference.images


def _read_reference_image(key: FileKey, reference: PreparedReference, hdu: Hdu) -> tuple[Image, MaskDoubts]:
    if not _prepare_image(key, reference, hdu):
        return reference.images.pop(hdu.index, None) or _decode_image(key, reference.file, hdu)
    image, doubts = reference.images[hdu.index]
    image = dataclasses.replace(image, pixels=image.pixels.copy())
    return image, MaskDoubts(doubts.warning, doubts.lossy_regions.bind_pixels(image.pixels))


def _expose_image(image: Image, file: FitsFile, hdu: Hdu) -> Image:
    """Return `image` for a pipeline, which may modify its header like its pixels."""
    locate_pixels = partial(compute_sky_positions, file, hdu)
    header = image.header.copy()
    return Image(image.pixels, image.saturation, header, file.path, hdu.index, locate_pixels, image.gain)


def _is_constant(image: Image) -> bool:
    return bool(np.ptp(image.pixels[len(image.pixels) // 2]) == 0 and np.ptp(image.pixels) == 0)


def _compute_center_direction(
    file: FitsFile, hdu: Hdu, offset: tuple[int, int] = (0, 0)
) -> NDArray[np.float64]:
    """Return the ICRS unit vector at `offset` pixels from the center of `hdu`; NaN without a WCS."""
    ra, dec = np.radians(compute_sky_positions(file, hdu, np.array([hdu.axes[:2]]) / 2 + offset)[0])
    return np.array([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)])


def _pair_by_number(science: FitsFile, reference: FitsFile, hdu: Hdu) -> Hdu | None:
    """Return the reference's only HDU with the name of `hdu`, else the one with its number."""
    named = [other for other in reference.numbered_hdus if other.name == hdu.name and hdu.name[0]]
    number = science.numbers[hdu.index]
    return next(iter(named if len(named) == 1 else reference.numbered_hdus[number:]), None)


def _pair_extensions(science: FitsFile, reference: FitsFile) -> Sequence[Hdu | None]:
    """Return the reference's HDU for each science HDU: by label, else by order, else by position."""
    hdus, candidates = science.science_hdus, reference.science_hdus
    if len(hdus) == len(candidates) == 1:
        return candidates
    if pairs := pair_by_label(science, reference):
        return pairs
    # A guess from the pixels can skip an HDU in only one file, for example a dead CCD.
    shapes, reference_shapes = ([hdu.axes for hdu in file.numbered_hdus] for file in (science, reference))
    if (science.skip_reasons or reference.skip_reasons) and shapes == reference_shapes:
        return [_pair_by_number(science, reference, hdu) for hdu in hdus]
    if len(candidates) in (1, len(hdus)):
        return candidates * (len(hdus) // len(candidates))
    directions = np.array([_compute_center_direction(reference, hdu) for hdu in candidates])
    all_cosines = (directions @ _compute_center_direction(science, hdu) for hdu in hdus)
    return [
        candidates[np.nanargmax(cosines)] if np.isfinite(cosines).any() else None for cosines in all_cosines
    ]


class FilePair:
    """An extension index counts the science file's `science_hdus`."""

    def __init__(self, task: DetectorTask, science: FitsFile, prepared: PreparedReference) -> None:
        self._prepared, reference = prepared, prepared.file
        self.task, self.science, self.reference = task, science, reference
        self.extension_count = len(science.science_hdus)
        self.extension_names = list_extension_names(science.science_hdus)
        self.is_mosaic = self.extension_count > 1 or len(reference.science_hdus) > 1
        self._reference_hdus = _pair_extensions(science, reference)

    def find_absent_extensions(self) -> dict[str, Hdu]:
        """Return by name the reference's extensions that a science file with several lacks."""
        if self.extension_count == 1:
            return {}
        hdus, paired_indexes = self.reference.science_hdus, {hdu.index for hdu in self._reference_hdus if hdu}
        names = zip(list_extension_names(hdus), hdus, strict=True)
        return {name: hdu for name, hdu in names if hdu.index not in paired_indexes}

    def find_stated_footprint(self, extension_index: int) -> Footprint:
        """Return the corners of an extension without a result: by its own WCS, else by its reference's."""
        images = [(self.science, self.science.science_hdus[extension_index])]
        if reference_hdu := self._reference_hdus[extension_index]:
            images.append((self.reference, reference_hdu))
        name = self.extension_names[extension_index] if self.is_mosaic else None
        return create_stated_footprint(name, *images)

    def list_overlapping_extensions(self) -> list[str]:
        """Name the reference's unpaired extensions whose centers lie in a lone science image."""
        hdu, candidates = self.science.science_hdus[0], self.reference.science_hdus
        if self.extension_count > 1 or len(candidates) == 1:
            return []
        center, *neighbors = (
            _compute_center_direction(self.science, hdu, offset) for offset in ((0, 0), (1, 0), (0, 1))
        )
        basis = np.column_stack([*(neighbor - center for neighbor in neighbors), center])
        if not np.isfinite(basis).all():
            return []
        names = []
        for name, other in zip(list_extension_names(candidates), candidates, strict=True):
            x, y, depth = np.linalg.pinv(basis) @ _compute_center_direction(self.reference, other)
            is_inside = 2 * abs(x) < depth * hdu.axes[0] and 2 * abs(y) < depth * hdu.axes[1]
            if is_inside and other not in self._reference_hdus:
                names.append(name)
        return names

    def get_file_images(self, extension_index: int) -> tuple[tuple[FitsFile, Hdu], tuple[FitsFile, Hdu]]:
        """Return the science file and HDU, and the reference's. Raises NoReferenceExtensionError."""
        if (reference_hdu := self._reference_hdus[extension_index]) is None:
            name, names = (
                self.extension_names[extension_index],
                list_extension_names(self.reference.science_hdus),
            )
            raise NoReferenceExtensionError(
                f"reference {self.task.reference.name} has no extension {name}: "
                f"it has {len(names)}, starting with {', '.join(names[:4])}"
            )
        return (self.science, self.science.science_hdus[extension_index]), (self.reference, reference_hdu)

    def read_images(
        self, extension_index: int, doubts: list[MaskDoubts] | None = None
    ) -> tuple[Image, Image]:
        """Return the science image and the reference image, with NaN in the pixels that are not sky.

        The doubts about the two masks are appended to `doubts`.
        """
        (_, hdu), (_, reference_hdu) = self.get_file_images(extension_index)
        science_image, reference_image = self._read_pair(hdu, reference_hdu, doubts)
        if self.is_mosaic and _is_constant(reference_image) and not self._is_reference_blank:
            raise NoReferenceExtensionError(
                f"this extension of reference {self.task.reference.name} is dead: every pixel is "
                f"{reference_image.pixels[0, 0]:g}"
            )
        return science_image, reference_image

    def read_numbered_images(self, number: int) -> tuple[Image, Image]:
        """Like `read_images`, for any of `numbered_hdus`: a stored batch may have alerts in a skipped HDU."""
        hdus = self.science.numbered_hdus
        if not 0 <= number < len(hdus):
            raise InvalidInputError(f"invalid extension_index={number}: the file has {len(hdus)} images")
        if hdus[number] in self.science.science_hdus:
            return self.read_images(self.science.science_hdus.index(hdus[number]))
        if (reference_hdu := _pair_by_number(self.science, self.reference, hdus[number])) is None:
            raise NoReferenceExtensionError(f"the reference has no image for extension_index={number}")
        return self._read_pair(hdus[number], reference_hdu, None)

    def _read_pair(
        self, hdu: Hdu, reference_hdu: Hdu, doubts: list[MaskDoubts] | None
    ) -> tuple[Image, Image]:
        keys = self.task.science, self.task.reference
        science, science_doubts = _decode_image(keys[0], self.science, hdu)
        reference, reference_doubts = _read_reference_image(keys[1], self._prepared, reference_hdu)
        if doubts is not None:
            for key, (warning, regions) in zip(keys, (science_doubts, reference_doubts), strict=True):
                doubts.append(MaskDoubts(warning and f"{_describe_file(key)}: {warning}", regions))
        return _expose_image(science, self.science, hdu), _expose_image(
            reference, self.reference, reference_hdu
        )

    @cached_property
    def _is_reference_blank(self) -> bool:
        """A reference that is constant in every extension is deliberate: it makes every source an alert."""
        with suppress(InvalidInputError):
            return all(_is_constant(self.reference.read_image(hdu)) for hdu in self.reference.science_hdus)
        return False


@contextmanager
def open_file_pair(
    task: DetectorTask,
    science_path: FilePath,
    reference_path: FilePath,
    keywords: KeywordMap = COMMON_KEYWORDS,
    science_copy_path: str | None = None,
    cache: ReferenceCache | None = None,
    keeps_reference: bool = False,
) -> Iterator[FilePair]:
    """Raises InvalidInputError for unusable content, and CorruptInputError for an absent or altered file.

    The digests are verified on entry and again on exit.
    """
    with ExitStack() as stack:
        science = _open_verified(task.science, science_path, keywords, stack, science_copy_path)
        with _open_reference(task.reference, reference_path, keywords, cache, keeps_reference) as reference:
            yield FilePair(task, science, reference)


def prepare_reference(key: FileKey, path: FilePath, keywords: KeywordMap, cache: ReferenceCache) -> None:
    """Add to `cache` the extensions of a reference that fit. Raises like `open_file_pair`."""
    if cache.free_bytes < key.size:
        return
    with _open_reference(key, path, keywords, cache, is_kept=True) as reference:
        for hdu in reference.file.science_hdus:
            if _prepare_image(key, reference, hdu):
                with suppress(CardError):
                    reference.file.read_wcs(hdu)


def read_stated_footprints(
    task: DetectorTask,
    science_path: FilePath,
    reference_path: FilePath,
    keywords: KeywordMap,
    science_copy_path: str | None,
) -> tuple[tuple[Footprint, ...], float]:
    """Return the corners of a failed or skipped detector from the first of its files that states any.

    The second value is the MJD in the science file's header, or 0.
    """
    midpoint_mjd_tai = 0.0
    sources = [(task.science, science_path, science_copy_path), (task.reference, reference_path, None)]
    for key, path, copy_path in sources[: 1 if task.is_footprint_only else 2]:
        with suppress(InvalidInputError), ExitStack() as stack:
            file = _open_verified(key, path, keywords, stack, copy_path)
            hdus = file.science_hdus
            if key is task.science and hdus:
                time = read_exposure_time(file.get_header(hdus[0]), task.exposure.readout_time, keywords)
                midpoint_mjd_tai = time.midpoint_mjd_tai if time.is_from_header else 0.0
            names = list_extension_names(hdus) if len(hdus) > 1 else [None]
            footprints = tuple(map(create_stated_footprint, names, ((file, hdu) for hdu in hdus)))
            if any(footprint.corners for footprint in footprints):
                return footprints, midpoint_mjd_tai
    return (), midpoint_mjd_tai
