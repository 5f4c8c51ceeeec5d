"""What an audit observes, beyond the RunRecord of a scenario. Times are seconds since the run started."""

from typing import Literal

import msgspec

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.testbed.audit.schedule import Fault
from polaris_relay.testbed.scenario.record import RunRecord


class InjectedFault(msgspec.Struct, frozen=True):
    fault: Fault
    start_s: float
    stop_s: float


class CopyReport(msgspec.Struct, frozen=True):
    """A reply that claims copies of an image, and what was on disk when it arrived."""

    claim: Literal["ingested", "saved", "held"]
    image_id: str
    site: str
    """The site that replied."""
    time_s: float
    holders: list[str]
    """The sites that had the camera's bytes. For "held", only `site` is inspected."""
    is_evicted_after_request: bool = False
    """Whether `site` had the bytes until an eviction between the status request and their comparison."""


class ReferenceRecord(msgspec.Struct):
    field: str
    submitted_s: float
    distributed_s: float | None = None
    verified_sites: list[str] = []


class BatchRecord(msgspec.Struct):
    """A committed batch as the ledgers store it at the end of the run."""

    digest: str
    field: str | None
    reference_id: str | None
    sites: list[str]
    """The sites whose ledger has exactly this batch for the image."""
    wrong_detectors: dict[str, DetectorStatus]
    """The detectors whose result differs from a pipeline run on the camera's own files."""


class NodeRecord(msgspec.Struct):
    restart_count: int
    """Exits that the audit did not request."""
    fatal_messages: list[str]
    """Log lines of level CRITICAL."""


class AuditRecord(msgspec.Struct):
    run: RunRecord
    faults: list[InjectedFault] = []
    copy_reports: list[CopyReport] = []
    references: dict[str, ReferenceRecord] = {}
    batches: dict[str, BatchRecord] = {}
    nodes: dict[str, NodeRecord] = {}
