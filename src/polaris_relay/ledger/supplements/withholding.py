"""Which files of a keyed image get no alerts until an operator releases them.

It is a function of the image's manifests. A file is withheld by its entry, or by the `Rulings` of a later
manifest, and a ruling that releases or dismisses it is final.
"""

import itertools
from collections import Counter
from collections.abc import Iterable

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.published_files import find_published_files
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import FileEntry, LateFilesManifest, Manifest, Rulings
from polaris_relay.storage.catalog import Catalog

_MAX_NAMED_IMAGES = 5


class MergedRulings:
    def __init__(self, manifests: Iterable[Manifest]) -> None:
        rulings = [item.rulings for item in manifests if isinstance(item, LateFilesManifest) and item.rulings]
        self.reused = {digest for item in rulings for digest in item.reused}
        self.published = dict(pair for item in rulings for pair in item.published)
        self.cleared = {digest for item in rulings for digest in item.cleared}
        self.released = {digest for item in rulings for digest in item.released}
        self.dismissed = {digest for item in rulings for digest in item.dismissed}


def find_reason(entry: FileEntry, rulings: MergedRulings) -> WithheldReason | None:
    """Return why `entry` is withheld, or was before its release."""
    if entry.file.digest in rulings.reused:
        return WithheldReason.KEY_REUSED
    is_marked = entry.file.digest not in rulings.cleared
    reason = entry.origin.withheld if entry.origin and is_marked else None
    return reason or rulings.published.get(entry.file.digest)


def correct_sealed_entries(
    catalog: Catalog, contents: ObjectContents, batches: Iterable[CommittedBatch], rulings: MergedRulings
) -> Rulings:
    """Return the rulings that the image lacks, because an emptied summit classified files without history."""
    sealed = [entry for manifest in contents.manifests for entry in manifest.entries]
    reasons = {entry.file: find_reason(entry, rulings) for entry in contents.entries.values()}
    changes = {(e.file.digest, find_reason(e, rulings), reasons.get(e.file)) for e in sealed}
    processed = {e.file for batch in batches for e in batch.manifest.batch_entries if e.detector}
    unprocessed = (entry for entry in (*sealed, *contents.entries.values()) if entry.file not in processed)
    unmarked = [entry for entry in unprocessed if not find_reason(entry, rulings)]
    published = find_published_files(catalog, contents.manifests[0].exposure, unmarked) if unmarked else {}
    reused = WithheldReason.KEY_REUSED
    return Rulings(
        reused=tuple(sorted(digest for digest, *change in changes if change == [None, reused])),
        published=tuple(sorted(published.items())),
        cleared=tuple(sorted(digest for digest, *change in changes if change == [reused, None])),
    )


def list_withheld_files(
    manifests: list[Manifest], *, includes_dismissed: bool = False
) -> dict[FileKey, WithheldReason]:
    """A file with the pixels of one that is processed has only an edited header, and is not listed.

    Nor is an unfinished file whose detector has a finished one.
    """
    rulings = MergedRulings(manifests)
    science = (
        e
        for item in manifests
        if item.exposure.is_science
        for e in item.entries
        if e.detector or e.archived_detector
    )
    reasons = {entry: find_reason(entry, rulings) for entry in science}
    digests = {
        entry.origin.data_digest
        for entry, reason in reasons.items()
        if entry.origin and entry.detector and not reason
    } - {b""}
    finished = {
        entry.detector or entry.archived_detector
        for entry, reason in reasons.items()
        if reason not in (WithheldReason.UNFINISHED, WithheldReason.KEY_REUSED)
    }
    ended = rulings.released if includes_dismissed else rulings.released | rulings.dismissed
    return {
        entry.file: reason
        for entry, reason in reasons.items()
        if reason
        and entry.file.digest not in ended
        and not (reason is WithheldReason.UNFINISHED and entry.archived_detector in finished)
        and not (entry.origin and entry.origin.data_digest in digests)
    }


class WithheldImages:
    """The images that have withheld files, for health."""

    def __init__(self, manifests: ManifestIndex, sets: DurableSets) -> None:
        self._manifests, self._sets = manifests, sets

    def __len__(self) -> int:
        return len(self._sets.withheld)

    def admit_manifest(self, manifest: Manifest) -> None:
        has_rulings = isinstance(manifest, LateFilesManifest) and bool(manifest.rulings)
        if manifest.exposure.key and (
            has_rulings
            or any(entry.origin and entry.origin.withheld for entry in manifest.entries)
            or len(self._manifests.list_sequences(manifest.object_key)) > 1
        ):
            manifests = self._manifests.list_manifests(manifest.object_key)
            is_withheld = bool(list_withheld_files(manifests))
            for index, item in enumerate(manifests):
                self._sets.withheld = self._sets.withheld.with_membership(
                    item.sequence, is_withheld and not index
                )

    def list_files(self, key: ObjectKey) -> dict[FileKey, WithheldReason]:
        return list_withheld_files(self._manifests.list_manifests(key))

    def count_newest_reasons(self) -> dict[str, dict[WithheldReason, int]]:
        """Return the number of withheld files of the newest images, by image ID and reason."""
        sequences = itertools.islice(reversed(self._sets.withheld), _MAX_NAMED_IMAGES)
        keys = [manifest.object_key for manifest in map(self._manifests.get_manifest, sequences) if manifest]
        return {key.object_id: dict(Counter(self.list_files(key).values())) for key in keys}
