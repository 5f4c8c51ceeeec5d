"""Each file gets the program and the embargo start of its own declaration. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig, ProgramConfig
from polaris_relay.ledger.ingest import declarations
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ReferenceSelection
from polaris_relay.model.supplements import ReprocessRequest, WithheldAction
from polaris_relay.node.object_access import check_pixels, restrict_status
from polaris_relay.security.access import PUBLIC, UNRESTRICTED, Principal
from polaris_relay.security.file_terms import list_image_exposures
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT
from tests.programs.test_declarations import create_client
from tests.publication.samples import create_batch
from tests.simulation.test_arrivals import Consumer
from tests.simulation.test_keyed_images import KeyedImage, create_image
from tests.simulation.test_rival_sidecar import NAMES, empty_isolated_summit, wait_for_batch
from tests.simulation.test_sealing import (
    FILE_SIZES,
    create_cluster,
    get_status,
    upload_once,
    wait_for_manifest,
)

EMBARGO_S = 60.0
MEMBER = Principal(frozenset(["survey", "deep"]))
RELEASE = ReprocessRequest(withheld_action=WithheldAction.RELEASE)


def define_programs(cluster, **programs_by_instrument):
    cluster.config.programs.update(
        survey=ProgramConfig(EMBARGO_S / 3600), deep=ProgramConfig(private_alerts=True)
    )
    for name, program in programs_by_instrument.items():
        cluster.config.instruments[name] = InstrumentConfig(program=program)


def get_visible_status(cluster, image, principal, ledger=MAIN):
    core = cluster.ledgers[ledger].machine
    status = get_status(cluster, image, ledger)
    return restrict_status(cluster.config, principal, status, core.manifests.list_manifests)


def list_visible_files(cluster, image, principal=PUBLIC, ledger=MAIN):
    status = get_visible_status(cluster, image, principal, ledger)
    return {entry.file for item in status.manifests for entry in item.entries} | set(status.unsealed_files)


@pytest.fixture
def create_first_exposure():
    def create_first_exposure(program):
        cluster, image = create_image(instrument="north")
        define_programs(cluster, north=program)
        files = {image.deliver_file(name, header_time_s=100.0) for name in NAMES}
        wait_for_batch(cluster, image)
        cluster.scheduler.advance_clock(EMBARGO_S + 1)
        return cluster, image, files

    return create_first_exposure


@pytest.mark.parametrize(
    ("name", "header_time_s"),
    [(NAMES[0], 900.0), (NAMES[0], 100.0), ("preview.png", None)],
    ids=["reused", "version", "sidecar"],
)
def test_later_file_of_a_key_has_its_own_embargo(create_first_exposure, name, header_time_s):
    """K772"""
    cluster, image, files = create_first_exposure("survey")
    consumer, later = Consumer(cluster), image.deliver_file(name, header_time_s=header_time_s)
    assert list_visible_files(cluster, image, PUBLIC, SUMMIT) == files
    assert list_visible_files(cluster, image, MEMBER, SUMMIT) == files | {later}
    cluster.scheduler.advance_clock(EMBARGO_S - 5)
    assert list_visible_files(cluster, image) == files
    assert later.digest.hex() not in repr(get_visible_status(cluster, image, PUBLIC))
    assert [len(item.files) for item in consumer.read_arrivals()] == [len(files)]
    cluster.scheduler.advance_clock(10)
    assert list_visible_files(cluster, image) == files | {later}
    assert [len(item.files) for item in consumer.read_arrivals()] == [len(files) + 1]


@pytest.mark.parametrize("program", ["survey", "deep"])
@pytest.mark.parametrize("is_marked", [False, True], ids=["undated calibration", "replaced ID"])
def test_further_detector_without_alerts_has_its_own_terms(program, is_marked):
    """K1002. Under the ID that replaces a taken one, the watcher marks every file."""
    cluster, image = create_image(program="survey", is_archive_only=not is_marked)
    define_programs(cluster)
    origins = [
        {"withheld": WithheldReason.KEY_REUSED, "header_time_s": time_s} if is_marked else {}
        for time_s in (100.0, 900.0)
    ]
    image.wait_until_saved(first := image.deliver_file(NAMES[0], file_count=1, **origins[0]))
    cluster.scheduler.advance_clock(EMBARGO_S + 1)
    image.exposure = replace(image.exposure, program=program)
    image.wait_until_saved(later := image.deliver_file(NAMES[1], **origins[1]))
    cluster.scheduler.advance_clock(3.0)
    assert list_visible_files(cluster, image) == {first}
    assert list_visible_files(cluster, image, MEMBER) == {first, later}


def test_released_file_keeps_its_embargo_start(create_first_exposure):
    cluster, image, _ = create_first_exposure("survey")
    start_time = cluster.ledgers[SUMMIT].get_wall_time()
    image.wait_until_saved(image.deliver_file(NAMES[0], header_time_s=900.0))
    cluster.scheduler.advance_clock(3.0)
    main = cluster.ledgers[MAIN].machine
    key = ObjectKey(ObjectKind.IMAGE, main.supplements.reprocess_image("keyed", RELEASE).image_id)
    (supplement,) = main.manifests.list_manifests(key)
    assert supplement.exposure.program_terms.start_time == pytest.approx(start_time, abs=0.5)


@pytest.mark.parametrize("has_recorded_terms", [True, False], ids=["current", "release 0.7.0"])
def test_reused_key_of_a_public_image_gets_the_private_program(
    create_first_exposure, monkeypatch, has_recorded_terms
):
    cluster, image, files = create_first_exposure(None)
    define_programs(cluster, north="deep")
    if not has_recorded_terms:
        monkeypatch.setattr(declarations, "assign_file_terms", lambda *arguments, is_sealed: None)
    image.wait_until_saved(reused := image.deliver_file(NAMES[0], header_time_s=900.0))
    cluster.scheduler.advance_clock(3.0)
    assert list_visible_files(cluster, image) == files
    assert list_visible_files(cluster, image, MEMBER) == files | {reused}
    assert [len(item.files) for item in Consumer(cluster).read_arrivals()] == [len(files)]
    with pytest.raises(ConflictError, match="have program='deep'"):
        cluster.ledgers[MAIN].machine.supplements.reprocess_image("keyed", RELEASE)


def test_reused_file_of_release_0_7_is_embargoed_from_its_readout(create_first_exposure, monkeypatch):
    cluster, image, files = create_first_exposure("survey")
    monkeypatch.setattr(declarations, "assign_file_terms", lambda *arguments, is_sealed: None)
    readout_time = cluster.ledgers[SUMMIT].get_wall_time()
    reused = image.deliver_file(NAMES[0], header_time_s=900.0, readout_time=readout_time)
    cluster.scheduler.advance_clock(EMBARGO_S - 5)
    assert list_visible_files(cluster, image) == files
    cluster.scheduler.advance_clock(10)
    assert list_visible_files(cluster, image) == files | {reused}


def test_files_of_a_watcher_with_another_program_join_their_private_image():
    """K873. A conflict would make the watcher archive them under another ID, with its new program."""
    cluster, image = create_image(program="deep")
    define_programs(cluster)
    files = [image.deliver_file(name, header_time_s=100.0) for name in NAMES[:3]]
    wait_for_batch(cluster, image)
    image.exposure = replace(image.exposure, program="survey")
    image.deliver_file(files[0].name, file=files[0], header_time_s=100.0)
    files += [image.deliver_file(name, header_time_s=100.0) for name in (NAMES[3], f"{NAMES[0]}.fz")]
    image.wait_until_saved(*files)
    cluster.scheduler.advance_clock(EMBARGO_S + 5)
    assert get_visible_status(cluster, image, Principal(frozenset(["survey"]))) is None
    assert list_visible_files(cluster, image, Principal(frozenset(["deep"]))) == set(files)
    assert not Consumer(cluster).read_arrivals()


def test_first_manifest_omits_a_file_of_another_program():
    cluster, image = create_image(instrument="north")
    files = {image.deliver_file(NAMES[0], header_time_s=100.0)}
    define_programs(cluster, north="deep")
    reused = image.deliver_file(NAMES[1], header_time_s=900.0)
    files |= {image.deliver_file(name, header_time_s=100.0) for name in NAMES[1:]}
    image.wait_until_saved(reused, *files)
    cluster.scheduler.advance_clock(3.0)
    assert list_visible_files(cluster, image) == files
    assert list_visible_files(cluster, image, MEMBER) == files | {reused}


def test_stale_private_frame_does_not_make_a_public_image_private():
    """K972. The stale frame is the first file of the public image."""
    cluster, private = create_image(program="deep")
    define_programs(cluster)
    pixels = {"data_digest": bytes(range(32))}
    private.wait_until_saved(private.deliver_file(NAMES[0], **pixels))
    image = KeyedImage(cluster)
    image.key = ObjectKey(ObjectKind.IMAGE, "public")
    stale = image.deliver_file(NAMES[0], **pixels)
    files = {image.deliver_file(name) for name in NAMES[1:]}
    image.wait_until_saved(stale, *files)
    cluster.scheduler.advance_clock(3.0)
    assert list_visible_files(cluster, image) == files
    assert list_visible_files(cluster, image, UNRESTRICTED) == files | {stale}


def test_version_that_is_sealed_first_does_not_make_a_private_image_public():
    """K1020. The first manifest has the terms of the whole image."""
    cluster, image = create_image(program="deep")
    define_programs(cluster)
    original = image.deliver_file(NAMES[0], is_uploaded=False)
    image.exposure = replace(image.exposure, program="survey")
    image.wait_until_saved(image.deliver_file(NAMES[0]))
    image.wait_until_saved(image.deliver_file(NAMES[0], file=original))
    cluster.scheduler.advance_clock(EMBARGO_S + 5)
    assert get_visible_status(cluster, image, PUBLIC) is None


def test_image_without_an_instrument_is_refused_by_name():
    """K773"""
    cluster = create_cluster()
    define_programs(cluster, north="deep")
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    with pytest.raises(InvalidInputError, match=r"neither an instrument nor a program.*'north'"):
        upload_once(cluster, create_client(submission, Exposure(1.0)))
    upload_once(cluster, create_client(submission, Exposure(1.0), default_instrument=""))
    assert wait_for_manifest(cluster, submission).exposure.program is None


@pytest.mark.parametrize(
    ("instrument", "expected"), [(None, "unassigned"), ("north", "deep"), ("south", None)]
)
def test_summit_decides_the_program_of_an_attachment(instrument, expected):
    """The watcher's own configuration may predate the program."""
    cluster = create_cluster()
    define_programs(cluster, north="deep")
    key, ingest = ObjectKey(ObjectKind.IMAGE, "attachments"), cluster.ledgers[SUMMIT].machine.ingest
    files = [DeclaredFile("night.log", False, digest=bytes(32))]
    declaration = Declaration(key, Exposure(1.0, key="log", is_archive_only=True), files)
    ingest.declare_object(replace(declaration, default_instrument=instrument), cluster.scheduler.now)
    assert ingest.find_submission(key).exposure.program == expected


def test_competing_camera_does_not_inherit_the_program():
    """K783"""
    cluster = create_cluster()
    define_programs(cluster, north="deep")
    first = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    client = create_client(first, Exposure(1.0, instrument="north"), is_single_host=True, camera_id="first")
    upload_once(cluster, client, stalled=list(FILE_SIZES))
    second = replace_files(first)
    upload_once(
        cluster,
        create_client(second, Exposure(2.0, instrument="south"), is_single_host=True, camera_id="second"),
    )
    exposure = wait_for_manifest(cluster, first).exposure
    assert (exposure.instrument, exposure.program) == ("south", None)


def replace_files(submission):
    files = {name: replace(file, digest=file.digest[::-1]) for name, file in submission.files.items()}
    return type(submission)(submission.key, files)


def test_files_of_a_private_instrument_cannot_join_a_public_image():
    cluster = create_cluster()
    define_programs(cluster, north="deep")
    submission = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    upload_once(cluster, create_client(submission, Exposure(1.0, instrument="south"), submission_id=b"one"))
    wait_for_manifest(cluster, submission)
    addition = Declaration(
        submission.key,
        Exposure(1.0, instrument="north"),
        [DeclaredFile("extra.fits")],
        adds_files=True,
        submission_id=b"one",
    )
    with pytest.raises(ConflictError, match="cannot change to 'deep'"):
        cluster.ledgers[SUMMIT].machine.ingest.declare_object(addition, cluster.scheduler.now)


def add_reference(cluster, program):
    reference = cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES)
    reference.declaration = create_client(reference, Exposure(1.0, program=program)).declaration
    cluster.camera.submit_until_finished(reference)
    cluster.wait_for_convergence()
    return reference


def test_public_reference_does_not_name_the_private_one_that_it_replaces():
    """K779"""
    cluster = create_cluster()
    define_programs(cluster)
    private_id, public = add_reference(cluster, "deep").key.object_id, add_reference(cluster, None)
    assert private_id in get_visible_status(cluster, public, MEMBER).manifests[0].replaced_ids
    assert private_id not in repr(get_visible_status(cluster, public, PUBLIC))


@pytest.mark.parametrize(
    ("program", "is_named", "expected_index"), [(None, False, 0), (None, True, 1), ("deep", False, 1)]
)
def test_image_of_another_program_gets_a_private_reference_only_by_name(program, is_named, expected_index):
    """K680"""
    cluster = create_cluster()
    define_programs(cluster)
    reference_ids = [add_reference(cluster, item).key.object_id for item in (None, "deep")]
    image = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time(), program=program)
    client = create_client(image, exposure, reference_id=reference_ids[1] if is_named else None)
    ingest = cluster.ledgers[SUMMIT].machine.ingest
    ingest.declare_object(client.declaration, cluster.scheduler.now)
    assert ingest.find_submission(image.key).reference_id == reference_ids[expected_index]
    selected = cluster.ledgers[MAIN].machine.references.find_newest_reference(exposure)
    assert selected.object_id == reference_ids[bool(program)]


def test_status_does_not_name_a_private_rival():
    """K779"""
    cluster, winner = create_image()
    define_programs(cluster)
    for name in NAMES:
        winner.deliver_file(name)
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    rival = KeyedImage(cluster, "other-key", program="deep")
    rival.token = None
    rival.deliver_file("secret.fits", file_count=1)
    wait_for_manifest(cluster, rival)
    cluster.cut_links()
    cluster.wait_until(lambda: "keyed+rival1" in cluster.checker.published, "the rival image")
    cluster.scheduler.advance_clock(3.0)
    member, public = (get_visible_status(cluster, winner, item) for item in (MEMBER, PUBLIC))
    assert (member.rival_ids, member.rival_files, member.has_other_exposures) == (
        ["keyed+rival1"],
        ["secret.fits"],
        True,
    )
    assert (public.rival_ids, public.rival_files, public.has_other_exposures) == ([], [], False)


@pytest.mark.parametrize(
    ("image_labels", "reference_instrument", "private_alerts", "selection", "is_public"),
    [
        ({}, "north", True, ReferenceSelection.NEWEST, False),
        ({}, "north", True, ReferenceSelection.NAMED, True),
        ({}, "north", False, ReferenceSelection.NEWEST, True),
        ({}, None, True, ReferenceSelection.NEWEST, True),
        ({"instrument": "south"}, "north", True, ReferenceSelection.NEWEST, True),
    ],
)
def test_files_of_release_0_7_get_the_program_of_the_instrument_of_their_reference(
    image_labels, reference_instrument, private_alerts, selection, is_public
):
    """K921. Only that release has committed the manifest of the first case."""
    config = ClusterConfig({}, {}, {}, programs={"deep": ProgramConfig(private_alerts=private_alerts)})
    terms = config.programs["deep"].create_terms(1.0)
    reference = Exposure(1.0, instrument=reference_instrument, program="deep", program_terms=terms)
    manifest = replace(
        create_batch().manifest,
        exposure=Exposure(2.0, **image_labels),
        reference_selection=selection,
        reference_exposure=reference,
    )
    exposures = list_image_exposures([manifest])
    assert check_pixels(config, PUBLIC, exposures, 3.0) == is_public
    assert check_pixels(config, MEMBER, exposures, 3.0)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_undated_detector_of_another_program_is_withheld_with_its_own_terms(is_sealed):
    """K1090"""
    cluster, image = create_image(program="survey")
    define_programs(cluster)
    files = {image.deliver_file(name) for name in (NAMES[:-1] if is_sealed else NAMES[:1])}
    if is_sealed:
        image.deliver_file(NAMES[0], file=min(files), file_count=len(files))
    image.exposure = replace(image.exposure, program="deep")
    later = image.deliver_file(NAMES[-1])
    image.exposure = replace(image.exposure, program="survey")
    image.wait_until_saved(later, *files)
    cluster.scheduler.advance_clock(EMBARGO_S + 3.0)
    assert image.get_entry(later).detector is None
    assert list_visible_files(cluster, image) == files
