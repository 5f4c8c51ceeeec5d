"""A summit relay's record of the images whose manifests a single ledger has released to the other sites.

The marks are in memory, so no restart or old disk can bring back a state without them under one incarnation.
`publication.release` explains what they prove.
"""

import random

from polaris_relay.model.publication_messages import MarkReply, MarkRequest

MAX_MARK_COUNT = 20_000


class MarkWitness:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self._incarnation = rng.randbytes(16)
        self._marks: dict[str, bytes] = {}
        """By image ID, the ledger incarnation that asked for the mark first."""

    def handle_request(self, request: MarkRequest) -> MarkReply:
        if len(self._marks) >= MAX_MARK_COUNT:
            # Only a new incarnation may forget marks, because no earlier token names it.
            self._incarnation, self._marks = self._rng.randbytes(16), {}
        image_id, requester = request.image_id, request.requester
        is_first = image_id is not None and self._marks.setdefault(image_id, requester) == requester
        return MarkReply(image_id, requester, self._incarnation, is_first)
