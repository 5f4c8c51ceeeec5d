"""What a file of a keyed image states about itself, and why its alerts may be withheld."""

import enum
from typing import Annotated

import msgspec

from polaris_relay.model.camera_clock import UnixTime

Label = Annotated[str, msgspec.Meta(max_length=200)]
MIN_TIME_TOLERANCE_S = 5.0
"""Exceeds the difference between the clocks of one camera's detectors."""


class WithheldReason(enum.StrEnum):
    """Why a stored science file gets no alerts until an operator releases it."""

    NO_EXPOSURE_KEY = "no_exposure_key"
    KEY_REUSED = "key_reused"
    """The file has the image's key, but evidence shows that it is of another exposure."""
    REPEATED_PIXELS = "repeated_pixels"
    """An image with another key has the same pixels, in any encoding."""
    PREDATES_KEYS = "predates_keys"
    """A watcher without keys may have published the file's exposure."""
    UNFINISHED = "unfinished"
    """The file looks preallocated. It holds no slot, so a finished file of its detector is processed."""


class FileOrigin(msgspec.Struct, frozen=True, omit_defaults=True):
    """The client derives it from the file alone, except for `withheld` and the two flags."""

    withheld: WithheldReason | None = None
    header_time_s: float | None = None
    """Seconds since MJD 0, in the header's own time scale. None without a time of day."""
    duration_s: float = 0.0
    """0 if it is unknown."""
    data_digest: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    """Of the image HDUs' data. A header edit, gzip or bzip2 keeps it. Empty for a sidecar."""
    field: Label | None = None
    band: Label | None = None
    readout_time: UnixTime | None = None
    path: Annotated[str, msgspec.Meta(max_length=4096)] = ""
    """Relative to the watched directory."""
    predates_journal: bool = False
    """The file was modified before its watcher's journal was created, so another journal may have had it."""
    content_digest: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    """Of the whole file before gzip or bzip2. Empty for any other file."""
    sample: Annotated[bytes, msgspec.Meta(max_length=1024)] = b""
    """See `model.pixel_sample`. Empty without a sample."""
    is_ambiguous: bool = False
    """The summit has withheld the file as KEY_REUSED because it could not compare it, so that mark stays."""


def is_unfinished(origin: FileOrigin | None) -> bool:
    return origin is not None and origin.withheld is WithheldReason.UNFINISHED


def is_other_exposure(origin: FileOrigin | None, first: FileOrigin | None) -> bool:
    """Return whether the header times differ by over half an exposure, and by over MIN_TIME_TOLERANCE_S."""
    if origin is None or first is None or origin.header_time_s is None or first.header_time_s is None:
        return False
    return abs(origin.header_time_s - first.header_time_s) > max(first.duration_s / 2, MIN_TIME_TOLERANCE_S)
