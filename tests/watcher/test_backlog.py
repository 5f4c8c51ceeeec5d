"""Of two files with one detector or with equal pixels, the older one gets the alerts, also in a backlog."""

import gzip
import os
import time

import numpy as np
import pytest
from blake3 import blake3

from polaris_relay.client.watch import intake
from polaris_relay.client.watch.backlog import BacklogIndex
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.expected_failures import parametrize_trigger
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file
from tests.watcher.simulated_summit import DEADLINE_S
from tests.watcher.test_changed_identity import (
    OLD_READOUT_TIME,
    add_reference,
    encode_tiles,
    list_time_cards,
)
from tests.watcher.test_watcher import format_image_id, list_published_ids, wait_for_notices


def write_backlog(observatory, contents, start_time=OLD_READOUT_TIME):
    """Write `contents` with ascending modification times."""
    paths = [write_file(observatory.directory / f"{index}.fits", item) for index, item in enumerate(contents)]
    for index, path in enumerate(paths):
        os.utime(path, (start_time + index,) * 2)
    return paths


def draw_padded_pixels(index):
    """Only the last rows differ between the indexes, so there is no pixel sample."""
    pixels = draw_pixels(index)
    pixels[:-4] = 0
    return pixels


@pytest.mark.parametrize(
    ("files_per_scan", "encoding"), [(512, "plain"), (20, "plain"), (3, "plain"), (3, "tiled"), (3, "padded")]
)
async def test_stale_frame_in_a_backlog_is_withheld_and_its_original_published(
    observatory, monkeypatch, files_per_scan, encoding
):
    monkeypatch.setattr(intake, "_MAX_FILES_PER_SCAN", files_per_scan)
    create_pixels = draw_padded_pixels if encoding == "padded" else draw_pixels
    original_index, last_index = int(encoding == "padded"), 20
    contents = [encode_fits(create_pixels(index), list_time_cards(index)) for index in range(last_index)]
    encode_file = encode_tiles if encoding == "tiled" else encode_fits
    contents.append(encode_file(create_pixels(original_index), list_time_cards(last_index)))
    await add_reference(observatory)
    paths = write_backlog(observatory, contents)
    await observatory.start_watcher()
    await wait_for_notices(observatory, *paths)
    assert observatory.list_withheld_files() == {blake3(contents[-1]).digest(): "repeated_pixels"}
    assert format_image_id(original_index) in list_published_ids(observatory)


@pytest.mark.parametrize("trigger", ["one_scan", "two_scans", "slow_upload"])
async def test_preview_in_a_backlog_is_withheld_and_its_original_published(observatory, monkeypatch, trigger):
    if trigger == "two_scans":
        monkeypatch.setattr(intake, "_MAX_FILES_PER_SCAN", 1)
    original, preview = (encode_fits(draw_pixels(1)[::step, ::step], {"OBSID": "1"}) for step in (1, 2))
    await add_reference(observatory)
    paths = write_backlog(observatory, [original, preview])
    observatory.blocked_names = {paths[0].name} if trigger == "slow_upload" else set()
    await observatory.start_watcher()
    await observatory.advance_clock(12)  # Less than five sixths of the deadline.
    observatory.blocked_names = set()
    await wait_for_notices(observatory, *paths)
    assert observatory.list_batches() == {"1": [blake3(original).digest()]}


async def test_newest_exposure_precedes_a_backlog_with_a_dead_detector(observatory, monkeypatch):
    """Only the oldest file with the dead detector's pixels is inspected earlier."""
    inspected_names, inspect_file = [], intake.inspect_file

    def record_inspection(file, *arguments):
        inspected_names.append(file.path.stem)
        return inspect_file(file, *arguments)

    monkeypatch.setattr(intake, "inspect_file", record_inspection)
    monkeypatch.setattr(intake, "_MAX_FILES_PER_SCAN", 3)
    monkeypatch.setattr(intake, "_MAX_INDEXING_S", 0.0)
    monkeypatch.setattr(intake, "_INDEXING_BATCH_SIZE", 2)
    contents = [
        encode_fits(pixels, list_time_cards(index))
        for index in range(5)
        for pixels in (np.ones((48, 64)), draw_pixels(index))
    ]
    write_backlog(observatory, contents)
    await observatory.start_watcher()
    await observatory.advance_until(lambda: len(inspected_names) == len(contents))
    assert inspected_names[:6] == ["0", "8", "9", "6", "7", "4"]


async def test_fresh_files_and_their_originals_precede_the_indexing_of_a_long_backlog(
    observatory, monkeypatch
):
    """The last file repeats the pixels of a recent one."""
    indexed_counts, indexed_files = {}, []
    inspect_file, add_file = intake.inspect_file, BacklogIndex.add_file

    def record_inspection(file, *arguments):
        indexed_counts[file.path.stem] = len(indexed_files)
        return inspect_file(file, *arguments)

    monkeypatch.setattr(intake, "inspect_file", record_inspection)
    monkeypatch.setattr(
        BacklogIndex, "add_file", lambda index, file: indexed_files.append(add_file(index, file))
    )
    monkeypatch.setattr(intake, "_MAX_FILES_PER_SCAN", 8)
    monkeypatch.setattr(intake, "_INDEXING_BATCH_SIZE", 2)
    monkeypatch.setattr(intake, "_RECENT_FILE_COUNT", 4)
    contents = [
        encode_fits(draw_pixels(seed), list_time_cards(index)) for index, seed in enumerate([*range(21), 17])
    ]
    await add_reference(observatory)
    paths = write_backlog(observatory, contents[:20], time.time() - 3600)
    paths += [write_file(observatory.directory / f"{index}.fits", contents[index]) for index in (20, 21)]
    await observatory.start_watcher()
    await wait_for_notices(observatory, *paths)
    assert {name for name, count in indexed_counts.items() if count < len(contents)} == {"17", "20", "21"}
    assert observatory.list_withheld_files() == {blake3(contents[-1]).digest(): "repeated_pixels"}


async def test_version_whose_original_never_arrives_is_sealed_before_the_deadline(observatory):
    """The version arrives 8 s after the readout. All times are virtual."""
    content = encode_fits(draw_pixels(1), {"OBSID": "1"})
    await add_reference(observatory)
    observatory.blocked_names = {
        path.name for path in write_backlog(observatory, [content, gzip.compress(content)])
    }
    await observatory.start_watcher()
    await observatory.advance_until(lambda: len(observatory.readout_times) == 2)
    await observatory.advance_clock(8)
    cluster, key = observatory.cluster, ObjectKey(ObjectKind.IMAGE, "1")
    observatory.blocked_names = {"0.fits"}
    await observatory.start_watcher()
    await observatory.advance_clock(DEADLINE_S - 9)
    assert cluster.ledgers[SUMMIT].machine.manifests.list_manifests(key)


@pytest.mark.parametrize("trigger", ["stale_frame", "preview"])
@parametrize_trigger("original_index", 17, 1, "K716: the original is not indexed yet")
async def test_fresh_file_does_not_displace_its_original_in_a_long_backlog(
    observatory, monkeypatch, trigger, original_index
):
    """Only the files from index 16 are recent."""
    monkeypatch.setattr(intake, "_MAX_FILES_PER_SCAN", 8)
    monkeypatch.setattr(intake, "_INDEXING_BATCH_SIZE", 2)
    monkeypatch.setattr(intake, "_RECENT_FILE_COUNT", 4)
    contents = [encode_fits(draw_pixels(index), list_time_cards(index)) for index in range(20)]
    step, time_index = (2, original_index) if trigger == "preview" else (1, 20)
    fresh_content = encode_fits(draw_pixels(original_index)[::step, ::step], list_time_cards(time_index))
    await add_reference(observatory)
    paths = write_backlog(observatory, contents, time.time() - 3600)
    paths.append(write_file(observatory.directory / "fresh.fits", fresh_content))
    await observatory.start_watcher()
    await wait_for_notices(observatory, *paths)
    expected_digests = [blake3(contents[original_index]).digest()]
    assert observatory.list_batches().get(format_image_id(original_index)) == expected_digests
