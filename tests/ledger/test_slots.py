"""What a keyed image is owed, given its batches, its stored files and the comparisons of their pixels."""

import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.ledger.supplements.comparisons import VersionComparer
from polaris_relay.ledger.supplements.slots import (
    SlotCoverage,
    SupplementPlan,
    pair_named_files,
    pair_sealed_files,
)
from polaris_relay.ledger.supplements.withholding import MergedRulings, list_withheld_files
from polaris_relay.model.batch import Batch, CommittedBatch, DetectorResult, DetectorStatus, Problem
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    Exposure,
    FileEntry,
    LateFilesManifest,
    ReferenceManifest,
    Rulings,
    SupplementaryManifest,
)
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.supplements import LOST_FILE_REASON, Comparison
from polaris_relay.protocol.custody_messages import ComparisonReply
from polaris_relay.protocol.network import Outbox

KEY, REFERENCE_KEY = ObjectKey(ObjectKind.IMAGE, "E1"), ObjectKey(ObjectKind.REFERENCE, "R")
COMMON = {"sequence": SequenceNumber(1, 1), "object_key": KEY, "exposure": Exposure(0.0, key="E1")}
OK = DetectorResult("", DetectorStatus.OK)
LOST = DetectorResult("", DetectorStatus.FAILED, LOST_FILE_REASON)
FAILED = DetectorResult("", DetectorStatus.FAILED, "truncated")
SAME, OTHER = Comparison(), Comparison(has_other_pixels=True)


class KeyedImage:
    def __init__(self, detectors=("A", "B")):
        entries = [FileEntry(FileKey(REFERENCE_KEY, name, 1, bytes(32)), 0, name) for name in detectors]
        self.reference = ReferenceManifest(**COMMON | {"object_key": REFERENCE_KEY}, entries=tuple(entries))
        self.entries, self.batches, self.amendments, self.superseded_ids = [], [], [], []
        self.comparer = VersionComparer(Outbox())

    def add_file(self, name, detector, pixels=None, comparison=SAME, **origin):
        """`comparison` is the result for each earlier file, or None while the relays have not answered."""
        file = FileKey(KEY, name, 1, blake3(name.encode()).digest())
        for earlier in self.entries if comparison else ():
            self.comparer.handle_reply(ComparisonReply(earlier.file, file, comparison))
        origin = FileOrigin(data_digest=(pixels or name).encode(), **origin)
        self.entries.append(FileEntry(file, 0, origin=origin, archived_detector=detector))

    def add_rulings(self, **digests):
        self.amendments.append(LateFilesManifest(**COMMON, rulings=Rulings(**digests)))

    def list_withheld_files(self):
        return list_withheld_files(
            [LateFilesManifest(**COMMON, entries=tuple(self.entries)), *self.amendments]
        )

    def release_files(self):
        self.add_rulings(released=tuple(file.digest for file in self.list_withheld_files()))

    def publish_plan(self, result=OK, *, is_retry=False, supersedes=False):
        """Commit the next supplementary image with `result`, and return the names of its files."""
        rulings = MergedRulings(self.amendments)
        self.superseded_ids += [batch.manifest.object_id for batch in self.batches] * supersedes
        self.coverage = SlotCoverage(
            self.batches,
            self.entries,
            rulings,
            self.reference,
            self.comparer,
            (),
            superseded_ids=self.superseded_ids,
        )
        self.add_rulings(reused=tuple(self.coverage.reused_digests))
        plans = self.coverage.plan_supplements((), is_retry=is_retry)
        self.plan = plan = plans[0] if plans else SupplementPlan([], {})
        entries = pair_named_files(plan.entries, self.reference, is_lone_image=plan.is_lone_image)
        manifest = SupplementaryManifest(
            **COMMON | {"object_key": ObjectKey(ObjectKind.IMAGE, f"E1+supp{len(self.batches) + 1}")},
            parent_image_id="E1",
            parent_entries=entries,
            retried_extensions=plan.extensions,
        )
        results = tuple(replace(result, detector=entry.detector) for entry in entries)
        self.batches.append(
            CommittedBatch(manifest, encode_record(Batch(image_id="E1", results=results)), "main", 0.0)
        )
        return [entry.file.name for entry in entries]


@pytest.mark.parametrize(("result", "expected_names"), [(OK, []), (LOST, ["A.fz"]), (FAILED, ["A.fz"])])
def test_version_supplies_only_a_slot_without_alerts(result, expected_names):
    image = KeyedImage()
    image.add_file("A.fits", "A")
    assert image.publish_plan(result) == ["A.fits"]
    image.add_file("A.fz", "A")
    image.add_file("A.gz", "A")
    assert image.publish_plan() == expected_names
    assert image.publish_plan(is_retry=True) == []
    assert not image.list_withheld_files()


@pytest.mark.parametrize("detectors", [["A"], ["A", "B"]])
def test_renamed_copy_without_a_card_is_a_version(detectors):
    image = KeyedImage(detectors)
    image.add_file("A.fits", "A")
    image.add_file("latest.fits", "latest", pixels="A.fits")
    assert image.publish_plan() == ["A.fits"]
    assert image.publish_plan(is_retry=True) == []


def test_superseding_image_has_one_whole_file_for_each_slot():
    image = KeyedImage()
    image.add_file("short", "A")
    image.add_file("B.fits", "B")
    image.publish_plan(replace(OK, extension_names=("1",), extension_counts=(0,)))
    image.add_file("long", "A", comparison=Comparison(further_extensions=("2",)))
    assert image.publish_plan(replace(OK, extension_names=("1", "2"), extension_counts=(0, 0))) == ["long"]
    image.add_file("other exposure", "B", comparison=OTHER)
    assert image.publish_plan(is_retry=True, supersedes=True) == ["long", "B.fits"]
    assert image.plan.extensions == {}
    assert [file.name for file in image.list_withheld_files()] == ["other exposure"]


def test_superseding_image_takes_the_file_that_replaced_a_lost_one():
    image = KeyedImage()
    image.add_file("A.fits", "A")
    image.publish_plan(LOST)
    image.add_file("A.fz", "A", comparison=None)
    assert image.publish_plan() == ["A.fz"]
    assert image.publish_plan(is_retry=True, supersedes=True) == ["A.fz"]
    assert image.publish_plan(is_retry=True) == []


def test_longer_file_supplies_only_the_uncovered_extensions():
    image = KeyedImage()
    image.add_file("short", "A")
    problem = Problem(DetectorStatus.FAILED, "crash", "2")
    image.publish_plan(replace(OK, extension_names=("1", "2"), extension_counts=(0, 0), problems=(problem,)))
    image.add_file("long", "A", comparison=Comparison(further_extensions=("3",)))
    assert image.publish_plan(replace(OK, extension_names=("1", "2", "3"), extension_counts=(0, 0, 0))) == [
        "long"
    ]
    assert image.plan.extensions == {"A": ("2", "3")}
    image.add_file("long.fz", "A")
    assert image.publish_plan(is_retry=True) == []


def test_version_waits_for_its_comparison():
    image = KeyedImage()
    image.add_file("A.fits", "A")
    image.publish_plan(FAILED)
    image.add_file("A.fz", "A", comparison=None)
    image.add_file("B.fits", "B")
    assert image.publish_plan() == ["B.fits"]
    assert [(original.name, version.name) for original, version in image.coverage.awaited_pairs] == [
        ("A.fits", "A.fz")
    ]


def test_other_pixels_are_withheld_and_released_once():
    image = KeyedImage()
    image.add_file("first", "A")
    image.publish_plan()
    image.add_file("second", "A", comparison=OTHER)
    image.add_file("second.gz", "A", pixels="second", comparison=OTHER)
    assert image.publish_plan(is_retry=True) == []
    assert {file.name: reason for file, reason in image.list_withheld_files().items()} == {
        "second": "key_reused"
    }
    image.release_files()
    assert [image.publish_plan(), image.publish_plan(is_retry=True)] == [["second"], []]
    assert not image.list_withheld_files()


def test_release_keeps_exposures_apart_and_leaves_the_images_own_slots_open():
    image = KeyedImage()
    image.add_file("1A", "A", header_time_s=0.0)
    for name in ("2A", "3B", "2B", "2A.fz"):
        image.add_file(name, name[1], header_time_s=60.0 * int(name[0]), withheld=WithheldReason.KEY_REUSED)
    assert [image.publish_plan(), image.publish_plan(is_retry=True)] == [["1A"], []]
    image.release_files()
    assert [image.publish_plan() for _ in range(3)] == [["2A", "2B"], ["3B"], []]
    image.add_file("1B", "B", header_time_s=0.0, comparison=OTHER)
    assert image.publish_plan() == ["1B"]


@pytest.mark.parametrize("header_time_s", [None, 0.0], ids=["undated", "stopped clock"])
def test_released_files_share_no_batch_without_a_header_time_of_their_own(header_time_s):
    image = KeyedImage()
    for name in ("1A", "1B"):
        image.add_file(name, name[1], header_time_s=header_time_s)
    assert image.publish_plan() == ["1A", "1B"]
    for name in ("2A", "3B"):
        image.add_file(name, name[1], comparison=OTHER, header_time_s=header_time_s)
    assert image.publish_plan() == []
    image.release_files()
    assert [image.publish_plan() for _ in range(3)] == [["2A"], ["3B"], []]


def test_version_of_a_withheld_file_gets_no_alerts():
    image = KeyedImage()
    image.add_file("A.fits", "A", withheld=WithheldReason.REPEATED_PIXELS)
    image.add_file("A.fz", "A")
    assert image.publish_plan(is_retry=True) == []
    image.add_rulings(dismissed=(image.entries[0].file.digest,))
    assert (image.publish_plan(is_retry=True), image.list_withheld_files()) == ([], {})


def test_first_batch_has_each_detector_once_if_the_summit_lacked_the_reference():
    image = KeyedImage()
    for name in ("A.fits", "A.fits.fz", "B.fits"):
        image.add_file(name, name)
    entries = [
        replace(entry, detector=entry.archived_detector, archived_detector=None) for entry in image.entries
    ]
    paired = pair_sealed_files(entries, image.reference, is_lone_image=False)
    assert [entry.reference and entry.reference.name for entry in paired] == ["A", None, "B"]
