"""The heartbeat by which the summit's ledgers know that a camera's watcher runs."""

from typing import Annotated

import msgspec

WATCHERS_PATH = "/v1/watchers"
WATCHER_TIMEOUT_MULTIPLE = 5
"""A watcher is down after this many times `link_timeout_s` without a heartbeat. It sends one in each."""


class WatcherIdentity(msgspec.Struct, frozen=True):
    host: Annotated[str, msgspec.Meta(min_length=1, max_length=255)]
    directory: Annotated[str, msgspec.Meta(min_length=1, max_length=4096)]

    def __str__(self) -> str:
        return f"{self.host}:{self.directory}"
