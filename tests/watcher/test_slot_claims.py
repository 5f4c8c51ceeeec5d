"""Files that must not take a detector's slot, because they may not be that detector's complete file."""

import io
import os
import time
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.client.watch import scanner
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.expected_failures import parametrize_trigger
from tests.watcher.generated_camera import GeneratedCamera, draw_pixels, encode_fits, write_file
from tests.watcher.simulated_summit import DEADLINE_S
from tests.watcher.test_backlog import write_backlog
from tests.watcher.test_changed_identity import (
    add_reference,
    encode_tiles,
    list_time_cards,
    release_withheld_files,
    submit_files,
    wait_for_manifests,
)
from tests.watcher.test_generated_camera import PLAIN_HABITS
from tests.watcher.test_watcher import wait_for_notices

CARDS = {"OBSID": "1"}
CONTENT = encode_fits(draw_pixels(1), CARDS)


def list_digests(*contents):
    return sorted(blake3(content).digest() for content in contents)


def list_published_digests(observatory):
    return sorted(digest for digests in observatory.list_batches().values() for digest in digests)


@pytest.fixture
def virtual_appearance_times(observatory, monkeypatch):
    """The scanner's wall clock follows the simulated one."""
    clock = SimpleNamespace(time=lambda: time.time() + observatory.now)
    monkeypatch.setattr(scanner, "time", clock)


async def submit_unfinished_file(observatory, *, is_sparse=False, written_bytes=5760):
    await observatory.start_watcher()
    prefix = CONTENT[:written_bytes]
    path = write_file(
        observatory.directory / "a.fits", prefix if is_sparse else prefix.ljust(len(CONTENT), b"\0")
    )
    os.truncate(path, len(CONTENT))
    await observatory.advance_until(lambda: observatory.notices, timeout_s=150)
    await observatory.advance_clock(6)
    return path, path.read_bytes()


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize("is_released_later", [False, True])
async def test_finished_file_gets_the_slot_of_a_preallocated_one(observatory, is_sparse, is_released_later):
    """K380"""
    await add_reference(observatory)
    path, unfinished = await submit_unfinished_file(observatory, is_sparse=is_sparse)
    assert observatory.list_withheld_files() == {blake3(unfinished).digest(): "unfinished"}
    observatory.notices.clear()
    await wait_for_notices(observatory, write_file(path, CONTENT))
    if is_released_later:
        release_withheld_files(observatory, "1")
        await observatory.advance_clock(6)
    assert list_published_digests(observatory) == list_digests(CONTENT)
    assert not observatory.list_withheld_files()


async def test_complete_file_that_looks_unfinished_is_published_by_its_release(observatory):
    await add_reference(observatory)
    _, content = await submit_unfinished_file(observatory)
    assert not list_published_digests(observatory)
    release_withheld_files(observatory, "1")
    await observatory.advance_until(lambda: list_published_digests(observatory))
    assert list_published_digests(observatory) == list_digests(content)
    assert not observatory.list_withheld_files()


async def test_empty_preallocated_files_of_two_exposures_take_no_slot(observatory):
    """Their pixels are equal, and `repeated_pixels` would hold the second slot."""
    await add_reference(observatory)
    await observatory.start_watcher()
    contents = [encode_fits(draw_pixels(index), {"OBSID": str(index)}) for index in range(2)]
    for content in contents:
        for state in (content[:2880].ljust(len(content), b"\0"), content):
            observatory.notices.clear()
            await submit_files(observatory, {"a.fits": state})
    assert list_published_digests(observatory) == list_digests(*contents)
    assert not observatory.list_withheld_files()


async def test_detector_of_zeros_does_not_make_its_image_partial(observatory):
    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    contents = {"a.fits": CONTENT, "b.fits": encode_fits(np.zeros((48, 64), np.float32), CARDS)}
    await wait_for_notices(
        observatory, *(write_file(observatory.directory / name, item) for name, item in contents.items())
    )
    assert observatory.list_batches() == {"1": list_digests(CONTENT)}
    summit = observatory.cluster.ledgers[SUMMIT].machine
    assert not summit.contents.get_contents(ObjectKey(ObjectKind.IMAGE, "1")).absent_names


@pytest.mark.parametrize("names", [["0.fits"], ["0.fits", "other.fits"]])
@pytest.mark.parametrize("kind", ["preview", "tiles", "edited"])
async def test_only_equal_pixels_replace_an_original_whose_upload_stops(observatory, kind, names):
    """K559"""
    later = {
        "preview": encode_fits(draw_pixels(1)[::2, ::2], CARDS),
        "tiles": encode_tiles(draw_pixels(1), CARDS),
        "edited": encode_fits(draw_pixels(1), CARDS | {"AIRMASS": 1.2}),
    }[kind]
    others = [encode_fits(draw_pixels(2), CARDS)] * (len(names) - 1)
    await add_reference(observatory, *names)
    original_path, later_path = write_backlog(observatory, [CONTENT, later])
    paths = [original_path, later_path.rename(later_path.with_name("0.fit"))]
    paths += [write_file(observatory.directory / "other.fits", item) for item in others]
    os.utime(paths[-1], (original_path.stat().st_mtime + 2,) * 2)
    observatory.blocked_names = {"0.fits"}
    await observatory.start_watcher()
    await wait_for_manifests(observatory, "1")
    await observatory.advance_clock(6)
    observatory.blocked_names = set()
    await wait_for_notices(observatory, *paths)
    is_preview = kind == "preview"
    assert list_published_digests(observatory) == list_digests(CONTENT if is_preview else later, *others)
    assert list(observatory.list_withheld_files()) == (list_digests(later) if is_preview else [])


@pytest.mark.parametrize("is_dated", [False, True])
async def test_undated_detector_that_appears_after_the_deadline_is_withheld_until_its_release(
    observatory, virtual_appearance_times, is_dated
):
    """K475. A late detector and the next exposure with this key have the same bytes and times."""
    cards = CARDS | (list_time_cards(1) if is_dated else {})
    first, late = (encode_fits(draw_pixels(index), cards) for index in range(2))
    versions = {
        "a.fits.fz": encode_tiles(draw_pixels(0), cards),
        "b.fits.fz": encode_tiles(draw_pixels(1), cards),
    }
    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": first, "b.fits": late} | versions)
    if not is_dated:
        assert list_published_digests(observatory) == list_digests(first)
        assert observatory.list_withheld_files() == dict.fromkeys(
            list_digests(late, versions["b.fits.fz"]), "key_reused"
        )
        release_withheld_files(observatory, "1")
        await observatory.advance_clock(15)
    assert list_published_digests(observatory) == list_digests(first, late)
    assert not observatory.list_withheld_files()


@parametrize_trigger("delay_s", 2 * DEADLINE_S, 5.0, "K475: within the deadline, it equals a slow detector")
async def test_next_exposure_with_an_equal_key_and_no_time_fills_no_slot(
    observatory, virtual_appearance_times, delay_s
):
    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    paths = [write_file(observatory.directory / "a.fits", CONTENT)]
    await observatory.advance_clock(delay_s)
    paths.append(write_file(observatory.directory / "b.fits", encode_fits(draw_pixels(2), CARDS)))
    await wait_for_notices(observatory, *paths)
    assert list_published_digests(observatory) == list_digests(CONTENT)


@pytest.mark.parametrize("conversion", [None, "gzip", "fpack", "edit", "move"])
@pytest.mark.parametrize("identity", ["time", "card", "pattern"])
async def test_ordinary_camera_needs_no_release_and_no_supplement(
    observatory, virtual_appearance_times, identity, conversion
):
    habits = PLAIN_HABITS | {"identity": identity, "conversion": conversion, "sidecar_delay_s": 0.0}
    camera = GeneratedCamera(observatory, 0, exposure_count=2, **habits)
    await camera.run_night()
    camera.check_outcome()
    assert not observatory.list_withheld_files()
    assert [len(digests) for digests in observatory.list_batches().values() if digests] == [3, 3]


async def test_preallocated_file_that_lacks_announced_extensions_is_withheld(observatory):
    """K380. Two images are written, so the zeros alone could be a mask."""
    stream, images = io.BytesIO(), [fits.ImageHDU(draw_pixels(index)) for index in range(3)]
    fits.HDUList([fits.PrimaryHDU(header=fits.Header(CARDS | {"NEXTEND": 3})), *images]).writeto(stream)
    content = stream.getvalue()
    await add_reference(observatory)
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": content[: len(content) // 2].ljust(len(content), b"\0")})
    assert list(observatory.list_withheld_files().values()) == ["unfinished"]
    observatory.notices.clear()
    await submit_files(observatory, {"a.fits": content})
    assert list_published_digests(observatory) == list_digests(content)


def create_padded_frame():
    pixels = np.random.default_rng(1).normal(1000, 10, (128, 128)).astype(np.float32)
    content = encode_fits(pixels, CARDS)
    pixels[-20:] = 0
    return encode_fits(pixels, CARDS), content


async def test_frame_whose_last_rows_are_padding_gets_its_alerts(observatory):
    """K1050"""
    await add_reference(observatory)
    await observatory.start_watcher()
    write_file(observatory.directory / "a.fits", padded := create_padded_frame()[0])
    await observatory.advance_until(lambda: observatory.notices, timeout_s=150)
    await observatory.advance_clock(6)
    assert list_published_digests(observatory) == list_digests(padded)


@parametrize_trigger(
    "pause_s", 5, 30, "K380: a pause in the second half of a preallocated file looks like padding"
)
async def test_finished_file_gets_the_slot_after_a_pause_in_its_last_rows(observatory, pause_s):
    await add_reference(observatory)
    await observatory.start_watcher()
    unfinished, content = create_padded_frame()
    path = write_file(observatory.directory / "a.fits", unfinished)
    await observatory.advance_clock(pause_s)
    observatory.notices.clear()
    await wait_for_notices(observatory, write_file(path, content))
    await observatory.advance_clock(6)
    assert list_published_digests(observatory) == list_digests(content)
