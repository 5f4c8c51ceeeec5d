"""The partner of an image, which is the site that commits it with the summit, and the commit token.

A token is the incarnation of the issuing ledger, one byte that names the partner, and the incarnations of the
issuer's siblings. The tokens of releases 0.3 and 0.4 lack that byte or use other bits, and name nothing.
"""

import enum
from collections.abc import Iterable

from msgspec import UNSET, UnsetType

INCARNATION_BYTES = 16
_SIBLINGS_OFFSET = INCARNATION_BYTES + 1
_TOKEN_SIZES = tuple(_SIBLINGS_OFFSET + sibling_count * INCARNATION_BYTES for sibling_count in range(3))


class Partner(enum.StrEnum):
    """The values are those of the site's SiteRole."""

    STANDBY = "standby"
    PRIMARY = "primary"

    @property
    def other(self) -> "Partner":
        return Partner.PRIMARY if self is Partner.STANDBY else Partner.STANDBY


_FLAGS = {Partner.STANDBY: b"\x04", Partner.PRIMARY: b"\x08"}


def encode_token(incarnation: bytes, partner: Partner, sibling_incarnations: Iterable[bytes] = ()) -> bytes:
    return incarnation + _FLAGS[partner] + b"".join(sibling_incarnations)


def decode_partner(token: bytes | None) -> Partner | None:
    """Return the partner that `token` names, or None for a missing, older or malformed token."""
    if token is None or len(token) not in _TOKEN_SIZES:
        return None
    flags = token[INCARNATION_BYTES:_SIBLINGS_OFFSET]
    return next((partner for partner in Partner if _FLAGS[partner] == flags), None)


def decode_incarnations(token: bytes | None) -> tuple[bytes, ...] | UnsetType:
    """Return the incarnations that `token` names, or UNSET for a missing, older or malformed token."""
    if token is None or decode_partner(token) is None:
        return UNSET
    offsets = 0, *range(_SIBLINGS_OFFSET, len(token), INCARNATION_BYTES)
    return tuple(token[offset : offset + INCARNATION_BYTES] for offset in offsets)
