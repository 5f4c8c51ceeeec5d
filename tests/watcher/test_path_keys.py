"""Keys from paths that an image ID cannot represent, and directories behind a symbolic link."""

import os
import re
import sys

import pytest
from blake3 import blake3

from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.model.errors import RetryableError
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file
from tests.watcher.test_changed_identity import add_reference, submit_files
from tests.watcher.test_watcher import encode_exposure, format_image_id, list_published_ids, wait_for_notices

TOP_LEVEL_NAME = re.compile(".+")


@pytest.mark.skipif(sys.platform != "linux", reason="other systems refuse such names")
@pytest.mark.parametrize("name", ["météo.txt", "météo/a.fits", "météo.fits"])
async def test_name_that_is_not_utf8_is_archived(observatory, name):
    """K825"""
    await add_reference(observatory)
    await observatory.start_watcher(image_id_pattern=TOP_LEVEL_NAME, settle_s=0)
    is_science = name.endswith(".fits")
    content = encode_exposure(1) if is_science else b"clear sky"
    await submit_files(
        observatory, {os.fsdecode(name.encode("latin-1")): content, "E2.fits": encode_exposure(2)}
    )
    assert list_published_ids(observatory) == ["E2", *["m_t_o"] * is_science]


@pytest.mark.parametrize("keys", [("E 1", "E_1"), ("E_1", "E 1"), ("Eé1", "Eè1")])
@pytest.mark.parametrize("is_simultaneous", [False, True])
async def test_keys_with_one_id_are_two_published_images(observatory, keys, is_simultaneous):
    """K826. The first image has the ID that release 0.7.0 gave it, and each version joins its own image."""
    await add_reference(observatory)
    await observatory.start_watcher(image_id_pattern=TOP_LEVEL_NAME)
    contents = {f"{key}/a.fits": encode_fits(draw_pixels(index), {}) for index, key in enumerate(keys)}
    if is_simultaneous:
        await wait_for_notices(
            observatory, *(write_file(observatory.directory / name, item) for name, item in contents.items())
        )
    else:
        await submit_files(observatory, contents)
    await observatory.start_watcher(image_id_pattern=TOP_LEVEL_NAME)
    version = encode_fits(draw_pixels(1), {}, is_tiled=True)
    await submit_files(observatory, {f"{keys[1]}/a.fits.fz": version, f"{keys[1]}/meta.json": b"{}"})
    first_id, second_id, *later_ids = (image_id for image_id, _, _ in observatory.notices)
    first_id, second_id = sorted([first_id, second_id])
    assert first_id == "E_1" and later_ids == [second_id] * 2
    digests = [[blake3(content).digest()] for content in contents.values()]
    assert observatory.list_batches() == dict(zip([first_id, second_id], digests, strict=True))
    assert not observatory.list_withheld_files()


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_each_earlier_target_of_a_link_is_scanned_until_its_files_are_saved(observatory, is_restarted):
    """K872"""
    await add_reference(observatory)
    link, paths = observatory.directory, []
    link.rmdir()
    observatory.refusal = RetryableError("the summit is down")
    for index in range(4):
        paths.append(write_file(observatory.root / f"run-{index}/a.fits", encode_exposure(index)))
        link.unlink(missing_ok=True)
        link.symlink_to(paths[-1].parent)
        if is_restarted or not index:
            await observatory.start_watcher()
        await observatory.advance_clock(15)
    observatory.refusal = None
    await wait_for_notices(observatory, *paths)
    assert list_published_ids(observatory) == [format_image_id(index) for index in range(4)]
    journal = WatchJournal(observatory.journal_path)
    assert journal.record_link_target(link, paths[3].parent) == [paths[3].parent, paths[2].parent]
    journal.close()
