"""Limits what a summit relay pushes to what the processing sites are publishing.

An image takes a credit with its first file, and returns it with its batch. An image without a credit stays on
the summit's disk until the ledger of a site requests it, which that ledger does as it has capacity.
"""

import math

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole, ObjectKey
from polaris_relay.protocol.flow_control import MAX_WINDOW_FILES, ImageWindow


class PushCredits:
    def __init__(self, config: ClusterConfig, site: str) -> None:
        self._timeout_s = config.settings.deadline_s
        relay_count = len(config.list_nodes(site, NodeRole.RELAY))
        self._pushed: ImageWindow[ObjectKey] = ImageWindow(math.ceil(MAX_WINDOW_FILES / relay_count))
        self._withheld: ImageWindow[ObjectKey] = ImageWindow()
        self._expiry_times: dict[ObjectKey, float] = {}
        """In ascending order. They cover a lost ImageResolved, and an image that never gets a batch."""

    def admit_file(self, key: ObjectKey, instrument: str, now: float) -> bool:
        """Return whether to push a new file. No image overtakes a withheld one of its instrument."""
        is_admitted = key in self._pushed or (
            self._pushed.has_room(instrument) and not self._withheld.has_instrument(instrument)
        )
        (self._pushed if is_admitted else self._withheld).add_files(key, instrument, 1)
        self._expiry_times.setdefault(key, now + self._timeout_s)
        return is_admitted

    def return_credit(self, key: ObjectKey) -> None:
        self._pushed.remove_image(key)
        self._withheld.remove_image(key)
        self._expiry_times.pop(key, None)

    def handle_tick(self, now: float) -> None:
        while (key := next(iter(self._expiry_times), None)) and self._expiry_times[key] <= now:
            self.return_credit(key)
