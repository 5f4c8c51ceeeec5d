"""Names and digests of custody objects and their files.

An ObjectKey or FileKey validates itself on construction and on decoding, so its names are safe path
components wherever one exists.
"""

import enum
import re
from typing import Annotated

import msgspec

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.ranges import RangeSet

BLOCK_BYTES = 64 * 1024
"""Unit of verification and resumption. One block occupies a 10 Mb/s link for 52 ms."""
BLOCK_DIGEST_BYTES = 16
"""Length of the digest of one block. See `protocol.block_digests`."""
MAX_FILE_BYTES = 64 * 1024**3
MAX_FILE_NAME_BYTES = 200
DIGEST_BYTES = 32

Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]
"""BLAKE3 digest of a whole file."""

_IDENTIFIER_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._+-]{0,127}")


def validate_identifier(value: str, parameter: str) -> None:
    if not _IDENTIFIER_PATTERN.fullmatch(value):
        raise InvalidInputError(
            f"invalid {parameter} {value[:140]!r}: expected 1 to 128 letters, digits, '.', '_', '+' or '-', "
            "starting with a letter or digit"
        )


def validate_file_name(name: str) -> None:
    is_component = name not in ("", ".", "..") and "/" not in name and "\\" not in name
    if not (is_component and name.isprintable() and len(name.encode()) <= MAX_FILE_NAME_BYTES):
        raise InvalidInputError(
            f"invalid file name {name[:220]!r}: expected one printable path component "
            f"of at most {MAX_FILE_NAME_BYTES} bytes"
        )


def parse_digest(text: str) -> bytes:
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise InvalidInputError(f"invalid digest {text[:80]!r}: expected 64 hexadecimal digits")
    return bytes.fromhex(text)


class NodeRole(enum.StrEnum):
    RELAY = "relay"
    LEDGER = "ledger"
    GATEWAY = "gateway"


class ObjectKind(enum.StrEnum):
    IMAGE = "image"
    REFERENCE = "reference"


class ObjectKey(msgspec.Struct, frozen=True, order=True, array_like=True, cache_hash=True):
    kind: ObjectKind
    object_id: str

    def __post_init__(self) -> None:
        if not _IDENTIFIER_PATTERN.fullmatch(self.object_id):  # Runs for each file of each message.
            validate_identifier(self.object_id, f"{self.kind} ID")

    def __str__(self) -> str:
        return f"{self.kind}/{self.object_id}"


class FileKey(msgspec.Struct, frozen=True, order=True, array_like=True, cache_hash=True):
    """Names exact bytes: two files with one name and different digests are different files."""

    object_key: ObjectKey
    name: str
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_FILE_BYTES)]
    digest: Digest

    def __post_init__(self) -> None:
        validate_file_name(self.name)

    def __str__(self) -> str:
        return f"{self.object_key}/{self.name}"

    @property
    def block_count(self) -> int:
        """An empty file has one empty block, so that it is transferred like any other."""
        return max(1, -(-self.size // BLOCK_BYTES))

    @property
    def all_blocks(self) -> RangeSet:
        return RangeSet.from_range(0, self.block_count)
