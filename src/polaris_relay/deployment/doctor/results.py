"""The outcome of one check."""

import enum

import msgspec


class Severity(enum.StrEnum):
    OK = "ok"
    WARNING = "warning"
    """The cluster runs, with less speed or redundancy."""
    ERROR = "error"
    """A node cannot start or cannot do its job."""


class CheckResult(msgspec.Struct, frozen=True):
    check: str
    subject: str
    severity: Severity
    detail: str
    """What was found and, unless it is OK, how to correct it."""
