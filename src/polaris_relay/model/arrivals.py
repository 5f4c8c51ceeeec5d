"""The request, the reply and the cursor of the arrivals feed. See docs/arrivals.md."""

import base64
import binascii
import zlib
from typing import Annotated, Literal

import msgspec

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.times import parse_time

ARRIVALS_PATH = "/v1/arrivals"
MAX_WAIT_S = 60.0
MAX_PAGE_ARRIVALS = 1000
_MAX_CURSOR_LENGTH = 4 * 1024**2
_MAX_CURSOR_EPOCHS = 32_768
"""A cluster has about a thousand after years."""

ArrivalType = Literal["science", "calibration", "archive_only"]
Start = Literal["earliest", "latest"]


def get_frame_type(exposure: Exposure) -> ArrivalType:
    if exposure.is_calibration:
        return "calibration"
    return "archive_only" if exposure.is_archive_only else "science"


class ArrivalSelection(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, dict=True
):
    """An image must meet every condition that is not None."""

    instrument: str | None = None
    field: str | None = None
    band: str | None = None
    program: str | None = None
    frame_type: ArrivalType | None = None
    since: str | None = None
    """Bounds on the readout time, in ISO 8601. `until` is exclusive."""
    until: str | None = None

    def __post_init__(self) -> None:
        bounds = {"since": self.since, "until": self.until}
        since, until = (None if text is None else parse_time(text, name) for name, text in bounds.items())
        if since is not None and until is not None and since > until:
            raise InvalidInputError(f"since={self.since} is after until={self.until}")
        vars(self)["time_range"] = since, until

    @property
    def time_range(self) -> tuple[float | None, float | None]:
        """`since` and `until` in Unix time."""
        time_range: tuple[float | None, float | None] = vars(self)["time_range"]
        return time_range

    def matches(self, exposure: Exposure) -> bool:
        since, until = self.time_range
        return (
            self.instrument in (None, exposure.instrument)
            and self.field in (None, exposure.field)
            and self.band in (None, exposure.band)
            and self.program in (None, exposure.program)
            and self.frame_type in (None, get_frame_type(exposure))
            and (since is None or since <= exposure.readout_time)
            and (until is None or exposure.readout_time < until)
        )


class ArrivalRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    cursor: str | None = None
    start: Start | None = None
    """Applies without a cursor. Defaults to `earliest` if the selection has a time, and else to `latest`."""
    selection: ArrivalSelection = ArrivalSelection()
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_S)] = 0.0
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_ARRIVALS)] = MAX_PAGE_ARRIVALS


class FileLocation(msgspec.Struct, frozen=True, omit_defaults=True):
    """A relay's disk or the site's bucket."""

    url: str
    relay: str | None = None
    host: str | None = None
    path: str | None = None
    """None if the image has other bytes under the same name, which may occupy the usual path."""


class ArrivedFile(msgspec.Struct, omit_defaults=True):
    name: str
    size: int
    blake3: str
    is_new: bool
    """False if the cursor had passed this file before."""
    detector: str | None
    camera_path: str | None
    """Relative to the watched directory. None unless a watcher has submitted the file."""
    locations: list[FileLocation]
    """Empty if the site has evicted the file."""
    local_path: str | None = None
    """The client sets this field and the next two when it fetches the file."""
    md5: str | None = None
    adler32: str | None = None


class Arrival(msgspec.Struct):
    image_id: str
    site: str
    readout_time: str
    instrument: str | None
    field: str | None
    band: str | None
    program: str | None
    frame_type: ArrivalType
    submission_id: str
    """Differs between the exposures of two cameras that have used one `image_id`."""
    is_complete: bool
    """Whether `files` has every file that the camera has declared and not abandoned."""
    missing_files: list[str]
    abandoned_files: list[str]
    files: list[ArrivedFile]


class ArrivalPage(msgspec.Struct):
    arrivals: list[Arrival]
    cursor: str
    has_more: bool
    incomplete_reason: str | None
    """Why the site may hold further images, which this ledger cannot list now."""
    sequences: list[list[SequenceNumber]]
    """For each arrival, the manifests that it adds to the cursor."""


class ArrivalCursor(msgspec.Struct, array_like=True):
    """The manifests that a consumer has passed. Their numbers are the same at every ledger of every site.

    An image that the reader may not see stays outside. Its program has its own epochs, so it leaves no hole.
    """

    selection: ArrivalSelection
    examined: SequenceSet = EMPTY_SEQUENCES


class _CursorOutline(msgspec.Struct, array_like=True):
    """Checks the number of epochs of an ArrivalCursor before any is decoded."""

    selection: msgspec.Raw
    examined: tuple[Annotated[dict[int, msgspec.Raw], msgspec.Meta(max_length=_MAX_CURSOR_EPOCHS)]] = ({},)


def encode_cursor(cursor: ArrivalCursor) -> str:
    payload = msgspec.msgpack.encode(cursor)
    return base64.urlsafe_b64encode(payload + zlib.crc32(payload).to_bytes(4)).decode().rstrip("=")


def decode_cursor(text: str, selection: ArrivalSelection) -> ArrivalCursor:
    """Raises InvalidInputError for a damaged cursor, and for one that has passed images of `selection`."""
    try:
        if len(text) > _MAX_CURSOR_LENGTH:
            raise ValueError(f"length={len(text)} exceeds {_MAX_CURSOR_LENGTH}")
        data = base64.urlsafe_b64decode(text + "==")
        if data[-4:] != zlib.crc32(data[:-4]).to_bytes(4):
            raise ValueError("checksum mismatch")
        msgspec.msgpack.decode(data[:-4], type=_CursorOutline)
        cursor = msgspec.msgpack.decode(data[:-4], type=ArrivalCursor)
    except (ValueError, binascii.Error, msgspec.DecodeError, InvalidInputError) as error:
        raise InvalidInputError(f"invalid cursor of the arrivals feed {text[:40]!r}: {error}") from error
    if cursor.selection != selection:
        raise InvalidInputError(
            f"the cursor belongs to the selection {msgspec.json.encode(cursor.selection).decode()}, and "
            "would skip images of another: repeat that selection, or start without the cursor"
        )
    return cursor
