"""Messages that gateways exchange with relays (cutouts) and with all nodes (revocations)."""

from typing import Final

import msgspec

from polaris_relay.model.manifest import DetectorTask
from polaris_relay.protocol.network import Message

PENDING_IMAGES_PATH: Final = "/v1/pending-images"
"""POST to a ledger. Takes a gateway's SequenceSet, and returns the Exposure of each other science image."""
CUTOUT_KINDS: Final = ("science", "reference", "difference")
CutoutFiles = tuple[bytes, bytes, bytes]
"""The FITS files of one alert, in the order of CUTOUT_KINDS."""
AlertPosition = tuple[int, float, float]
"""Image extension index, x and y."""


class CutoutRequest(Message, frozen=True):
    """Gateway to relay. With no positions, it only asks whether the relay holds both files of `task`.

    An edge gateway sends it to a gateway, which answers as a relay does.
    """

    request_id: int
    task: DetectorTask
    positions: tuple[AlertPosition, ...]


class CutoutReply(Message, frozen=True):
    request_id: int
    cutouts: list[CutoutFiles] | None
    """None if this relay cannot compute them."""
    error: str | None = None
    """Set if no relay can, because the files are not usable images."""


class GatewayStatus(msgspec.Struct, frozen=True):
    load: int
    is_current: bool
    cursor_version: int = 2
    """The highest that the sender decodes."""


class RevocationQuery(Message, frozen=True):
    """Periodically, from a gateway to every node, and from a ledger to its site and the other ledgers."""

    digest: bytes
    """Of the token IDs that the sender knows to be revoked."""
    status: GatewayStatus | None = None
    """Between gateways, the query is also the heartbeat."""
    generations: dict[str, int] = msgspec.field(default_factory=dict)
    """Of the nodes that the sender knows to be replaced. Empty if the sender is a gateway."""
    grown_sites: frozenset[str] = frozenset()
    """The sites that the sender has seen to vote with three ledgers."""

    @property
    def is_heartbeat(self) -> bool:
        return self.status is not None


class RevocationUpdate(Message, frozen=True):
    revocations: list[str]
    """Signed, so the receiver need not trust the sender."""
    is_complete: bool
    """`revocations` is the sender's whole set, and the receiver returns those that it lacks."""
    generations: dict[str, int] = msgspec.field(default_factory=dict)
    """As in RevocationQuery."""
