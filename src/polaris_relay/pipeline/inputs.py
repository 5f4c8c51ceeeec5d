"""Opens the two files of a task, verifies their digests and pairs their image extensions."""

import dataclasses
import errno
import mmap
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.pipeline.fits.astrometry import compute_sky_positions
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu
from polaris_relay.pipeline.jobs import CorruptInputError
from polaris_relay.pipeline.plugin import Image

_MAP_FLAGS = mmap.MAP_SHARED | getattr(mmap, "MAP_POPULATE", 0)


@contextmanager
def _name_file_in_errors(file: FileKey) -> Iterator[None]:
    """The message enters the batch, so it names the file and not its path, which differs by site."""
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{file.object_key.kind} file {file.name}: {error}") from error


def _open_verified(file: FileKey, path: Path, keywords: KeywordMap, stack: ExitStack) -> FitsFile:
    try:
        stream = stack.enter_context(path.open("rb"))
        is_empty = os.fstat(stream.fileno()).st_size == 0
        data = b"" if is_empty else mmap.mmap(stream.fileno(), 0, _MAP_FLAGS, mmap.PROT_READ)
    except OSError as error:
        if error.errno in (errno.ENOMEM, errno.EMFILE, errno.ENFILE):
            raise RetryableError(f"cannot open {file}: {error}") from error
        raise CorruptInputError(file) from error
    if blake3(memoryview(data)).digest() != file.digest:
        raise CorruptInputError(file)
    with _name_file_in_errors(file):
        return FitsFile(path, stream, data, keywords)


def _read_image(key: FileKey, file: FitsFile, hdu: Hdu) -> Image:
    with _name_file_in_errors(key):
        image = file.read_image(hdu)
    return dataclasses.replace(image, compute_sky_positions=partial(compute_sky_positions, file, hdu))


class FilePair:
    """Extensions pair by EXTNAME and EXTVER if both files have the same unique names, else by order."""

    def __init__(self, task: DetectorTask, science: FitsFile, reference: FitsFile) -> None:
        self.task, self.science, self._reference = task, science, reference
        self.extension_count = len(science.science_hdus)
        self._reference_hdus = reference.science_hdus
        if len(self._reference_hdus) != self.extension_count:
            raise InvalidInputError(
                f"extension count mismatch: {task.science.name} has {self.extension_count} images, "
                f"reference {task.reference.name} has {len(self._reference_hdus)}"
            )
        by_name = {hdu.name: hdu for hdu in self._reference_hdus}
        if sorted(by_name) == sorted(hdu.name for hdu in science.science_hdus):
            self._reference_hdus = [by_name[hdu.name] for hdu in science.science_hdus]

    def read_images(self, extension_index: int) -> tuple[Image, Image]:
        """Return the science image and the reference image, which have the same shape."""
        hdu, reference_hdu = self.science.science_hdus[extension_index], self._reference_hdus[extension_index]
        if hdu.axes[:2] != reference_hdu.axes[:2]:
            raise InvalidInputError(
                f"shape mismatch: {self.task.science.name} has {hdu.axes[1]} x {hdu.axes[0]} pixels, "
                f"reference {self.task.reference.name} has {reference_hdu.axes[1]} x {reference_hdu.axes[0]}"
            )
        science = _read_image(self.task.science, self.science, hdu)
        return science, _read_image(self.task.reference, self._reference, reference_hdu)


@contextmanager
def open_file_pair(
    task: DetectorTask, science_path: Path, reference_path: Path, keywords: KeywordMap = COMMON_KEYWORDS
) -> Iterator[FilePair]:
    """Raises CorruptInputError for an absent or altered file, and InvalidInputError for unusable content."""
    with ExitStack() as stack:
        science = _open_verified(task.science, science_path, keywords, stack)
        yield FilePair(task, science, _open_verified(task.reference, reference_path, keywords, stack))
