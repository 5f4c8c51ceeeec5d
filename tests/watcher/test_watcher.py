"""The watcher's tokens, problems, order of work and journal import, on a simulated cluster."""

import contextlib
import os
import re
import sqlite3
import time

import msgspec
import pytest
from blake3 import blake3

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch import intake
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, compute_fingerprint
from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.fits.files import hash_image_data
from polaris_relay.model.errors import AuthenticationError, InvalidInputError, PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.watchers import WatcherProblems
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file
from tests.watcher.simulated_summit import DEADLINE_S


def encode_exposure(index, *, is_dated=True, is_tiled=False, pixel_index=None):
    cards = {"DATE-OBS": f"2027-01-08T03:{index:02}:00"} if is_dated else {}
    return encode_fits(draw_pixels(index if pixel_index is None else pixel_index), cards, is_tiled=is_tiled)


def format_image_id(index):
    return f"20270108T03{index:02}00"


@pytest.fixture(autouse=True)
async def add_reference(observatory):
    path = write_file(observatory.root / "reference.fits", encode_exposure(59))
    await observatory.submit_object(ObjectKey(ObjectKind.REFERENCE, "reference"), [path])


async def wait_for_notices(observatory, *paths):
    await observatory.advance_until(lambda: {path for _, path, _ in observatory.notices} >= set(paths))
    await observatory.advance_clock(6)


def list_published_ids(observatory):
    return sorted(image_id for image_id, digests in observatory.list_batches().items() if digests)


async def test_only_a_file_that_is_newer_than_the_journal_gets_a_token(observatory):
    old_path = write_file(observatory.directory / "old.fits", encode_exposure(1))
    await observatory.start_watcher()
    await wait_for_notices(
        observatory, old_path, write_file(observatory.directory / "new.fits", encode_exposure(2))
    )
    assert observatory.tokens[format_image_id(1)] == {None}
    assert [bool(token) for token in observatory.tokens[format_image_id(2)]] == [True]


async def test_corrected_time_is_withheld_also_after_compression(observatory):
    await observatory.start_watcher()
    for name, content in (
        ("a.fits", encode_exposure(1)),
        ("b.fits", corrected := encode_exposure(2, pixel_index=1)),
        ("b.fits.fz", compressed := encode_exposure(2, pixel_index=1, is_tiled=True)),
    ):
        await wait_for_notices(observatory, write_file(observatory.directory / name, content))
    assert list_published_ids(observatory) == [format_image_id(1)]
    assert observatory.list_withheld_files() == {
        blake3(content).digest(): "repeated_pixels" for content in (corrected, compressed)
    }


@pytest.mark.parametrize("delay_s", [0, 10])
@pytest.mark.parametrize("cards", [{"INSTRUME": "Other"}, {"IMAGETYP": "BIAS"}])
async def test_id_of_another_instrument_or_frame_type_drops_no_alerts_silently(observatory, cards, delay_s):
    await observatory.start_watcher(image_id_pattern=re.compile(r"E\d"))
    contents = encode_fits(draw_pixels(1), cards), encode_fits(draw_pixels(2), {})
    first_path = write_file(observatory.directory / "E1_a.fits", contents[0])
    await observatory.advance_clock(delay_s)
    await wait_for_notices(
        observatory, first_path, write_file(observatory.directory / "E1_b.fits", contents[1])
    )
    assert len({image_id for image_id, _, _ in observatory.notices}) == 2
    published = [digest for digests in observatory.list_batches().values() for digest in digests]
    science = {blake3(content).digest() for content in contents["IMAGETYP" in cards :]}
    assert sorted([*published, *observatory.list_withheld_files()]) == sorted(science)


@pytest.mark.parametrize("name", ["a.fits", "a.raw"])
async def test_open_file_is_a_problem_until_it_is_closed_and_an_open_log_is_none(observatory, name):
    await observatory.start_watcher()
    path = write_file(observatory.directory / name, encode_exposure(1))
    with (observatory.directory / "camera.log").open("w"):
        with path.open("r+b"):
            await observatory.advance_clock(DEADLINE_S / 2)
            problems = observatory.watcher.get_problems(observatory.now)
            assert problems == WatcherProblems(delay=f"{path} is not submitted: {intake.OPEN_FILE_REASON}")
            assert not observatory.tokens.keys() - {"reference"}
        await wait_for_notices(observatory, path)
        assert observatory.watcher.get_problems(observatory.now) == WatcherProblems()


@pytest.mark.parametrize("step", ["find_saved_fingerprints", "record_images", "upload", "record_saved_files"])
async def test_failure_is_a_problem_until_its_cause_ends(observatory, monkeypatch, step):
    def raise_error(*arguments):
        if is_failing:
            raise PolarisError("injected")
        return original(*arguments)

    is_failing, original = False, getattr(WatchJournal, step, None)
    monkeypatch.setattr(WatchJournal, step, raise_error, raising=False)
    await observatory.start_watcher()
    is_failing, observatory.refusal = True, AuthenticationError("injected") if step == "upload" else None
    path = write_file(observatory.directory / "a.fits", encode_exposure(1))
    await observatory.advance_clock(DEADLINE_S)
    assert "injected" in observatory.watcher.get_problems(observatory.now).error
    is_failing, observatory.refusal = False, None
    await wait_for_notices(observatory, path)
    assert observatory.watcher.get_problems(observatory.now) == WatcherProblems()
    assert list_published_ids(observatory) == [format_image_id(1)]


async def test_file_that_is_overwritten_before_its_upload_is_reported_and_gets_no_notice(observatory, caplog):
    await observatory.start_watcher()
    observatory.refusal = PolarisError("injected")
    path = write_file(observatory.directory / "a.fits", encode_exposure(1))
    await observatory.advance_clock(5)
    write_file(path, content := encode_exposure(2))
    observatory.refusal = None
    await observatory.advance_clock(20)
    assert observatory.notices == [(format_image_id(2), path, blake3(content).digest())]
    assert f"{path} changed or vanished before it was archived" in caplog.text


async def test_fits_sidecar_joins_no_image_of_another_instrument(observatory):
    await observatory.start_watcher()
    contents = (
        encode_fits(draw_pixels(1), {"OBSID": "X", "INSTRUME": "A"}),
        encode_fits(None, {"OBSID": "X", "INSTRUME": "B"}),
    )
    paths = [write_file(observatory.directory / f"{index}.fits", item) for index, item in enumerate(contents)]
    await observatory.advance_clock(5)
    paths.append(
        write_file(
            observatory.directory / "2.fits", encode_fits(draw_pixels(2), {"OBSID": "X", "INSTRUME": "B"})
        )
    )
    await wait_for_notices(observatory, *paths)
    assert {path: image_id for image_id, path, _ in observatory.notices} == dict(
        zip(paths, ["A-X", "B-X", "B-X"], strict=True)
    )


async def test_sidecar_joins_no_image_by_a_number_if_its_path_has_a_larger_one(observatory):
    await observatory.start_watcher(exposure_cards=("SEQNUM",))
    content = encode_fits(draw_pixels(1), {"SEQNUM": 1})
    await wait_for_notices(observatory, write_file(observatory.directory / "exp_1_ccd_1.fits", content))
    paths = [write_file(observatory.directory / f"exp_{n}_ccd_1.json", str(n).encode()) for n in (1, 2)]
    await wait_for_notices(observatory, *paths)
    image_ids = {path: image_id.partition("-")[0] for image_id, path, _ in observatory.notices}
    assert [image_ids[path] for path in paths] == ["1", "attachments"]


async def test_each_version_of_a_waiting_sidecar_is_archived(observatory):
    await observatory.start_watcher()
    for text in (b"first", b"second"):
        path = write_file(observatory.directory / "weather.json", text)
        await observatory.advance_clock(4)
    await wait_for_notices(observatory, path)
    assert {b"first", b"second"} <= {path.read_bytes() for path in (observatory.root / "stored").iterdir()}
    assert not list_published_ids(observatory)


async def test_touched_saved_files_are_hashed_after_a_fresh_exposure(observatory, monkeypatch):
    await observatory.start_watcher()
    paths = [
        write_file(observatory.directory / f"{index}.fits", encode_exposure(index)) for index in range(6)
    ]
    await wait_for_notices(observatory, *paths)
    inspected_paths, inspect_file = [], intake.inspect_file

    def record_inspection(file, *arguments):
        inspected_paths.append(file.path)
        return inspect_file(file, *arguments)

    monkeypatch.setattr(intake, "inspect_file", record_inspection)
    monkeypatch.setattr(intake, "MAX_BYTES_PER_SCAN", 8)
    fresh_path = write_file(observatory.directory / "fresh.fits", encode_exposure(7))
    for path in paths:
        os.utime(path, ns=(time.time_ns(), time.time_ns()))
    observatory.notices.clear()
    await wait_for_notices(observatory, fresh_path, *paths)
    assert inspected_paths[0] == fresh_path
    assert len(list_published_ids(observatory)) == len(paths) + 1


async def test_previous_target_of_a_link_is_still_scanned_after_a_restart(observatory):
    link, nights = observatory.directory, [observatory.root / name for name in ("night1", "night2")]
    link.rename(nights[0])
    link.symlink_to(nights[0])
    await observatory.start_watcher()
    await observatory.kill_watcher()
    paths = [write_file(night / "a.fits", encode_exposure(index)) for index, night in enumerate(nights)]
    link.unlink()
    link.symlink_to(nights[1])
    await observatory.start_watcher()
    await wait_for_notices(observatory, *paths)


def write_unkeyed_journal(observatory, release, saved_path, *, unsaved=None):
    """Write the tables that `release` has after it has saved `saved_path`, and declared `unsaved`."""

    def get_fingerprint(path):
        return compute_fingerprint(str(path), path.stat())[
            : None if release == "0.6" else FINGERPRINT_PREFIX_BYTES
        ]

    observatory.journal_path.parent.mkdir()
    with contextlib.closing(sqlite3.connect(observatory.journal_path)) as database, database:
        database.execute("CREATE TABLE saved_files (fingerprint BLOB PRIMARY KEY) WITHOUT ROWID")
        database.execute("INSERT INTO saved_files VALUES (?)", (get_fingerprint(saved_path),))
        if release != "0.3":
            time_cards = "".join(re.findall(r"2027-[-0-9T:]+", saved_path.read_bytes()[:2880].decode()))
            record = {
                "path": bytes(saved_path),
                "header": {"time_cards": time_cards},
                "pixels": {"digest": hash_image_data(saved_path)},
            }
            table = "watched_fits_files" if release == "0.4" else "fits_records"
            database.execute(f"CREATE TABLE {table} (fingerprint BLOB, record BLOB)")
            database.execute(
                f"INSERT INTO {table} VALUES (?, ?)",
                (get_fingerprint(saved_path), msgspec.msgpack.encode(record)),
            )
        if unsaved:
            declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "unsaved"), [unsaved])
            pending = {
                "declaration": declaration,
                "files": [{"name": unsaved.name, "fingerprint": get_fingerprint(unsaved)}],
            }
            database.execute("CREATE TABLE watch_submissions (pending BLOB)")
            database.execute("INSERT INTO watch_submissions VALUES (?)", (msgspec.msgpack.encode(pending),))


@pytest.mark.parametrize(
    ("release", "is_dated"), [("0.3", True), ("0.3", False), ("0.4", False), ("0.5", True), ("0.6", True)]
)
async def test_journal_without_keys_needs_a_choice_and_nothing_in_it_is_published_again(
    observatory, release, is_dated
):
    def write_exposure(name, index, **options):
        return write_file(observatory.directory / name, encode_exposure(index, is_dated=is_dated, **options))

    saved_path, unknown_path = write_exposure("E1.fits", 1), write_exposure("E2.fits", 2)
    unsaved_path = None if release == "0.3" else write_exposure("E3.fits", 3)
    write_unkeyed_journal(observatory, release, saved_path, unsaved=unsaved_path)
    spooled = write_file(
        observatory.journal_path.with_suffix(".spool") / "00ff", encode_exposure(5)
    ).read_bytes()
    with pytest.raises(InvalidInputError, match=r"--image-id-pattern.*--exposure-card auto"):
        await observatory.start_watcher()
    options = {"exposure_cards": ("auto",)} if is_dated else {"image_id_pattern": re.compile(r"E\d")}
    await observatory.start_watcher(**options)
    version_path, new_path = write_exposure("E1.fits.fz", 1, is_tiled=True), write_exposure("E4.fits", 4)
    expected_paths = {unknown_path, unsaved_path, version_path, new_path} - {None}
    await wait_for_notices(observatory, *expected_paths)
    assert {path for _, path, _ in observatory.notices} == expected_paths
    assert list_published_ids(observatory) == [
        format_image_id(4) if is_dated else "E4",
        *["unsaved"] * bool(unsaved_path),
    ]
    contents = spooled, unknown_path.read_bytes(), version_path.read_bytes()
    assert observatory.list_withheld_files() == {blake3(item).digest(): "predates_keys" for item in contents}
    await observatory.start_watcher()


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("old_name", ["E1/ccd.fits", "in/E1/ccd.fits"])
async def test_undated_file_of_a_journal_without_keys_is_withheld_in_a_new_directory(
    observatory, old_name, is_deleted
):
    content = encode_exposure(1, is_dated=False)
    write_unkeyed_journal(observatory, "0.6", path := write_file(observatory.directory / old_name, content))
    if is_deleted:
        path.unlink()
    await observatory.start_watcher(image_id_pattern=re.compile(r"E\d"))
    version = encode_exposure(1, is_dated=False, is_tiled=True)
    contents = {"E2/ccd.fits": encode_exposure(2, is_dated=False), "done/E1/ccd.fits.fz": version}
    for name, content in contents.items():
        await wait_for_notices(observatory, write_file(observatory.directory / name, content))
    assert list_published_ids(observatory) == ["E2"]
    assert observatory.list_withheld_files() == {blake3(version).digest(): "predates_keys"}


async def test_undated_file_of_a_journal_without_keys_is_withheld_by_its_card(observatory):
    def write_exposure(name, index, **options):
        content = encode_fits(draw_pixels(index), {"SEQNUM": index}, **options)
        return write_file(observatory.directory / name, content)

    write_unkeyed_journal(observatory, "0.6", write_exposure("in/a.fits", 1))
    await observatory.start_watcher(exposure_cards=("SEQNUM",))
    await wait_for_notices(
        observatory, write_exposure("done/b.fits.fz", 1, is_tiled=True), write_exposure("c.fits", 2)
    )
    assert list_published_ids(observatory) == ["2"]
    assert list(observatory.list_withheld_files().values()) == ["predates_keys"]


NORTH_AND_SOUTH = {"north": InstrumentConfig(), "south": InstrumentConfig()}
PRIVATE_SOUTH = {"south": InstrumentConfig(program="deep")}


async def write_in_order(observatory, instruments, names, **options):
    """Return each file's image ID. All have the key 101, and each path starts with the instrument."""
    observatory.cluster.config.instruments.update(instruments)
    await observatory.start_watcher(**options or {"exposure_cards": ("SEQNUM",)})
    paths = []
    for index, name in enumerate(names):
        cards = {"SEQNUM": 101, "INSTRUME": name[:5]}
        content = encode_fits(draw_pixels(index), cards) if name.endswith(".fits") else name.encode()
        paths.append(write_file(observatory.directory / name, content))
        await observatory.advance_clock(4)
    await wait_for_notices(observatory, *paths)
    image_ids = {path: image_id for image_id, path, _ in observatory.notices}
    return [image_ids[path] for path in paths]


@pytest.mark.parametrize("south_stem", ["south/101", "south_101"])
@pytest.mark.parametrize("suffixes", [("json", "fits"), ("fits", "json")])
@pytest.mark.parametrize("options", [{}, {"image_id_pattern": re.compile("101")}])
@pytest.mark.parametrize("instruments", [NORTH_AND_SOUTH, PRIVATE_SOUTH])
async def test_sidecar_joins_the_instrument_of_its_stem(
    observatory, instruments, options, suffixes, south_stem
):
    north_stem = south_stem.replace("south", "north")
    names = [f"{north_stem}.fits", *(f"{south_stem}.{suffix}" for suffix in suffixes), f"{north_stem}.json"]
    north, south, other_south, other_north = await write_in_order(observatory, instruments, names, **options)
    assert north == other_north != south == other_south


@pytest.mark.parametrize(
    "instruments",
    [
        NORTH_AND_SOUTH,
        PRIVATE_SOUTH,
        pytest.param({}, marks=pytest.mark.xfail(strict=True, reason="K740: no second instrument yet")),
    ],
)
async def test_sidecar_of_an_unknown_instrument_is_an_attachment(observatory, instruments):
    image_ids = await write_in_order(observatory, instruments, ["north/101.fits", "south/101.json"])
    assert image_ids[1].startswith("attachments-")


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_sidecar_needs_the_stem_once_the_journal_has_two_instruments(observatory, is_restarted):
    """K740, without instrument tables."""
    await observatory.start_watcher(exposure_cards=("SEQNUM",))
    content = encode_fits(draw_pixels(9), {"SEQNUM": 100, "INSTRUME": "south"})
    await wait_for_notices(observatory, write_file(observatory.directory / "south/100.fits", content))
    paths = []
    for name in ("north/101.fits", "south/101.json", "south/101.fits"):
        content = encode_fits(draw_pixels(len(paths)), {"SEQNUM": 101, "INSTRUME": name[:5]})
        paths.append(write_file(observatory.directory / name, content if name.endswith(".fits") else b"{}"))
        await observatory.advance_clock(4)
        if is_restarted and len(paths) == 1:
            await observatory.start_watcher(exposure_cards=("SEQNUM",))
    await wait_for_notices(observatory, *paths)
    assert {image_id for image_id, path, _ in observatory.notices if path == paths[1]} == {"south-101"}


@pytest.mark.parametrize("later_program", ["survey", None])
async def test_moved_attachment_keeps_its_program(observatory, later_program):
    """K873"""
    await observatory.start_watcher(program="deep")
    await wait_for_notices(observatory, write_file(observatory.directory / "tonight/targets.log", b"secret"))
    await observatory.start_watcher(program=later_program)
    directory = (observatory.directory / "tonight").rename(observatory.directory / "done")
    await wait_for_notices(observatory, directory / "targets.log", write_file(directory / "new.log", b"new"))
    manifests = observatory.cluster.ledgers[SUMMIT].machine.manifests
    assert {
        (entry.file.name, manifest.exposure.program)
        for manifest in map(manifests.get_manifest, manifests.sequences)
        for entry in manifest.entries
        if entry.file.name.endswith(".log")
    } == {("targets.log", "deep"), ("new.log", later_program)}


async def test_watcher_of_one_instrument_needs_no_stem(observatory):
    names, options = ["south/101/a.fits", "south/101/meta.json"], {"exposure_cards": ("SEQNUM",)}
    image_ids = await write_in_order(observatory, PRIVATE_SOUTH, names, instrument="south", **options)
    assert image_ids == ["south-101"] * 2
