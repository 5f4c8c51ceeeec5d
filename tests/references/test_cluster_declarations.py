"""Subsets of an image's files on a running cluster."""

import pytest
from astropy.io import fits

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.references.survey import TIMEOUT_S, poll_until

pytestmark = pytest.mark.slow

KEY = ObjectKey(ObjectKind.IMAGE, "image")


def rename_files(paths, prefix):
    """Give all files one DETECTOR value, and names that differ from those of any other frame."""
    for index, path in enumerate(paths):
        with fits.open(path, mode="update", disable_image_compression=True) as hdus:
            hdus[0].header.update(DETECTOR="MegaCam", CCDNAME=f"ccd{index}")
    return [path.rename(path.with_name(f"{prefix}_{index}.fits.fz")) for index, path in enumerate(paths)]


async def test_only_the_declared_exposure_completes_an_image_after_disk_losses(start_survey, tmp_path):
    survey = await start_survey()
    await survey.add_reference("second", rename_files(survey.reference_paths, "template"))
    paths = rename_files(survey.paths, "science")
    other_paths = rename_files(survey.sky.write_exposure(tmp_path / "other", 1).paths, "science")
    await survey.camera.upload_files(
        await survey.camera.declare_object(create_declaration(KEY, paths)), paths[:5]
    )
    await survey.replace_disks("summit-ledger")
    async with AsyncIngestClient(survey.cluster.config, tmp_path / "other-journal") as other:
        with pytest.raises(ConflictError, match="another camera or exposure"):
            await other.ingest_image(other_paths[5], "image", timeout_s=TIMEOUT_S)
        await other.ingest_image(paths[5], "image", wait=Milestone.SAVED, timeout_s=TIMEOUT_S)

    async def has_all_alerts():
        status = await survey.get_status("base", "image")
        batches = [await survey.wait_for_batch(image_id) for image_id in ("image", *status.supplement_ids)]
        return {alert.detector for batch in batches for alert in batch.alerts} == {
            f"ccd{i}" for i in range(6)
        }

    await poll_until(has_all_alerts)

    # Only the camera's journal remembers a declaration after the loss of the whole summit.
    key = ObjectKey(ObjectKind.IMAGE, "forgotten")
    await survey.camera.declare_object(create_declaration(key, paths))
    await survey.replace_disks("summit")

    async def list_missing_files():
        with pytest.raises(RetryableError):
            await survey.camera.ingest_image(paths[2:], "forgotten", timeout_s=1.0)
        return (await survey.get_status("summit", "forgotten")).missing_files == [p.name for p in paths[:2]]

    await poll_until(list_missing_files)
