"""The heartbeat by which the summit's ledgers know that a camera's watcher runs, and its lookup keys."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

WATCHERS_PATH = "/v1/watchers"
IMAGE_LOOKUPS_PATH = "/v1/image-lookups"
WATCHER_TIMEOUT_MULTIPLE = 5
"""A watcher is down after this many times `link_timeout_s` without a heartbeat. It sends one in each."""
COMPLETE_LOOKUP_KEY = "f" * 16
"""With this key, a lookup fails while the ledger may not know every saved image."""
_LOOKUP_KEYS_SEPARATOR = ";lookup="


_Message = Annotated[str, msgspec.Meta(max_length=2000)]


class WatcherProblems(msgspec.Struct, frozen=True, omit_defaults=True):
    error: _Message | None = None
    """A lasting failure to scan, journal, upload or write notices."""
    delay: _Message | None = None
    """Names a file that has stopped changing, and is still not complete or readable."""


class WatcherIdentity(msgspec.Struct, frozen=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=255)]
    directory: Annotated[str, msgspec.Meta(min_length=1, max_length=4096)]

    def __str__(self) -> str:
        return f"{self.host}:{self.directory}"


class WatcherHeartbeat(WatcherIdentity, frozen=True):
    problems: WatcherProblems = WatcherProblems()


class ImageLookup(msgspec.Struct, frozen=True):
    """Asks for the IDs of the images whose camera ID has one of `keys`."""

    keys: Annotated[
        list[Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{16}$")]], msgspec.Meta(max_length=256)
    ]


def list_digest_keys(file_digests: Iterable[bytes], max_count: int) -> list[str]:
    """Return the lookup keys of an image whose camera ID has none, such as one of release 0.5."""
    return sorted({digest[:8].hex() for digest in file_digests})[:max_count]


def format_camera_id(submission_id: str, lookup_keys: list[str]) -> str:
    """The manifests of every release since 0.5 keep a camera ID, so the keys survive the summit's loss."""
    return submission_id + _LOOKUP_KEYS_SEPARATOR + ",".join(lookup_keys) if lookup_keys else submission_id


def parse_camera_id(camera_id: str | None) -> tuple[str, list[str]]:
    """Return the submission ID and the lookup keys."""
    submission_id, _, keys = (camera_id or "").partition(_LOOKUP_KEYS_SEPARATOR)
    return submission_id, keys.split(",") if keys else []
