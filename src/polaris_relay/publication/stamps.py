"""Incarnation tokens and stamps: proof that a process started before any vote on an image was possible.

A replica that an image's stamp names cannot have forgotten a vote on it, so it votes without recovering.

A token is its issuer's incarnation, one byte of flags, and the other incarnations that the issuer knew. A
token of release 0.3 is the incarnation alone. A stamp maps unique keys to tokens and to single incarnations.
What a stamp says stays true forever, so any node may store it, pass it on and merge it with another.
"""

import enum
from collections.abc import Iterable, Mapping

from blake3 import blake3

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.manifest import Stamp

INCARNATION_BYTES = 16
_MAX_TOKEN_BYTES = 4096
_TOKEN_KEY_PREFIX = "_"
"""No site or node name starts with it."""


class TokenFlag(enum.IntFlag):
    OUTAGE = 1
    """The primary site was unreachable. Every quorum of the image includes the summit, and in return the
    replicas of both processing sites vote on it without recovering."""
    NAMES_ALL_RELAYS = 2
    """The token also lists the incarnation of each summit relay. See `publication.release`."""


def encode_token(issuer: bytes, flags: TokenFlag, incarnations: Iterable[bytes]) -> bytes:
    return issuer + bytes([flags]) + b"".join(sorted(set(incarnations) - {issuer}))


def create_token_stamp(incarnation_token: bytes | None) -> Stamp:
    """Return the stamp that holds only `incarnation_token`. It is empty for a missing or malformed token."""
    size = len(incarnation_token or b"")
    has_flags = INCARNATION_BYTES < size <= _MAX_TOKEN_BYTES and size % INCARNATION_BYTES == 1
    if incarnation_token is None or not (has_flags or size == INCARNATION_BYTES):
        return {}
    return {_TOKEN_KEY_PREFIX + blake3(incarnation_token).hexdigest(4): incarnation_token}


def create_extension(config: ClusterConfig, incarnations: Mapping[str, bytes]) -> Stamp:
    """Return the stamp that names `incarnations`. A ledger of release 0.3 looks under its site's name."""
    sites = {config.list_ledgers(site)[0]: site for site in config.sites}
    return {sites.get(ledger, ledger): incarnation for ledger, incarnation in incarnations.items()}


def derive_supplementary_stamp(parent_stamp: Stamp) -> Stamp:
    """Return a stamp for an image that is sealed after the commit of the image that had `parent_stamp`.

    No client submits a supplementary image, so it never has an outage token, and any quorum may decide it.
    """
    no_issuer = bytes(INCARNATION_BYTES)
    return create_token_stamp(encode_token(no_issuer, TokenFlag(0), list_incarnations(parent_stamp)))


def list_incarnations(stamp: Stamp) -> set[bytes]:
    return {
        value[start : start + INCARNATION_BYTES]
        for value in stamp.values()
        for start in (0, *range(INCARNATION_BYTES + 1, len(value), INCARNATION_BYTES))
    }


def has_flag(stamp: Stamp, flag: TokenFlag) -> bool:
    return any(len(value) > INCARNATION_BYTES and value[INCARNATION_BYTES] & flag for value in stamp.values())


def requires_summit_vote(stamp: Stamp) -> bool:
    """An image without a token counts too, because another submission of it may have an outage token."""
    return not stamp or has_flag(stamp, TokenFlag.OUTAGE)


def grants_eligibility(stamp: Stamp, incarnation: bytes, *, is_summit: bool) -> bool:
    """Return whether an unrecovered replica with `incarnation` may vote on the image of `stamp`."""
    return (not is_summit and has_flag(stamp, TokenFlag.OUTAGE)) or incarnation in list_incarnations(stamp)
