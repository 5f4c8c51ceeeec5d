"""A change of `--instrument` or `--program` puts no private bytes into an image that others can read."""

import re
import shutil

import numpy as np
import pytest
from blake3 import blake3

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file
from tests.watcher.test_changed_identity import add_reference, submit_files
from tests.watcher.test_watcher import wait_for_notices

CARDS = {"OBSID": "101"}
PRIVATE_PROGRAMS = {"deep", "unassigned"}
PRIVATE_CONTENTS = {
    "science": {"101.fits": encode_fits(draw_pixels(1), CARDS)},
    "sidecar": {"101.fits": encode_fits(draw_pixels(1), CARDS), "101.json": b"secret"},
    "calibration": {"flat.fits": encode_fits(draw_pixels(1), CARDS | {"IMAGETYP": "FLAT"})},
    "unkeyed": {"a.fits": encode_fits(draw_pixels(1), {})},
    "attachment": {"targets.log": b"secret"},
}


def find_programs(observatory, *contents):
    """Return the program of each manifest that lists one of `contents`."""
    manifests = observatory.cluster.ledgers[SUMMIT].machine.manifests
    digests = {blake3(content).digest() for content in contents}
    return {
        manifest.exposure.program
        for manifest in map(manifests.get_manifest, manifests.sequences)
        if any(entry.file.digest in digests for entry in manifest.entries)
    }


@pytest.fixture(autouse=True)
async def configure_instruments(observatory):
    await add_reference(observatory, "a.fits", "b.fits")
    observatory.cluster.config.instruments.update(
        south=InstrumentConfig(program="deep"), north=InstrumentConfig()
    )


@pytest.mark.parametrize("kind", PRIVATE_CONTENTS)
async def test_moved_file_stays_private_under_another_instrument(observatory, kind):
    """K970. The public instrument has an image with the same key."""
    contents, public_content = PRIVATE_CONTENTS[kind], encode_fits(draw_pixels(2), CARDS)
    await observatory.start_watcher(instrument="south")
    await submit_files(observatory, {f"tonight/{name}": item for name, item in contents.items()})
    await observatory.start_watcher(instrument="north")
    await submit_files(observatory, {"north/101.fits": public_content})
    await submit_files(observatory, {f"done/{name}": item for name, item in contents.items()})
    assert {"deep"} <= find_programs(observatory, *contents.values()) <= PRIVATE_PROGRAMS
    assert find_programs(observatory, public_content) == {None}


@pytest.mark.parametrize(
    ("first_options", "later_options", "later_key"),
    [
        ({"instrument": "south"}, {"instrument": "north"}, "101"),
        ({"instrument": "north", "program": "deep"}, {"instrument": "north"}, "102"),
    ],
)
async def test_compressed_file_with_another_id_stays_private(
    observatory, first_options, later_options, later_key
):
    """K970"""
    await observatory.start_watcher(**first_options)
    await submit_files(observatory, PRIVATE_CONTENTS["science"])
    await observatory.start_watcher(**later_options)
    version = encode_fits(draw_pixels(1), {"OBSID": later_key}, is_tiled=True)
    await submit_files(observatory, {"101.fits.fz": version})
    assert find_programs(observatory, version) == {"unassigned"}
    assert observatory.list_withheld_files() == {blake3(version).digest(): "repeated_pixels"}


@pytest.mark.parametrize("is_tiled", [False, True])
@pytest.mark.parametrize("later_options", [{}, {"program": "survey"}, {"archive_only": True}], ids=str)
async def test_science_file_stays_private_without_the_journal(observatory, later_options, is_tiled):
    """K972"""
    await observatory.start_watcher(instrument="south")
    await submit_files(observatory, PRIVATE_CONTENTS["sidecar"])
    await observatory.kill_watcher()
    shutil.rmtree(observatory.journal_path.parent)
    await observatory.start_watcher(instrument="north", **later_options)
    content = encode_fits(draw_pixels(1), CARDS, is_tiled=is_tiled)
    await submit_files(observatory, {"done/101.fits": content, "done/101.json": b"secret"})
    assert {"unassigned"} <= find_programs(observatory, content, b"secret") <= PRIVATE_PROGRAMS


@pytest.mark.parametrize("programs", [("survey", "deep"), ("deep", "survey")])
async def test_dead_detector_and_constant_sidecar_have_the_program_of_their_exposure(observatory, programs):
    """K971. The dead detector's file is the first of each image."""
    for index, program in enumerate(programs):
        await observatory.start_watcher(
            instrument="north", program=program, image_id_pattern=re.compile(".+")
        )
        content = encode_fits(draw_pixels(index), {})
        contents = {"a.fits": encode_fits(np.ones((48, 64)), {}), "b.fits": content, "setup.json": b"{}"}
        paths = []
        for name, item in contents.items():
            paths.append(write_file(observatory.directory / f"E{index}" / name, item))
            await observatory.advance_clock(3)
        await wait_for_notices(observatory, *paths)
        assert find_programs(observatory, content) == {program}
        assert {image_id for image_id, path, _ in observatory.notices if path in paths} == {f"E{index}"}


async def test_sidecar_joins_no_image_of_an_earlier_instrument(observatory):
    """K970"""
    await observatory.start_watcher(instrument="north")
    await submit_files(observatory, PRIVATE_CONTENTS["science"])
    await observatory.start_watcher(instrument="south")
    await submit_files(observatory, {"south/101.json": b"secret"})
    assert observatory.notices[-1][0].startswith("attachments-")
    assert find_programs(observatory, b"secret") == {"deep"}


@pytest.mark.parametrize(("pixel_index", "expected"), [(1, "unassigned"), (2, None)])
async def test_compressed_file_with_the_same_path_key_stays_private(observatory, pixel_index, expected):
    """K970. With a pattern, the ID lacks the instrument. Other pixels are the public instrument's own."""
    content, pattern = encode_fits(draw_pixels(pixel_index), CARDS, is_tiled=True), re.compile("101")
    await observatory.start_watcher(instrument="south", image_id_pattern=pattern)
    await submit_files(observatory, PRIVATE_CONTENTS["science"])
    await observatory.start_watcher(instrument="north", image_id_pattern=pattern)
    await submit_files(observatory, {"101.fits.fz": content})
    assert find_programs(observatory, content) == {expected}
    assert list(observatory.list_withheld_files()) == [blake3(content).digest()]
