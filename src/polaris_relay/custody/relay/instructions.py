"""What a relay's state machines ask their driver to do.

The driver may run instructions concurrently and finish them in any order. It passes each result to the
instruction's `callback`, with the current time. An instruction that fails gets no callback, except RunTask,
ConfirmShare and DeleteFiles.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass

from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask, Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import Share, ShareRule
from polaris_relay.protocol.custody_messages import FileCustody, Urgency


@dataclass(frozen=True)
class LookUpCustody:
    files: list[FileKey]
    callback: Callable[[list[FileCustody], float], None]
    accepts_transit: bool = True
    """Whether blocks in the transit cache count."""
    request_key: Hashable = None
    """Identifies a request that is repeated until it succeeds.

    The driver may omit the files that an unfinished look-up with the same key covers, so that the repeats
    do not accumulate in an overloaded relay.
    """
    is_for_archiving: bool = False
    """No alert waits for the answer, so other look-ups go first."""


@dataclass(frozen=True)
class VerifyFile:
    """Read the file from disk again. The result is False if it is damaged or absent."""

    file: FileKey
    callback: Callable[[bool, float], None]


@dataclass(frozen=True)
class ConfirmShare:
    """Store the manifest, check which of its files are held, and claim those."""

    manifest: Manifest
    verify: bool
    candidates: dict[ShareRule, RangeSet]
    """This relay's share under each rule that the claim may name."""
    callback: Callable[[Share, float], None]


@dataclass(frozen=True)
class LoadManifest:
    sequence: SequenceNumber
    callback: Callable[[Manifest | None, float], None]


@dataclass(frozen=True)
class DeleteFiles:
    files: list[FileKey]
    evicted: SequenceSet
    """Recorded as evicted before any file is deleted."""
    callback: Callable[[float], None]


@dataclass(frozen=True)
class RunTask:
    """The result is the pipeline's, or the input file that is unusable, or None after any other failure."""

    task: DetectorTask
    urgency: Urgency
    start_time: float
    """The runs that wait for a worker start in the order of this time."""
    callback: Callable[[DetectorResult | FileKey | None, float], None]


Instruction = LookUpCustody | VerifyFile | ConfirmShare | LoadManifest | DeleteFiles | RunTask
