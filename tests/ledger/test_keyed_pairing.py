"""The files of a keyed image arrive singly, so none of them is known to be the image's only one."""

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.ingest.keyed_files import assign_keyed_files
from polaris_relay.ledger.supplements.slots import pair_named_files, pair_sealed_files
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from tests.ledger.test_pairing import seal_files

KEY, EXPOSURE = ObjectKey(ObjectKind.IMAGE, "E1"), Exposure(0.0, key="E1")


def declare_file(name, cards):
    detector, values = next(iter(cards.values()), None), tuple(cards.values())
    file = DeclaredFile(name, True, detector, values, header_keywords=tuple(cards), digest=bytes(32))
    return Declaration(KEY, EXPOSURE, [file], file_count=1)


def create_reference(cards):
    key = ObjectKey(ObjectKind.REFERENCE, "R")
    return seal_files(replace(declare_file("template.fits", cards), object_key=key))


def assign_in_order(reference, *file_cards):
    assignments = {}
    for index, cards in enumerate(file_cards):
        declaration = declare_file(f"{index}.fits", cards)
        assignments = assign_keyed_files(declaration, EXPOSURE, reference, assignments, ())
    return list(assignments.values())


@pytest.mark.parametrize(
    ("reference_cards", "cards", "is_paired"),
    [
        ({"DETECTOR": "D0"}, {"DETECTOR": "D3"}, False),
        ({"DETECTOR": "Mega", "CCDNAME": "0"}, {"DETECTOR": "Mega", "CCDNAME": "3"}, False),
        ({"DETECTOR": "D0"}, {"DETECTOR": "D0"}, True),
        ({"DETECTOR": "D0"}, {"CCDNAME": "3"}, True),
        ({"DETECTOR": "D0"}, {}, True),
        ({}, {"DETECTOR": "D3"}, True),
        ({"CCDNAME": "0..2"}, {"CCDNAME": "1..2"}, True),
        ({"CCDNAME": "0..2"}, {"CCDNAME": "1"}, True),
    ],
)
def test_only_reference_file_pairs_unless_a_detector_card_differs(reference_cards, cards, is_paired):
    reference = create_reference(reference_cards)
    entries = [assign_in_order(None, cards)[0].create_entry(FileKey(KEY, "0.fits", 1, bytes(32)))]
    results = [
        *assign_in_order(reference, cards),
        *pair_sealed_files(entries, reference, is_lone_image=True),
        *pair_named_files(entries, reference, is_lone_image=True),
    ]
    assert [bool(item.reference) for item in results] == [is_paired] * 3


def test_paired_file_keeps_its_detector_name_after_a_withheld_file_with_its_cards():
    cards = {"DETECTOR": "D0"}
    reference = create_reference(cards)
    earlier = {"00/reused.fits": replace(assign_in_order(reference, cards)[0], reference=None)}
    assignments = assign_keyed_files(declare_file("late.fits", cards), EXPOSURE, reference, earlier, ())
    assert [item.detector for item in assignments.values()] == ["D0", "D0"]


@pytest.mark.parametrize(
    ("reference_cards", "expected"), [({"DETECTOR": "D0"}, [False, True]), ({}, [True, False])]
)
def test_detectors_keep_their_names_and_one_takes_the_only_reference_file(reference_cards, expected):
    assignments = assign_in_order(create_reference(reference_cards), {"DETECTOR": "D3"}, {"DETECTOR": "D0"})
    assert [item.detector for item in assignments] == ["D3", "D0"]
    assert [bool(item.reference) for item in assignments] == expected


def test_reference_of_release_0_6_pairs_only_with_the_detector_that_has_its_value():
    reference = create_reference({"DETECTOR": "D0"})
    reference = replace(reference, entries=tuple(replace(e, header_keywords=()) for e in reference.entries))
    assignments = assign_in_order(reference, {"DETECTOR": "D3"}, {"DETECTOR": "D0", "CCDNAME": "7"})
    assert [bool(item.reference) for item in assignments] == [False, True]


def test_reference_without_a_card_pairs_with_no_detector_of_a_stated_mosaic():
    declaration = replace(declare_file("0.fits", {"DETECTOR": "D3"}), file_count=2)
    (assignment,) = assign_keyed_files(declaration, EXPOSURE, create_reference({}), {}, ()).values()
    assert assignment.reference is None
