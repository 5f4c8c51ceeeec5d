"""The partner of an image, which is the site that commits it with the summit, and the token that names it.

A token is the incarnation of the issuing ledger and one byte of flags. The flags of release 0.4 use other
bits, and a token of release 0.3 has none, so neither names a partner.
"""

import enum

INCARNATION_BYTES = 16


class Partner(enum.StrEnum):
    """The values are those of the site's SiteRole."""

    STANDBY = "standby"
    PRIMARY = "primary"


_FLAGS = {Partner.STANDBY: b"\x04", Partner.PRIMARY: b"\x08"}


def encode_token(incarnation: bytes, partner: Partner) -> bytes:
    return incarnation + _FLAGS[partner]


def decode_partner(token: bytes | None) -> Partner | None:
    """Return the partner that `token` names, or None for a missing, older or malformed token."""
    flags = (token or b"")[INCARNATION_BYTES:]
    return next((partner for partner in Partner if _FLAGS[partner] == flags), None)
