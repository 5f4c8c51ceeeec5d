"""The rules that keep a notice from listing an unfinished file. All times are virtual."""

import contextlib
import ctypes
import mmap
import os
import sys

import pytest
from blake3 import blake3

from polaris_relay.client.watch import scanner, writers
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file

CARDS = {"DATE-OBS": "2027-01-08T03:00:00"}
CONTENT = encode_fits(draw_pixels(1), CARDS)
CORRECTED_CONTENT = encode_fits(draw_pixels(2), CARDS)
INCOMPLETE_CONTENTS = {
    "truncated": CONTENT[:5760],
    "fewer extensions than NEXTEND": encode_fits(draw_pixels(1), CARDS | {"NEXTEND": 2}),
    "ends with zeros": CONTENT[:5760].ljust(len(CONTENT), b"\0"),
}
requires_linux = pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows a file's writers")


@pytest.fixture(autouse=True)
async def start_watcher(observatory):
    path = write_file(observatory.root / "reference.fits", encode_fits(draw_pixels(0), {}))
    await observatory.submit_object(ObjectKey(ObjectKind.REFERENCE, "reference"), [path])
    await observatory.start_watcher()


def has_submission(observatory):
    return bool(observatory.tokens.keys() - {"reference"})


def set_summit_link(observatory, *, is_up):
    cluster = observatory.cluster
    cluster.network.cuts = [] if is_up else [("summit-base", site) for site in ("summit", "base")]
    cluster.update_topology()


async def submit_unsaved_file(observatory):
    """Return the path of a file that the summit holds, and that no second site can receive yet."""
    set_summit_link(observatory, is_up=False)
    path = write_file(observatory.directory / "a.fits", CONTENT)
    await observatory.advance_clock(6)
    assert has_submission(observatory) and not observatory.notices
    return path


async def assert_only_notice(observatory, path, content):
    await observatory.advance_until(lambda: observatory.notices)
    assert [notice[1:] for notice in observatory.notices] == [(path, blake3(content).digest())]


@contextlib.contextmanager
def map_without_descriptor(path):
    """Unlike `mmap.mmap`, this keeps no duplicate of the descriptor open."""
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(path.stat().st_size)
    libc.mmap.restype = ctypes.c_void_p
    with path.open("r+b") as stream:
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = libc.mmap(None, size, protection, mmap.MAP_SHARED, stream.fileno(), ctypes.c_long(0))
    try:
        yield
    finally:
        assert libc.munmap(ctypes.c_void_p(address), size) == 0


@requires_linux
async def test_writer_that_opens_a_submitted_file_delays_its_notice(observatory):
    path = await submit_unsaved_file(observatory)
    with path.open("r+b"):
        set_summit_link(observatory, is_up=True)
        await observatory.advance_clock(20)
        assert not observatory.notices
    await assert_only_notice(observatory, path, CONTENT)


async def test_change_that_the_metadata_does_not_show_is_saved_before_the_notice(observatory, monkeypatch):
    """A store through a mapping, or the attribute cache of NFS, can leave the timestamps unchanged."""
    fingerprints, compute_fingerprint = {}, scanner.compute_fingerprint
    monkeypatch.setattr(
        scanner,
        "compute_fingerprint",
        lambda path, metadata: fingerprints.setdefault(path, compute_fingerprint(path, metadata)),
    )
    path = await submit_unsaved_file(observatory)
    with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:
        mapping[:] = CORRECTED_CONTENT
    set_summit_link(observatory, is_up=True)
    await assert_only_notice(observatory, path, CORRECTED_CONTENT)


@requires_linux
@pytest.mark.parametrize("is_network_file_system", [False, True])
@pytest.mark.parametrize("is_mapped", [False, True])
async def test_file_with_a_writer_is_not_submitted(
    observatory, monkeypatch, is_mapped, is_network_file_system
):
    path = write_file(observatory.directory / "a.fits", CONTENT)
    if is_network_file_system:  # A refused lease proves no writer there, so /proc decides.
        monkeypatch.setattr(writers, "_list_network_devices", lambda: {os.stat(path).st_dev})
    with map_without_descriptor(path) if is_mapped else path.open("r+b"):
        await observatory.advance_clock(6)
        assert not has_submission(observatory)
    await assert_only_notice(observatory, path, CONTENT)


@pytest.mark.parametrize(
    ("reason", "timeout_s"),
    [("truncated", 120), ("fewer extensions than NEXTEND", 15), ("ends with zeros", 15)],
)
async def test_incomplete_file_is_submitted_only_after_its_timeout(observatory, reason, timeout_s):
    path = write_file(observatory.directory / "a.fits", INCOMPLETE_CONTENTS[reason])
    await observatory.advance_clock(timeout_s - 1)
    assert not has_submission(observatory)
    assert reason in observatory.watcher.get_problems(observatory.now).delay
    await observatory.advance_until(lambda: has_submission(observatory), timeout_s=5)
    await assert_only_notice(observatory, path, INCOMPLETE_CONTENTS[reason])


@pytest.mark.parametrize("reason", INCOMPLETE_CONTENTS)
async def test_writer_that_pauses_gets_a_notice_only_for_the_complete_file(observatory, reason):
    path = write_file(observatory.directory / "a.fits", INCOMPLETE_CONTENTS[reason])
    await observatory.advance_clock(10)
    assert not has_submission(observatory)
    await assert_only_notice(observatory, write_file(path, CONTENT), CONTENT)


async def test_temporary_names_are_ignored_until_the_rename(observatory):
    suffixes = (".tmp", ".TMP", ".temp", ".part", ".partial", ".filepart", ".lock", "~")
    names = [".a.fits", ".staging/a.fits", "lost+found/a.fits", *(f"a.fits{suffix}" for suffix in suffixes)]
    paths = [write_file(observatory.directory / name, CONTENT) for name in names]
    await observatory.advance_clock(20)
    assert not has_submission(observatory)
    await assert_only_notice(observatory, paths[0].rename(observatory.directory / "a.fits"), CONTENT)
