"""Builds the declaration of an image or reference from its files' names and FITS headers."""

import logging
import re
import stat
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.description import describe_files
from polaris_relay.fits.files import read_fits_headers
from polaris_relay.fits.header import Header
from polaris_relay.fits.keywords import (
    COMMON_KEYWORDS,
    HeaderLabel,
    KeywordMap,
    find_band,
    find_field,
    find_instrument,
)
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import MAX_FILE_BYTES, ObjectKey, ObjectKind, validate_identifier
from polaris_relay.model.manifest import MAX_FILES_PER_OBJECT, Exposure
from polaris_relay.model.programs import validate_program_name
from polaris_relay.model.submissions import create_provenance, is_same_submission

logger = logging.getLogger(__name__)

InputPaths = str | Path | Iterable[str | Path]
"""One or several files or directories."""

_FRAME_TYPE_KEYWORDS = ("IMAGETYP", "IMGTYPE", "OBSTYPE")
_CALIBRATION_PATTERN = re.compile(r"bias|zero|dark|flat|fringe|lamp|\barc\b", re.IGNORECASE)
_CALIBRATED_PATTERN = re.compile(
    r"((bias|zero|dark|flat|field|fringe|and)[-_ /+&]*){1,12}"
    r"(fielded|tened|corrected|subtracted|calibrated|removed)|debiased|defringed",
    re.IGNORECASE,
)
"""A calibration that was applied to the frame, which says nothing about the frame's type."""
_ARCHIVE_ONLY_PATTERN = re.compile(
    r"(?<![a-z])(focus|eng[-_ ]?test|engineering|cwfs|spectr(um|a|oscopy|oscopic))(?![a-z])", re.IGNORECASE
)


def list_input_files(paths: InputPaths) -> list[Path]:
    """Expand each directory in `paths` to the files below it whose names do not start with a dot."""
    roots = [Path(paths)] if isinstance(paths, str | Path) else [Path(path) for path in paths]
    files_by_name: dict[str, Path] = {}
    for path in (path for root in roots for path in _walk_files(root)):
        other_path = files_by_name.setdefault(path.name, path)
        if other_path is not path and not other_path.samefile(path):
            raise InvalidInputError(f"two input files have the same name: {other_path} and {path}")
        if len(files_by_name) > MAX_FILES_PER_OBJECT:
            raise InvalidInputError(f"too many input files: the limit is {MAX_FILES_PER_OBJECT}")
    if not files_by_name:
        raise InvalidInputError(f"no input files in {[str(root) for root in roots]}")
    return list(files_by_name.values())


def _walk_files(path: Path) -> Iterator[Path]:
    try:
        metadata = path.stat()
        children = sorted(path.iterdir()) if stat.S_ISDIR(metadata.st_mode) else None
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    if children is not None:
        for child in children:
            if not child.name.startswith("."):
                yield from _walk_files(child)
    elif not stat.S_ISREG(metadata.st_mode):
        raise InvalidInputError(f"{path} is neither a regular file nor a directory")
    elif metadata.st_size > MAX_FILE_BYTES:
        raise InvalidInputError(f"{path} is too large: size={metadata.st_size} limit={MAX_FILE_BYTES}")
    else:
        yield path


def create_declaration(
    object_key: ObjectKey,
    files: Sequence[Path],
    *,
    reference_id: str | None = None,
    readout_time: float | None = None,
    field: str | None = None,
    band: str | None = None,
    is_calibration: bool | None = None,
    instrument: str | None = None,
    archive_only: bool | None = None,
    program: str | None = None,
    config: ClusterConfig | None = None,
    keywords: KeywordMap | None = None,
) -> Declaration:
    """Describe `files`. `readout_time` (Unix seconds) defaults to now, and the rest to the FITS headers.

    An empty `instrument` states that there is none. `keywords` defaults to the instrument's in `config`.
    """
    readout_time = time.time() if readout_time is None else readout_time
    if reference_id is not None:
        validate_identifier(reference_id, "reference ID")
    if program is not None:
        validate_program_name(program)
    headers = read_fits_headers(files)

    def find_label(name: str, find: Callable[[Header], HeaderLabel]) -> str | None:
        labels = {path: find(header) for path, header in headers.items()}
        if object_key.kind is ObjectKind.REFERENCE or name == "instrument":
            _check_single_value(labels, name, object_key)
        return _choose_common_value(list(labels.values()), f"{name} of {object_key}")

    default_instrument = None if instrument is None or instrument.strip() else ""
    instrument = find_label("instrument", find_instrument) if instrument is None else instrument.strip()
    if config and instrument and instrument not in config.instruments:
        for name in (name for name in config.instruments if name.casefold() == instrument.casefold()):
            logger.warning(
                "[instruments.%s] does not apply to instrument %r: the case differs", name, instrument
            )
    keywords = keywords or (config.get_keywords(instrument) if config else COMMON_KEYWORDS)
    if is_calibration is None and object_key.kind is ObjectKind.IMAGE:
        frame_type = find_label("frame type", _find_frame_type) or ""
        is_calibration = _CALIBRATION_PATTERN.search(_CALIBRATED_PATTERN.sub("", frame_type)) is not None
        if archive_only is None and not is_calibration:
            archive_only = _ARCHIVE_ONLY_PATTERN.search(frame_type) is not None
    exposure_fields = {
        "readout_time": readout_time,
        "field": field or find_label("field", partial(find_field, keywords=keywords)),
        "band": band or find_label("band", partial(find_band, keywords=keywords)),
        "is_calibration": bool(is_calibration),
        "instrument": instrument or None,
        "is_archive_only": bool(archive_only),
        "program": program,
    }
    try:
        exposure = msgspec.convert(exposure_fields, Exposure)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid exposure of {object_key}: {error}") from error
    declared_files, total_bytes = describe_files(object_key, files, headers, keywords)
    return Declaration(
        object_key,
        exposure,
        declared_files,
        reference_id,
        total_bytes=total_bytes,
        default_instrument=default_instrument,
    )


def _find_frame_type(header: Header) -> HeaderLabel:
    return HeaderLabel(next(filter(None, map(header.get_text, _FRAME_TYPE_KEYWORDS)), None))


def _check_single_value(labels: Mapping[Path, HeaderLabel], name: str, key: ObjectKey) -> None:
    """Raise InvalidInputError if the headers of `key` state several values of the label `name`."""
    paths = {label.value: path for path, label in reversed(list(labels.items())) if label.value}
    if len(paths) > 1:
        examples = ", ".join(f"{value!r} in {path}" for value, path in sorted(paths.items())[:3])
        raise InvalidInputError(
            f"the files of {key} state {len(paths)} {name}s, such as {examples}: add one "
            f"{key.kind.value} for each {name}, or pass --{name} if they are one {key.kind.value}"
        )


def _choose_common_value(labels: Sequence[HeaderLabel], subject: str) -> str | None:
    """Return the value that a majority of the `labels` with a value have, and log every ambiguity."""
    if problem := next((label.problem for label in labels if label.problem), None):
        logger.warning("%s: %s", subject, problem)
    counts = Counter(label.value for label in labels if label.value)
    value = next((value for value, count in counts.items() if 2 * count > counts.total()), None)
    if len(counts) > 1:
        outcome = "none has a majority, so it is unknown" if value is None else f"using {value!r}"
        logger.warning(
            "%s: the headers disagree, files=%s; %s", subject, dict(counts.most_common(5)), outcome
        )
    return value


def complete_declaration(declaration: Declaration, earlier: Declaration) -> Declaration:
    """Return `declaration` with all files of `earlier`, if it is of that submission and has only some."""
    given = {file.name: file for file in declaration.files}
    earlier_names = {file.name for file in earlier.files}
    new_files = [file for file in declaration.files if file.name not in earlier_names]
    if declaration.adds_files and declaration.submission_id is None:
        declaration = msgspec.structs.replace(declaration, submission_id=earlier.submission_id)
    if (
        given.keys() >= earlier_names
        or (
            len(earlier_names) + len(new_files) > max(earlier.file_count or 0, len(earlier_names))
            and not declaration.adds_files
        )
        or not is_same_submission(create_provenance(declaration), [create_provenance(earlier)])
    ):
        return declaration

    def describe_file(file: DeclaredFile) -> DeclaredFile:
        """The earlier name of a detector was chosen among more files."""
        local = given.get(file.name, file)
        return msgspec.structs.replace(
            local, is_image=file.is_image, detector=file.detector or local.detector
        )

    return msgspec.structs.replace(
        declaration,
        exposure=msgspec.structs.replace(
            earlier.exposure, program=declaration.exposure.program or earlier.exposure.program
        ),
        files=[*map(describe_file, earlier.files), *new_files],
        reference_id=declaration.reference_id or earlier.reference_id,
        camera_id=earlier.camera_id or declaration.camera_id,
        file_count=declaration.file_count or earlier.file_count,
        submission_id=declaration.submission_id or earlier.submission_id,
        is_single_host=False,
    )
