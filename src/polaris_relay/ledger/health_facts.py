"""The figures of a ledger's status that say why images wait, or are at risk."""

import itertools

from polaris_relay.ledger.acquisition import Acquisition
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.ledger.inventories import SAVED_COPY_COUNT
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import group_by_count, join_sequences
from polaris_relay.storage.space import get_capacity_for_burst, get_reserved_bytes, is_needed_for_alerts

_MAX_NAMED_IMAGES = 5
_STARTUP_GRACE_S = 10.0
"""The nodes of a site that starts need up to this much longer than its ledger."""


def list_image_ids(core: LedgerCore, sequences: SequenceSet, submissions: list[Submission]) -> list[str]:
    """Return the IDs of the first images, which are the hardest to find among later ones."""
    manifests = filter(None, map(core.manifests.get_manifest, itertools.islice(sequences, _MAX_NAMED_IMAGES)))
    keys = [item.object_key for item in manifests] + [item.object_key for item in submissions]
    return list(dict.fromkeys(key.object_id for key in keys))[:_MAX_NAMED_IMAGES]


def is_awaiting_reports(core: LedgerCore, now: float) -> bool:
    """Whether the ledger has just started, and cannot know yet what its site holds."""
    return not core.holdings.has_all_relays and now < core.context.start_time + _STARTUP_GRACE_S


def is_copying_batches(core: LedgerCore, now: float) -> bool:
    """Whether an image may lack its batch only here, because the ledger may have lost its disk."""
    if now < core.context.start_time + _STARTUP_GRACE_S:
        return True
    has_source = bool(core.inventories.reachable_sites) and not core.publisher.is_recovered
    return has_source and bool(core.publisher.known_sequences - core.batches.sequences)


def count_relay_objects(core: LedgerCore, relay: str) -> int | None:
    """Return `NodeStatus.object_count`. An object counts until the relay has said that it has no file."""
    unsealed_keys = core.ingest.list_unsealed_keys(relay) if core.ingest else []
    if relay not in core.holdings.reports or unsealed_keys is None:
        return None
    sequences = core.holdings.find_possible_shares(relay) | core.offers.find_unknown_manifests()
    return len(sequences) + len(unsealed_keys)


def find_unavailable_images(core: LedgerCore) -> SequenceSet:
    """Return the images that lack files because a relay does not answer."""
    if core.holdings.has_all_relays:
        return EMPTY_SEQUENCES
    unavailable = core.holdings.unavailable - core.holdings.awaiting_object_store
    return (unavailable & core.manifests.images) - core.images.superseded


def count_unsaved_images(core: LedgerCore, unavailable: SequenceSet) -> int:
    """Return how many of `unavailable` are complete at too few reachable sites to count as saved."""
    receipts = (peer.receipts for peer in core.inventories.list_reachable_inventories())
    return len(join_sequences(group_by_count(unavailable, receipts)[:SAVED_COPY_COUNT]))


def explain_space_shortage(core: LedgerCore, acquisition: Acquisition) -> str | None:
    """Name a missing file that its relay would refuse, by the rule that the relay applies."""
    context, reports, manifest = core.context, core.holdings.reports, acquisition.manifest
    uses_reserve = is_needed_for_alerts(acquisition.urgency)
    usable_sizes = {
        relay: report.free_bytes - (0 if uses_reserve else get_reserved_bytes(report.capacity_bytes))
        for relay, report in reports.items()
    }
    if not reports or manifest.total_bytes <= min(usable_sizes.values()):
        return None
    missing_files = set(core.acquirer.list_missing_files(manifest.sequence))
    entries = (entry for entry in manifest.entries if entry.file in missing_files)
    for relay, files in context.placement.assign_files(context.site, entries, reports).items():
        if (file := max(files, key=lambda file: file.size)).size > usable_sizes[relay]:
            return (
                f"{relay} has space for {max(usable_sizes[relay], 0) / 1e6:,.6g} MB, "
                f"and {file.name} of {manifest.object_key} needs {file.size / 1e6:,.6g} MB"
            )
    return None


def find_space_shortage(core: LedgerCore) -> str | None:
    """Every object becomes the first of its window in time, so the others need no check."""
    reports, expected_bytes = core.holdings.reports.values(), core.holdings.expected_bytes
    required_bytes = get_capacity_for_burst(expected_bytes)
    capacity_bytes, free_bytes = sum(r.capacity_bytes for r in reports), sum(r.free_bytes for r in reports)
    if reports and expected_bytes > free_bytes and required_bytes > capacity_bytes:
        return (
            f"the declared images need {expected_bytes / 1e6:,.6g} MB, and wait for evictions. Such a burst "
            f"needs a capacity of {required_bytes / 1e6:,.0f} MB instead of {capacity_bytes / 1e6:,.0f} MB"
        )
    acquisitions = (item for item in core.acquirer.acquisitions.values() if item.window_index == 0)
    return next(filter(None, (explain_space_shortage(core, item) for item in acquisitions)), None)


def find_oldest_needed_time(core: LedgerCore) -> float | None:
    acquisitions = core.acquirer.acquisitions.values()
    return min((item.manifest.exposure.readout_time for item in acquisitions), default=None)
