"""A ledger's one record of an image that has no batch yet.

ImageTracker opens and closes it, PinResolver checks its reference, and Publisher collects its results.
"""

import enum
import math
from dataclasses import dataclass, field

from polaris_relay.model.api import Stage
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.publication.assembly import ImageResults
from polaris_relay.publication.failover import FailoverReason


class ImageState(enum.StrEnum):
    FRESH = "fresh"
    """The image has no batch here and can still meet its deadline. It is open."""
    LATE = "late"
    """The image has no batch here and is past its deadline. It is open."""
    QUEUED = "queued"
    """The image has no batch here and is not open. It waits for a credit or, if late, for its files."""
    COMMITTED = "committed"
    """This ledger has stored the batch of this manifest."""
    SUPERSEDED = "superseded"
    """The image was submitted twice, and its batch belongs to the other manifest."""


class WaitCause(enum.Enum):
    """Why an open image makes no progress, and so holds no credit."""

    PIPELINE = enum.auto()
    REFERENCE = enum.auto()
    FILES = enum.auto()
    VOTES = enum.auto()
    """The summit must first read the votes of an absent site, or be attested."""
    TIMEOUT = enum.auto()
    """No cause is known, and its credit has expired."""


@dataclass(eq=False)
class OpenImage:
    manifest: BatchManifest
    """As it was sealed."""
    state: ImageState
    open_time: float

    wait_cause: WaitCause | None = None
    suspension_time: float = math.inf
    """If it was open before, a time by which it had been closed."""
    waiting_reason: str | None = None
    """Why the reference cannot be checked now."""
    inputs: SequenceSet = EMPTY_SEQUENCES
    """The manifests of the other objects whose files the batch needs."""

    resolved: BatchManifest | None = None
    """At a processing site, the manifest with the checked reference. Only this one is published."""
    resolution_time: float = 0.0
    """When the reference was first checked."""
    readout_monotonic: float = 0.0
    results: ImageResults = field(init=False)
    batch_data: bytes | None = None
    """The encoding of `results`, once it has been needed."""
    request_time: float = -math.inf
    """When the missing results were last requested."""
    has_new_inputs: bool = False
    """Whether a file of the reference has arrived since then."""
    failover_reason: FailoverReason | None = None
    """At the standby site, why it no longer waits for the primary."""
    is_offered: bool = False
    stages: set[Stage] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.total_bytes = self.manifest.total_bytes
        self.results = ImageResults(self.open_time)

    @property
    def batch_manifest(self) -> BatchManifest:
        return self.resolved or self.manifest
