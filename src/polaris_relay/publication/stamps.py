"""Stamps: proof that a voter's process started before any vote on an image was possible.

A voter that a stamp names cannot have forgotten a vote on that image, so it votes without recovering.

Invariants:
- The summit stamps only an image whose token is its own incarnation, so no earlier process has sent it.
- The summit stamps an image once, when its manifest first leaves, with incarnations that it has received.
"""

from polaris_relay.model.manifest import Stamp


class StampRegistry:
    """Held in memory only: a stamp that is lost delays its image until the voters have recovered."""

    def __init__(self, site: str, incarnation: bytes) -> None:
        self._site = site
        self._incarnation = incarnation
        self._incarnations: Stamp = {site: incarnation}
        self._unsent_ids: set[str] = set()
        self._stamps: dict[str, Stamp] = {}

    def record_incarnation(self, site: str, incarnation: bytes) -> None:
        self._incarnations[site] = incarnation

    def register_token(self, image_id: str, token: bytes | None) -> None:
        if token == self._incarnation and image_id not in self._stamps:
            self._unsent_ids.add(image_id)

    def issue_stamp(self, image_id: str) -> None:
        """Stamp `image_id` if it has a valid token and this is the first call."""
        if image_id in self._unsent_ids:
            self._unsent_ids.remove(image_id)
            self._stamps[image_id] = dict(self._incarnations)

    def get_stamp(self, image_id: str) -> Stamp | None:
        return self._stamps.get(image_id)

    def record_stamp(self, image_id: str, stamp: Stamp | None) -> None:
        if stamp is not None:
            self._stamps[image_id] = stamp

    def names_this_voter(self, image_id: str) -> bool:
        return self._stamps.get(image_id, {}).get(self._site) == self._incarnation

    def remove_image(self, image_id: str) -> None:
        self._unsent_ids.discard(image_id)
        self._stamps.pop(image_id, None)
