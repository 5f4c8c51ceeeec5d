"""Files whose exposure, detector or program the watcher and the ledgers still mistake."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.fits.keywords import COMMON_KEYWORDS
from polaris_relay.model.identifiers import ObjectKind
from tests.expected_failures import parametrize_trigger
from tests.ledger.test_keyed_pairing import assign_in_order, create_reference
from tests.ledger.test_pairing import SLOT_KEYWORDS, declare_slots, list_slot_pairs, seal_files
from tests.watcher.generated_camera import draw_pixels, encode_fits
from tests.watcher.test_changed_identity import add_reference, decode_tiles, encode_tiles, submit_files
from tests.watcher.test_changed_options import PRIVATE_CONTENTS, PRIVATE_PROGRAMS, find_programs
from tests.watcher.test_watcher import list_published_ids


async def submit_two_keys(observatory, first, second):
    await add_reference(observatory)
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": first, "b.fits": second})
    return list_published_ids(observatory)


@parametrize_trigger("tile_shape", (1, 64), (16, 16), "K280: only tiles of one row have a sample")
async def test_compressed_file_with_a_corrected_key_is_withheld(observatory, tile_shape):
    version = encode_tiles(draw_pixels(1), {"OBSID": "2"}, tile_shape=tile_shape)
    assert await submit_two_keys(observatory, encode_fits(draw_pixels(1), {"OBSID": "1"}), version) == ["1"]


@parametrize_trigger("quantization_count", 1, 2, "K280: two errors exceed the tolerance of one")
async def test_quantized_file_with_a_corrected_key_is_withheld(observatory, quantization_count):
    pixels = draw_pixels(1)
    for index in range(quantization_count):
        version = encode_tiles(pixels, {"OBSID": "2"}, quantize_method=1, dither_seed=1 + index)
        pixels = decode_tiles(version)
    assert await submit_two_keys(observatory, encode_fits(draw_pixels(1), {"OBSID": "1"}), version) == ["1"]


@parametrize_trigger("equal_row", 0, 24, "K563: only 64 pixels of the middle row are compared")
async def test_exposures_with_one_equal_row_are_both_published(observatory, equal_row):
    first, second = (draw_pixels(index).astype(np.int16) for index in (1, 2))
    second[equal_row] = first[equal_row]
    contents = encode_tiles(first, {"OBSID": "1"}), encode_tiles(second, {"OBSID": "2"})
    assert await submit_two_keys(observatory, *contents) == ["1", "2"]


@pytest.mark.parametrize("kind", ["calibration", "unkeyed", "attachment"])
@parametrize_trigger("has_journal", True, False, "K972: the summit indexes only the pixels of science files")
async def test_private_file_stays_private_under_another_instrument(observatory, kind, has_journal):
    await add_reference(observatory)
    observatory.cluster.config.instruments["south"] = InstrumentConfig(program="deep")
    ((name, content),) = PRIVATE_CONTENTS[kind].items()
    for instrument in ("south", "north"):
        await observatory.start_watcher(instrument=instrument)
        await submit_files(observatory, {f"{instrument}/{name}": content})
        await observatory.kill_watcher()
        if not has_journal:
            shutil.rmtree(observatory.journal_path.parent)
    assert find_programs(observatory, content) <= PRIVATE_PROGRAMS


@parametrize_trigger("reference_cards", {"DETECTOR": "D0"}, {}, "K410: the reference names no detector")
def test_only_reference_file_is_not_taken_by_another_detector(reference_cards):
    other, _ = assign_in_order(create_reference(reference_cards), {"DETECTOR": "D3"}, {"DETECTOR": "D0"})
    assert other.reference is None


@parametrize_trigger("keywords", COMMON_KEYWORDS, SLOT_KEYWORDS, "K351: release 0.6.0 stored no keyword")
def test_reference_of_release_0_6_pairs_no_file_with_another_detector(tmp_path, keywords):
    reference = seal_files(declare_slots(tmp_path, ObjectKind.REFERENCE, old_keyword="DETECTOR"))
    entries = [replace(item, header_names=(item.detector,), header_keywords=()) for item in reference.entries]
    declaration = declare_slots(tmp_path, ObjectKind.IMAGE, keywords, "DETECTOR")
    pairs = list_slot_pairs(seal_files(declaration, replace(reference, entries=entries)).entries)
    assert pairs and all(slot == reference_slot for slot, reference_slot in pairs)
