import pytest
from msgspec.structs import replace

from polaris_relay.client.declaration import create_declaration
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.ledger.ingest.pairing import assign_files, pair_entries
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest
from polaris_relay.model.sequence import SequenceNumber
from tests.client.fits_files import write_fits

SLOT_KEYWORDS = KeywordMap(detector="SLOT")


def declare_files(kind, detectors_by_name):
    files = [DeclaredFile(name, name != "sidecar", detector) for name, detector in detectors_by_name.items()]
    return Declaration(ObjectKey(kind, str(kind)), Exposure(0), files)


@pytest.mark.parametrize(
    ("science", "reference", "expected"),
    [
        ({"a": "2", "b": "1"}, {"a": "1", "b": "2"}, {"a": "b", "b": "a"}),
        ({"a": None, "c": None}, {"a": None, "b": None}, {"a": "a", "c": None}),
        ({"a": "CCD", "b": "CCD"}, {"a": "CCD", "b": "CCD"}, {"a": "a", "b": "b"}),
        ({"x": None, "sidecar": None}, {"y": None, "sidecar": None}, {"x": "y", "sidecar": None}),
    ],
    ids=["by header", "by name", "by name when headers repeat", "lone image beside a sidecar"],
)
def test_science_files_pair_with_reference_files_on_the_same_relay(science, reference, expected):
    declaration = declare_files(ObjectKind.REFERENCE, reference)
    key = declaration.object_key
    entries = {
        name: assignment.create_entry(FileKey(key, name, 1, bytes(32)))
        for name, assignment in assign_files(declaration, None).items()
    }
    manifest = ImageManifest(
        sequence=SequenceNumber(1, 0), object_key=key, exposure=Exposure(0), entries=tuple(entries.values())
    )
    assignments = assign_files(declare_files(ObjectKind.IMAGE, science), manifest)
    assert {name: item.reference and item.reference.name for name, item in assignments.items()} == expected
    for name, reference_name in expected.items():
        assert (
            not reference_name or assignments[name].placement_index == entries[reference_name].placement_index
        )


def seal_files(declaration, reference=None):
    key = declaration.object_key
    entries = tuple(
        assignment.create_entry(FileKey(key, name, 1, bytes(32)))
        for name, assignment in assign_files(declaration, reference).items()
    )
    return ImageManifest(sequence=SequenceNumber(1, 0), object_key=key, exposure=Exposure(0), entries=entries)


@pytest.mark.parametrize(
    ("create_cards", "prefix", "expected"),
    [
        (lambda index: {"DETECTOR": "MegaCam", "CCDNAME": f"ccd{index}"}, "E1", "ccd2"),
        (lambda index: {"DETECTOR": "1", "CCDNUM": index}, "E1", "2"),
        (lambda index: {"DETECTOR": f"D{index}", "CCDNAME": "e2v"}, "E1", "D2"),
        (lambda index: {"DETECTOR": "CCD"}, "template", "template2.fits"),
    ],
    ids=["shared first keyword", "shared value that is a CCD number", "shared second keyword", "file names"],
)
def test_detector_name_does_not_depend_on_the_other_files(tmp_path, create_cards, prefix, expected):
    def declare_paths(kind, prefix, indexes):
        paths = [write_fits(tmp_path / kind / f"{prefix}{i}.fits", **create_cards(i)) for i in indexes]
        return create_declaration(ObjectKey(kind, "id"), paths)

    reference = seal_files(declare_paths(ObjectKind.REFERENCE, "template", range(3)))
    whole, early, late = (declare_paths(ObjectKind.IMAGE, prefix, i) for i in (range(3), range(2), [2]))
    name = f"{prefix}2.fits"
    # A reference of release 0.4 has no header names.
    old_reference = replace(reference, entries=[replace(e, header_names=()) for e in reference.entries])
    results = [
        assign_files(whole, reference)[name],
        assign_files(late, reference)[name],
        assign_files(late, old_reference, assign_files(early, old_reference))[name],
        *pair_entries(seal_files(late).entries, reference, is_lone_image=True),
    ]
    assert [(item.detector, item.reference.name) for item in results] == [(expected, "template2.fits")] * 4


@pytest.mark.parametrize(
    "create_cards",
    [lambda index: {"DETECTOR": "MegaCam", "CCDNAME": f"ccd{index}"}, lambda index: {"DETECTOR": "CCD"}],
    ids=["distinct second keyword", "file names"],
)
def test_shared_value_pairs_no_file_with_the_reference_of_another_detector(tmp_path, create_cards):
    def declare_paths(kind, count):
        paths = [write_fits(tmp_path / kind / f"{i}.fits", **create_cards(i)) for i in range(count)]
        return create_declaration(ObjectKey(kind, "id"), paths)

    reference, image = seal_files(declare_paths(ObjectKind.REFERENCE, 1)), declare_paths(ObjectKind.IMAGE, 3)
    for entries in (
        seal_files(image, reference).entries,
        pair_entries(seal_files(image).entries, reference, is_lone_image=False),
    ):
        assert [entry.reference and entry.reference.name for entry in entries] == ["0.fits", None, None]
    earlier = assign_files(replace(image, files=image.files[:2]), reference)
    assert assign_files(image, reference, earlier)["2.fits"].reference is None


def test_declared_file_that_arrives_under_another_name_pairs_by_its_header(tmp_path):
    def declare_paths(kind, prefix, count):
        paths = [write_fits(tmp_path / f"{prefix}{i}.fits", DETECTOR=f"D{i}") for i in range(count)]
        return create_declaration(ObjectKey(kind, "id"), paths)

    reference = seal_files(declare_paths(ObjectKind.REFERENCE, "template", 2))
    earlier = assign_files(declare_paths(ObjectKind.IMAGE, "first", 2), reference)
    assignments = assign_files(declare_paths(ObjectKind.IMAGE, "second", 1), reference, earlier)
    assert assignments["second0.fits"].reference.name == "template0.fits"


def test_lone_late_file_does_not_take_the_only_reference_file_by_a_shared_value(tmp_path):
    def declare_path(kind, name):
        return create_declaration(ObjectKey(kind, "id"), [write_fits(tmp_path / name, DETECTOR="CCD")])

    reference = seal_files(declare_path(ObjectKind.REFERENCE, "template.fits"))
    early, late = (declare_path(ObjectKind.IMAGE, name) for name in ("left.fits", "right.fits"))
    assignments = assign_files(late, reference, assign_files(early, reference))
    assert assignments["left.fits"].reference.name == "template.fits"
    assert assignments["right.fits"].reference is None
    published = seal_files(early, reference).entries
    (entry,) = pair_entries(seal_files(late).entries, reference, is_lone_image=False, published=published)
    assert entry.reference is None


def declare_slots(directory, kind, keywords=COMMON_KEYWORDS, old_keyword="CCDNUM", slots=range(6)):
    """SLOT counts from 0, and `old_keyword` from 1. No image file has the name of a reference file."""
    paths = [write_fits(directory / f"{kind}{i}.fits", SLOT=i, **{old_keyword: i + 1}) for i in slots]
    return create_declaration(ObjectKey(kind, "id"), paths, keywords=keywords)


def list_slot_pairs(entries):
    return [(entry.file.name[-6], entry.reference.name[-6]) for entry in entries if entry.reference]


@pytest.mark.parametrize("late_slots", [(0, 1, 2), (3, 4, 5)])
def test_late_file_with_another_detector_keyword_pairs_with_its_own_reference_file(tmp_path, late_slots):
    old_reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE))
    new_reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE, SLOT_KEYWORDS))
    early = declare_slots(tmp_path, ObjectKind.IMAGE, slots=sorted(set(range(6)) - set(late_slots)))
    published = seal_files(early, old_reference).entries
    late = seal_files(declare_slots(tmp_path, ObjectKind.IMAGE, SLOT_KEYWORDS, slots=late_slots))
    for reference in (old_reference, new_reference):
        entries = pair_entries(late.entries, reference, is_lone_image=False, published=published)
        assert list_slot_pairs(entries) == [(str(slot), str(slot)) for slot in late_slots]
        assert len({entry.detector for entry in (*entries, *published)}) == 6


def test_late_file_pairs_like_its_siblings_with_a_reference_that_has_another_keyword(tmp_path):
    reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE))
    entries = seal_files(declare_slots(tmp_path, ObjectKind.IMAGE, old_keyword="DETECTOR"), reference).entries
    late = pair_entries(entries[3:], reference, is_lone_image=False, published=entries[:3])
    assert list_slot_pairs([*entries[:3], *late]) == [(str(slot), str(slot)) for slot in range(6)]


@pytest.mark.parametrize(
    ("old_keyword", "reference_keywords", "image_keywords", "published_count"),
    [
        ("CCDNUM", COMMON_KEYWORDS, SLOT_KEYWORDS, 0),
        ("CCDNUM", SLOT_KEYWORDS, COMMON_KEYWORDS, 0),
        ("DETECTOR", COMMON_KEYWORDS, SLOT_KEYWORDS, 1),
    ],
    ids=["new image and old reference", "old image and new reference", "late files after DETECTOR"],
)
def test_change_of_the_detector_keyword_pairs_no_file_with_another_detector(
    tmp_path, old_keyword, reference_keywords, image_keywords, published_count
):
    reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE, reference_keywords, old_keyword))
    early = seal_files(declare_slots(tmp_path, ObjectKind.IMAGE, old_keyword=old_keyword), reference)
    image = declare_slots(tmp_path, ObjectKind.IMAGE, image_keywords, old_keyword, range(published_count, 6))
    published = early.entries[:published_count]
    entries = pair_entries(seal_files(image).entries, reference, is_lone_image=False, published=published)
    assert list_slot_pairs(entries) == [(str(slot), str(slot)) for slot in range(published_count, 6)]


def test_equal_values_of_two_configured_keywords_pair_no_files(tmp_path):
    reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE, KeywordMap(detector="BAY"), "BAY"))
    image = declare_slots(tmp_path, ObjectKind.IMAGE, SLOT_KEYWORDS, "BAY")
    assert list_slot_pairs(seal_files(image, reference).entries) == []


@pytest.mark.parametrize(
    ("header_names", "keywords"),
    [
        (lambda slot: (None, None, None, str(slot + 1)), COMMON_KEYWORDS),
        (lambda slot: (None, None, None, str(slot + 1)), SLOT_KEYWORDS),
        (lambda slot: (str(slot),), SLOT_KEYWORDS),
    ],
    ids=["common keyword", "keyword that was set later", "configured keyword"],
)
def test_reference_that_was_stored_without_keywords_still_pairs(tmp_path, header_names, keywords):
    reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE))
    entries = [
        replace(entry, detector=header_names(slot)[-1], header_names=header_names(slot), header_keywords=())
        for slot, entry in enumerate(reference.entries)
    ]
    image = seal_files(
        declare_slots(tmp_path, ObjectKind.IMAGE, keywords), replace(reference, entries=entries)
    )
    assert list_slot_pairs(image.entries) == [(str(slot), str(slot)) for slot in range(6)]


def test_compressed_file_pairs_by_its_stem_unless_the_image_has_both_forms():
    reference = seal_files(declare_files(ObjectKind.REFERENCE, dict.fromkeys(["a.fits", "b.fits"])))
    image = declare_files(ObjectKind.IMAGE, dict.fromkeys(["a.fits.fz", "b.fits", "b.fits.gz"]))
    pairs = {
        name: item.reference and item.reference.name for name, item in assign_files(image, reference).items()
    }
    assert pairs == {"a.fits.fz": "a.fits", "b.fits": "b.fits", "b.fits.gz": None}


@pytest.mark.parametrize("is_sensor_first", [False, True])
def test_ignored_detector_is_only_archived(tmp_path, is_sensor_first):
    def declare_names(kind, *names):
        paths = [
            write_fits(tmp_path / f"{kind}-{name}.fits", DETECTOR="Camera", CCDNAME=name) for name in names
        ]
        return create_declaration(ObjectKey(kind, "id"), paths)

    reference = seal_files(declare_names(ObjectKind.REFERENCE, "S0", "S1"))
    earlier = (
        assign_files(declare_names(ObjectKind.IMAGE, "W0"), reference, None, ["W0"])
        if is_sensor_first
        else {}
    )
    assignments = assign_files(declare_names(ObjectKind.IMAGE, "S0", "S1", "W0"), reference, earlier, ["W0"])
    assert [assignments[f"image-{name}.fits"].detector for name in ("S0", "S1", "W0")] == ["S0", "S1", None]


def test_lone_file_pairs_with_a_lone_reference_beside_an_ignored_file():
    reference = seal_files(declare_files(ObjectKind.REFERENCE, {"template.fits": None}))
    image = declare_files(ObjectKind.IMAGE, dict.fromkeys(["science.fits", "guider.fits"]))
    assignments = assign_files(image, reference, None, ["guider"])
    assert assignments["science.fits"].reference.name == "template.fits"
    assert assignments["guider.fits"].detector is None
