"""Observing programs: their names, and the terms that an image records. `security.access` applies them."""

import re
from typing import Annotated

import msgspec

from polaris_relay.model.errors import InvalidInputError

MAX_EMBARGO_HOURS = 1e6
"""Stands for an embargo without an end, because JSON has no infinity."""
MAX_PROGRAMS_PER_PRINCIPAL = 64
"""Keeps a token within the size limit of an HTTP header."""
UNASSIGNED_PROGRAM = "unassigned"
"""Of watched files that name no instrument, and so may be of one that has a program."""
PRIVATE_REFERENCE_ID = "(private)"
"""Replaces the name of a reference that the recipient may not see. It is not a valid ID."""
_NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9._+-]{0,63}\Z"

ProgramName = Annotated[str, msgspec.Meta(pattern=_NAME_PATTERN)]


class ProgramTerms(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a summit ledger records at the first declaration of an image that has a program."""

    start_time: float
    """When the embargo begins, by the clocks of that ledger and the other sites.

    No value from the camera affects it.
    """
    embargo_hours: float = 0.0
    private_alerts: bool | None = None
    revision: int = 0
    """These three are from the ledger's `[programs.NAME]` table. `private_alerts` is None without one."""


def validate_program_name(name: str) -> str:
    if not re.search(_NAME_PATTERN, name):
        raise InvalidInputError(
            f"invalid program name {name[:80]!a}: expected 1 to 64 letters, digits, '.', '_', '+' and '-', "
            "starting with a letter or a digit"
        )
    return name


def parse_program_names(text: str) -> frozenset[str]:
    """Parse the comma-separated value of `--programs`."""
    names = frozenset(validate_program_name(part.strip()) for part in text.split(","))
    if len(names) > MAX_PROGRAMS_PER_PRINCIPAL:
        raise InvalidInputError(f"too many programs: count={len(names)} limit={MAX_PROGRAMS_PER_PRINCIPAL}")
    return names
