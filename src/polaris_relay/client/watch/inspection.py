"""Reads one complete file: its digest, and what it states about its exposure."""

import contextlib
import os
import re
import tempfile
import urllib.parse
from collections.abc import Iterator
from pathlib import Path, PurePath

import msgspec
from msgspec.structs import replace

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.exposure_key import (
    ExposureKey,
    KeyRule,
    find_exposure_key,
    format_image_id,
    shorten_text,
)
from polaris_relay.fits.files import hash_compressed_content, hash_image_data, read_fits_header
from polaris_relay.fits.header import CardError, Header
from polaris_relay.fits.keywords import find_instrument
from polaris_relay.fits.pixel_samples import read_pixel_sample
from polaris_relay.fits.time_cards import read_duration_s, read_header_time_s
from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.file_origin import FileOrigin
from polaris_relay.model.identifiers import (
    MAX_FILE_BYTES,
    MAX_FILE_NAME_BYTES,
    ObjectKey,
    ObjectKind,
    validate_file_name,
)
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.pixel_sample import PixelSample, encode_sample
from polaris_relay.runtime.local_files import LocalFile

AUTOMATIC_CARDS = ("auto",)
"""The value of `exposure_cards` that states the default: OBSID, or else the header time."""
_MAX_PATH_LENGTH = 1024


class WatchOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The options of `polaris ingest --watch`. None leaves a label to the headers."""

    settle_s: float = 2.0
    file_count: int | None = None
    """The detectors of an image. By default, those of its reference."""
    exposure_cards: tuple[str, ...] = ()
    image_id_pattern: re.Pattern[str] | None = None
    resubmit: bool = False
    reference_id: str | None = None
    field: str | None = None
    band: str | None = None
    is_calibration: bool | None = None
    instrument: str | None = None
    archive_only: bool | None = None
    program: str | None = None


class Inspection(msgspec.Struct, frozen=True):
    declared: DeclaredFile
    """`is_image` is false for a sidecar, which is any file without image data."""
    origin: FileOrigin
    exposure: Exposure
    key: ExposureKey | None
    header: Header | None
    pixel_sample: PixelSample | None = None


def encode_file_name(name: str) -> str:
    """Return `name` if the cluster accepts it, and otherwise its percent-encoding."""
    try:
        validate_file_name(name)
    except InvalidInputError:
        return shorten_text(urllib.parse.quote(os.fsencode(name), safe=""), MAX_FILE_NAME_BYTES)
    return name


@contextlib.contextmanager
def _link_file(path: Path, name: str) -> Iterator[Path]:
    """Yield `path`, or a temporary symbolic link to it if its name is not `name`."""
    if name == path.name:
        yield path
        return
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, name).symlink_to(path)
        yield Path(directory, name)


def _find_instrument(header: Header, options: WatchOptions) -> str | None:
    return find_instrument(header).value if options.instrument is None else options.instrument.strip()


def find_file_key(
    relative_path: PurePath, header: Header, options: WatchOptions, config: ClusterConfig
) -> ExposureKey | None:
    instrument = _find_instrument(header, options) or None
    cards = options.exposure_cards or config.get_instrument(instrument).exposure_cards
    rule = KeyRule(() if cards == AUTOMATIC_CARDS else cards, options.image_id_pattern)
    return find_exposure_key(rule, relative_path, header, instrument, config.get_keywords(instrument))


def inspect_file(file: WatchedFile, options: WatchOptions, config: ClusterConfig) -> Inspection:
    """Raises OSError or InvalidInputError if the file cannot be read."""
    if file.size > MAX_FILE_BYTES:
        raise InvalidInputError(f"size={file.size} exceeds the limit of {MAX_FILE_BYTES} bytes")
    path, name = file.path, encode_file_name(file.path.name)
    digest, header = LocalFile(path).compute_digest(), read_fits_header(path)
    printable_path = os.fsencode(file.relative_path).decode(errors="backslashreplace")
    origin = FileOrigin(readout_time=file.readout_time, path=shorten_text(printable_path, _MAX_PATH_LENGTH))
    if header is None:
        sidecar = DeclaredFile(name, is_image=False, digest=digest)
        return Inspection(sidecar, origin, Exposure(file.readout_time), None, None)
    instrument = _find_instrument(header, options)
    keywords, duration_s = config.get_keywords(instrument), 0.0
    with _link_file(path, name) as named_path:
        declaration = create_declaration(
            ObjectKey(ObjectKind.IMAGE, format_image_id(name)),
            [named_path],
            readout_time=file.readout_time,
            field=options.field,
            band=options.band,
            is_calibration=options.is_calibration,
            instrument=instrument or "",
            archive_only=options.archive_only,
            config=config,
        )
    (declared,), exposure = declaration.files, declaration.exposure
    with contextlib.suppress(CardError):
        duration_s = read_duration_s(header, keywords)
    # The pipeline names the defect of a truncated file, and a complete version can then supply its slot.
    data_digest = digest if file.is_truncated else hash_image_data(path)
    sample = read_pixel_sample(path)
    origin = replace(
        origin,
        header_time_s=read_header_time_s(header, keywords),
        duration_s=duration_s,
        data_digest=data_digest or b"",
        content_digest=hash_compressed_content(path),
        sample=encode_sample(sample) if sample else b"",
        field=exposure.field,
        band=exposure.band,
    )
    declared = replace(declared, is_image=bool(data_digest), digest=digest)
    key = find_file_key(file.relative_path, header, options, config)
    return Inspection(declared, origin, exposure, key, header, sample)
