"""The record by which a supplementary image retracts the alerts of earlier images of its exposure."""

import unicodedata

import msgspec

from polaris_relay.model.errors import InvalidInputError

MAX_REASON_LENGTH = 1000
_FORBIDDEN_CATEGORIES = {"Cc", "Cs", "Zl", "Zp"}
"""Control characters, line separators, and the surrogates that stand for undecodable bytes."""


class Withdrawal(msgspec.Struct, frozen=True):
    image_ids: tuple[str, ...]
    """The withdrawn image, followed by the supplementary images that had completed it."""
    reason: str

    @property
    def image_id(self) -> str:
        return self.image_ids[0]

    def __str__(self) -> str:
        return f"withdraws {', '.join(self.image_ids)}: {self.reason}"


def explain_possible_withdrawal(image_id: str, incompleteness: str) -> str:
    """Return the warning of a gateway that knows no withdrawal of the image, and may lack batches."""
    return f"image {image_id} may be withdrawn: {incompleteness}"


def validate_reason(reason: str) -> str:
    """Return `reason` without surrounding whitespace. Raises InvalidInputError."""
    if not 0 < len(reason := reason.strip()) <= MAX_REASON_LENGTH:
        raise InvalidInputError(
            f"invalid withdrawal reason: expected 1 to {MAX_REASON_LENGTH} characters, got {len(reason)}"
        )
    if invalid := [item for item in reason if unicodedata.category(item) in _FORBIDDEN_CATEGORIES]:
        raise InvalidInputError(
            f"invalid withdrawal reason: expected one line of UTF-8 text, got the character {invalid[0]!a}"
        )
    return reason
