"""A ledger's persistent sets of sequence numbers. A restart reads nothing else from the catalog."""

import msgspec

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.storage.catalog import Catalog

_KEY_PREFIX = "set/"
_ABSENCES_KEY = "relay-absences"


class _DurableSet:
    """A field of DurableSets. `name` is its key in the catalog, and must never change."""

    def __init__(self, name: str) -> None:
        self._key = _KEY_PREFIX + name

    def __get__(self, sets: "DurableSets", owner: object = None) -> SequenceSet:
        return sets._values.get(self._key, EMPTY_SEQUENCES)

    def __set__(self, sets: "DurableSets", sequences: SequenceSet) -> None:
        if sequences != self.__get__(sets):
            sets._values[self._key] = sets._changes[self._key] = sequences


class DurableSets:
    """Each set starts empty. Assign to a field to change it."""

    __slots__ = ("_catalog", "_changes", "_values")

    manifests = _DurableSet("manifests")
    images = _DurableSet("images")
    """The manifests that need a batch."""
    supplements = _DurableSet("supplements")
    """Those of `images` that are supplementary. Release 0.7.0 and earlier ones recorded none."""
    references = _DurableSet("references")
    """The manifests that add or retire a reference."""
    distributed = _DurableSet("distributed")
    """See `Inventory.distributed`."""
    superseded = _DurableSet("superseded")
    """Manifests whose image has the batch of another manifest."""
    recovered_references = _DurableSet("recovered-references")
    """The references that this ledger had lost, and has read back from its relays."""
    examined = _DurableSet("contents/examined")
    """The manifests for which the next two sets are current."""
    needing_manifest_merge = _DurableSet("contents/irregular")
    """Manifests whose object has another manifest or an absent file, or is a resubmitted image."""
    incomplete = _DurableSet("contents/incomplete")
    """The first manifest of each image that has missing files."""
    defeated = _DurableSet("contents/defeated")
    """The manifests of a rival that was never complete, and whose ID has the batch of another exposure.

    It also has `replaced`, because no site is expected to hold the files of either kind.
    """
    replaced = _DurableSet("contents/replaced")
    """The manifests that a `LateFilesManifest.replaced_sequences` names."""
    complete_rivals = _DurableSet("contents/complete-rivals")
    """The manifests of the other rivals, whose files get their alerts in rival images."""
    withheld = _DurableSet("withheld")
    """The first manifest of each image that has withheld files."""
    searched = _DurableSet("searched")
    """Partial images for which no relay has a file that release 0.3.0 left out."""
    examined_for_owed_alerts = _DurableSet("examined-for-owed-alerts")
    """Manifests without a batch of their own, whose science files are all in committed batches."""
    migrated_evictions = _DurableSet("evicted")
    """Release 0.3.0 recorded evictions at the ledger. The set is kept until every relay has recorded it."""
    second_copy_admitted = _DurableSet("second-copy-admitted")
    """The other objects were stored by a release without second copies. See UPGRADE_FREE_FRACTION."""
    second_copy_examined = _DurableSet("second-copy-examined")
    """The objects that existed at the first plan of second copies. Every later one counts as admitted."""
    second_copy_elsewhere = _DurableSet("second-copy-elsewhere")
    """The objects of which a preceding site has last listed a second copy, or any site one in its bucket."""
    remote_receipts = _DurableSet("remote-receipts")
    """At the summit, the objects that the primary site or an archive has last listed."""
    requested_repairs = _DurableSet("requested-repairs")
    """Unavailable objects that an operator has verified. They do not wait for their absent relay."""
    unscrubbed = _DurableSet("unscrubbed")
    unscrubbed_during_absence = _DurableSet("unscrubbed-during-absence")
    """The rest of the pass that runs in place of `unscrubbed` while a relay is absent."""
    unscrubbed_batches = _DurableSet("unscrubbed-batches")
    bucket_manifests = _DurableSet("bucket/manifests")
    bucket_batches = _DurableSet("bucket/batches")
    bucket_damage = _DurableSet("bucket/damaged")

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._values = {
            key: msgspec.msgpack.decode(value, type=SequenceSet)
            for key, value in catalog.list_state(_KEY_PREFIX).items()
        }
        self._changes: dict[str, SequenceSet] = {}

    def read_absence_durations(self) -> dict[str, float]:
        """Return for how many seconds the earlier processes of this ledger have waited for each relay."""
        value = self._catalog.list_state(_ABSENCES_KEY).get(_ABSENCES_KEY)
        return msgspec.msgpack.decode(value, type=dict[str, float]) if value else {}

    def write_absence_durations(self, durations_s: dict[str, float]) -> None:
        self._catalog.put_state(_ABSENCES_KEY, msgspec.msgpack.encode(durations_s))

    def write_changes(self) -> None:
        """Add the changed sets to the catalog's transaction."""
        changes, self._changes = self._changes, {}
        for key, sequences in changes.items():
            self._catalog.put_state(key, msgspec.msgpack.encode(sequences))
