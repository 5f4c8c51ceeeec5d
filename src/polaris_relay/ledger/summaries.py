"""Summaries of objects from immutable values, so that a query process can compute those of a listing."""

from collections.abc import Callable
from dataclasses import dataclass

from polaris_relay.ledger.inventories import has_saved_copies
from polaris_relay.model.api import BatchSummary, CopyState, ObjectSummary
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.storage.catalog import Catalog, CatalogRow


@dataclass(frozen=True)
class SiteCopies:
    """The sets of one site's inventory that decide the state of its copies."""

    receipts: SequenceSet
    unavailable: SequenceSet
    evicted: SequenceSet

    def get_state(self, sequences: list[SequenceNumber]) -> CopyState:
        lacking = [sequence for sequence in sequences if sequence not in self.receipts]
        if not sequences or any(s not in self.unavailable and s not in self.evicted for s in lacking):
            return CopyState.MISSING
        if any(sequence in self.evicted for sequence in lacking):
            return CopyState.EVICTED
        return CopyState.UNKNOWN if lacking else CopyState.HELD


def get_copy_states(
    copies: dict[str, SiteCopies | None], sequences: list[SequenceNumber]
) -> dict[str, CopyState]:
    return {site: sets.get_state(sequences) if sets else CopyState.UNKNOWN for site, sets in copies.items()}


def is_saved(
    copies: dict[str, SiteCopies | None], sequences: list[SequenceNumber], *, is_confirmed: bool
) -> bool:
    """Whether the sites that answer now have saved the object with the manifests `sequences`.

    `is_confirmed` means that the object can have no further manifest which this ledger lacks.
    """
    return is_confirmed and has_saved_copies((sets.receipts for sets in copies.values() if sets), sequences)


@dataclass(frozen=True)
class CustodySnapshot:
    copies: dict[str, SiteCopies | None]
    """By site. None for one that is unreachable."""
    single_manifests: SequenceSet
    """The manifests that are their object's only one, and list every declared file."""
    unconfirmed: SequenceSet
    """The manifests whose image is not saved whatever its copies, because it may have further files."""

    def is_self_contained(self, row: CatalogRow) -> bool:
        """Whether the summary of the row's object depends on no other manifest."""
        return row.sequence in self.single_manifests and not is_supplement_id(row.object_key.object_id)

    def summarize_row(
        self, row: CatalogRow, get_batch: Callable[[str], BatchSummary | None]
    ) -> ObjectSummary:
        key = row.object_key
        batch = get_batch(key.object_id) if key.kind is ObjectKind.IMAGE else None
        copies = get_copy_states(self.copies, [row.sequence])
        saved = is_saved(self.copies, [row.sequence], is_confirmed=row.sequence not in self.unconfirmed)
        return ObjectSummary(
            key, row.exposure, row.total_bytes, copies, saved, batch, has_detectors=row.has_detectors
        )


def list_object_rows(
    catalog: Catalog, kind: ObjectKind, since: float | None, until: float | None, limit: int
) -> list[CatalogRow]:
    """Return one row for each of the newest `limit` objects. An object can have several manifests."""
    row_limit = limit
    while True:
        rows = catalog.list_objects(kind, since, until, row_limit)
        rows_by_key: dict[ObjectKey, CatalogRow] = {}
        for row in rows:
            rows_by_key.setdefault(row.object_key, row)
        if len(rows_by_key) >= limit or len(rows) < row_limit:
            return list(rows_by_key.values())[:limit]
        row_limit *= 2


def select_newest(summaries: list[ObjectSummary], limit: int) -> list[ObjectSummary]:
    return sorted(summaries, key=lambda summary: -summary.exposure.readout_time)[:limit]
