"""The values that the gateway's main process hands to its stream workers."""

import math
import time
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol, Self

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.manifest import Exposure, get_exposure_index
from polaris_relay.model.programs import PRIVATE_REFERENCE_ID
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import get_batch_inputs
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.security.access import EMPTY_CONFIG, PUBLIC, is_reference_visible

UPDATE_INTERVAL_S = 0.25
"""The longest time between two updates of a worker, so that each process notices when the other hangs."""


class ServedBatch(msgspec.Struct, frozen=True):
    """A CommittedBatch without its file list."""

    sequence: SequenceNumber
    data: bytes
    digest: str
    reference_id: str | None
    """As every subscriber may see it, because all tokens share the payloads."""
    pipeline_id: str | None
    field: str | None
    instrument: str | None
    processing_site: str
    publication_time: float
    readout_time: float
    readout_monotonic: float
    """On this host's monotonic clock, which its processes share."""
    load_monotonic: float
    """When the main process received the batch, or read it from the store."""
    exposure: Exposure
    reference_exposure: Exposure | None
    """None unless the reference has a program."""
    exposure_index: int = 0

    @classmethod
    def from_batch(
        cls, batch: CommittedBatch, readout_monotonic: float, config: ClusterConfig = EMPTY_CONFIG
    ) -> Self:
        manifest = batch.manifest
        times = batch.publication_time, manifest.exposure.readout_time, readout_monotonic
        inputs = get_batch_inputs(manifest)
        labels = manifest.exposure.field, manifest.exposure.instrument
        reference = manifest.reference_exposure or None
        is_named = is_reference_visible(config, PUBLIC, manifest.exposure, reference)
        reference_id = inputs.reference_id if is_named else inputs.reference_id and PRIVATE_REFERENCE_ID
        origin = reference_id, inputs.pipeline_id, *labels, batch.processing_site
        exposures = manifest.exposure, reference, get_exposure_index(manifest)
        return cls(manifest.sequence, batch.data, batch.digest, *origin, *times, time.monotonic(), *exposures)

    @property
    def identity(self) -> tuple[object, ...]:
        """Every value on which the batch's bytes in a stream depend."""
        labels = self.reference_id, self.pipeline_id, self.field, self.instrument, self.processing_site
        return self.digest, *labels, self.exposure.program, self.publication_time, self.readout_time

    @property
    def age_s(self) -> float:
        return time.monotonic() - self.readout_monotonic


class Arrival(NamedTuple):
    sequence: SequenceNumber
    arrival_monotonic: float
    deadline_monotonic: float | None
    """None if the batch arrived late."""


class Advertisement(msgspec.Struct, frozen=True):
    """The fields of a Heartbeat that have these names."""

    gateway_urls: list[str] = []
    standby_urls: list[str] = []
    load: int = 0
    gateway_loads: list[int | None] = []

    def map_urls(self, urls: dict[str, str]) -> "Advertisement":
        """Replace each URL with its value in `urls`, and omit the gateways that have none."""
        loads = zip(self.gateway_urls, self.gateway_loads, strict=True)
        return Advertisement(
            [urls[url] for url in self.gateway_urls if url in urls],
            [urls[url] for url in self.standby_urls if url in urls],
            self.load,
            [load for url, load in loads if url in urls],
        )


class GatewayState(msgspec.Struct, frozen=True):
    held: SequenceSet = EMPTY_SEQUENCES
    known: SequenceSet = EMPTY_SEQUENCES
    """Batches known to be committed, including those that this gateway has yet to fetch."""
    fresh: SequenceSet = EMPTY_SEQUENCES
    """Held batches that are within their deadline."""
    revoked_token_ids: frozenset[str] = frozenset()
    evidence_expiry_time: float = -math.inf
    """On this host's monotonic clock. The state of a paused or blocked process thus expires by itself."""
    partial_evidence_expiry_time: float = -math.inf
    knows_old_epochs: bool = False
    """Whether the gateway has been current with its present disk. Until then, any epoch may be unknown."""
    has_old_peer: bool = False
    """Whether a node runs release 0.6.0, whose gateways cannot decode a cursor with a sketch of ranges."""
    has_peer_without_sections: bool = False
    """Whether a gateway runs release 0.7.0, which cannot decode version 3 of the cursor."""
    quiet_time_s: int = 0
    recent: SequenceSet = EMPTY_SEQUENCES
    """The held batches that were published after the Unix time `quiet_time_s`."""
    has_summit_contact: bool = True
    is_writable: bool = True
    """False while the batch store's commits fail."""
    is_ready: bool = False
    advertisement: Advertisement = msgspec.field(default_factory=Advertisement)
    program_epochs: dict[Exposure, frozenset[int]] = {}
    """By the result of `extract_terms`, the epochs of `known` whose images have a program."""
    withheld_terms: frozenset[Exposure] = frozenset()
    """At an edge site, the terms of the committed batches that `known` omits."""

    @property
    def is_current(self) -> bool:
        """Whether `known` has every committed batch, except for those of the last few seconds."""
        return time.monotonic() < self.evidence_expiry_time

    @property
    def is_receiving(self) -> bool:
        """Whether new batches arrive. Unless `is_current`, an earlier one may be unknown."""
        return time.monotonic() < max(self.evidence_expiry_time, self.partial_evidence_expiry_time)


class StateChanges(NamedTuple):
    fields: dict[str, Any]
    """The new values. That of `held` or `known` is from `SequenceSet.list_changes`."""


class StoreSnapshot(msgspec.Struct, frozen=True):
    """What the query process must know besides the batch store's committed files."""

    durable: SequenceSet
    unstored_headers: list[BatchHeader]
    """Of the batches that a failing disk has left in memory."""
    missing_count: int
    """Batches that were known when the query arrived, and are not durable here."""
    unfetched_count: int
    """Those of `missing_count` that are not in memory either."""
    is_current: bool


def explain_incompleteness(is_current: bool, missing_count: int) -> str | None:
    """Return why an answer of the gateway may lack a committed batch, or None if it cannot."""
    if missing_count:
        return f"this gateway has yet to fetch or store {missing_count:,} batches"
    if is_current:
        return None
    return (
        "this gateway may lack batches, because it is cut off from the others, or a site has restarted "
        "while another is absent (see `polaris attest --help`)"
    )


class UpdateReceiver(Protocol):
    async def apply_update(
        self,
        state: GatewayState | StateChanges | None,
        fresh_batches: list[ServedBatch],
        preview: ServedBatch | None = None,
        arrivals: Sequence[Arrival] = (),
    ) -> dict[str, int]:
        """Adopt `state` (None if unchanged), and return the counter increments since the previous call.

        `preview` is a batch that may be committed soon. It can be encoded, and must not be sent.
        `arrivals` also has the batches that are late, or that did not fit into `fresh_batches`.
        """
