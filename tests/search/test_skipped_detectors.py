"""K464: a search warns at a detector without a reference, and nowhere else."""

import contextlib

import pytest
from astropy.io import fits
from astropy.wcs import WCS
from msgspec.structs import replace

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.manifest import FileEntry
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.publication.assembly import assemble_batch
from tests.pipeline.frames import SIDE, TANGENT_WCS, create_stars, create_task, observe_sources, write_pair
from tests.publication.samples import create_manifest, create_result
from tests.search.test_unsearched_areas import list_search_warnings


def create_unpaired_manifest(file):
    entries = (FileEntry(file, 0, "distant"),)
    return replace(create_manifest(), entries=entries, reference_id=None, pipeline_id=None)


@pytest.mark.parametrize("has_reference", [True, False])
async def test_search_warns_only_at_a_skipped_detector(tmp_path, has_reference):
    pair = write_pair(tmp_path, *(observe_sources(create_stars(1), seed) for seed in (1, 2)), TANGENT_WCS)
    header = fits.Header(TANGENT_WCS | {"CRPIX1": TANGENT_WCS["CRPIX1"] - 4 * SIDE})
    fits.writeto(distant_path := tmp_path / "distant.fits", observe_sources([], 3), header)
    manifest = create_unpaired_manifest(create_task(distant_path, pair[1]).science)
    if has_reference:
        task = create_task(*pair)
        entries = (*manifest.entries, FileEntry(task.science, 1, task.detector, task.reference))
        manifest = replace(create_manifest(), entries=entries)
    async with contextlib.AsyncExitStack() as stack:
        await (pool := WorkerPool(1, {})).start()
        stack.push_async_callback(pool.close)
        results = {
            task: await pool.run_task(
                task, tmp_path / task.science.name, tmp_path / task.reference.name, (0, 0)
            )
            for task in manifest.list_required_tasks()
        }
    batch = assemble_batch(manifest, results)
    positions = [(128 + offset * SIDE, 128) for offset in (4, 0, 1, 500)]
    warnings = list_search_warnings(tmp_path, batch.results, WCS(fits.Header(TANGENT_WCS)), positions)
    expected = "alerts are absent where a detector covers the searched sky in 1 image: image"
    assert warnings == [[f"{expected} (detector distant skipped)"], [], [], []]
    assert batch.empty_reason == (None if has_reference else "no matching reference")


@pytest.mark.parametrize("reference_id", [None, "r"])
def test_subtraction_by_a_relay_of_the_previous_release_does_not_enter_the_batch(reference_id):
    manifest = replace(create_unpaired_manifest(create_manifest().entries[0].file), reference_id=reference_id)
    (task,) = manifest.list_required_tasks()
    batch = assemble_batch(manifest, {task: create_result(task.detector)})
    assert batch == assemble_batch(manifest, {})
    assert [result.status for result in batch.results] == [DetectorStatus.NO_REFERENCE] * bool(reference_id)
