"""The heartbeat by which the summit's ledgers know that a camera's watcher runs, and whether it submits."""

from typing import Annotated

import msgspec

WATCHERS_PATH = "/v1/watchers"
WATCHER_TIMEOUT_MULTIPLE = 5
"""A watcher is down after this many times `link_timeout_s` without a heartbeat. It sends one in each."""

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
    journal_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """A digest of the journal's path, which only one running watcher of a host can have."""
