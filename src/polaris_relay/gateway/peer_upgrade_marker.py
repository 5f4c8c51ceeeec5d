"""Records across restarts whether every other gateway decodes version 3 of the cursor.

Invariant: with a store from release 0.7.0, a gateway counts silent peers as old until all have reported.
"""

import contextlib
from pathlib import Path


class PeerUpgradeMarker:
    """Every method may access the disk."""

    def __init__(self, directory: Path, *, is_store_empty: bool) -> None:
        """An empty store starts with the marker, because a new deployment need not start every gateway."""
        self._path = directory / "peers-upgraded"
        self._is_stored = self._path.exists()
        self.has_peer_without_sections = not (self._is_stored or is_store_empty)

    def record_peer_status(self, has_peer_without_sections: bool | None) -> None:
        """None keeps the previous value. The next call repeats a failed write."""
        if has_peer_without_sections is not None:
            self.has_peer_without_sections = has_peer_without_sections
        with contextlib.suppress(OSError):
            if self._is_stored and self.has_peer_without_sections:
                self._path.unlink(missing_ok=True)
            elif not (self._is_stored or self.has_peer_without_sections):
                self._path.touch()
            self._is_stored = not self.has_peer_without_sections
