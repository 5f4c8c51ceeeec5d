"""Supplementary images on a running cluster."""

import asyncio
import math
import shutil

import pytest
from astropy.io import fits
from msgspec.structs import replace

from polaris_relay.client.camera.upload import FileUploader
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.reprocessing import reprocess_image
from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.model.api import DeclaredFile, Milestone
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.references.survey import OCEAN_LINKS, TIMEOUT_S, list_sources, poll_until
from tests.watcher.running import run_watcher

pytestmark = pytest.mark.slow


def write_mosaic(path, detector_paths, dead_indexes=()):
    hdus = [fits.PrimaryHDU()]
    for index, detector_path in enumerate(detector_paths):
        pixels = fits.getdata(detector_path) * (math.nan if index in dead_indexes else 1)
        hdus.append(fits.ImageHDU(pixels, name=f"CCD{index}"))
    fits.HDUList(hdus).writeto(path)
    return [path]


@pytest.mark.parametrize(("ledgers_per_site", "ocean_state"), [(1, "up"), (3, "blackhole")])
async def test_files_that_arrive_after_the_batch_yield_their_alerts_once(
    start_survey, ledgers_per_site, ocean_state
):
    survey = await start_survey(ledgers_per_site, seal_timeout_s=3.0)
    expected_sources = list_sources(await survey.publish_image("control"))
    await survey.set_links(OCEAN_LINKS, ocean_state)
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "late"), survey.paths)
    declaration = await survey.camera.declare_object(declaration)
    batches = []
    for image_id, start in (("late", 0), ("late+supp1", 2), ("late+supp2", 4)):
        await survey.camera.upload_files(declaration, survey.paths[start : start + 2], timeout_s=TIMEOUT_S)
        batches.append(await survey.wait_for_batch(image_id))
    assert list_sources(*batches) == expected_sources
    assert [batch.parent_image_id for batch in batches] == [None, "late", "late"]
    assert (await survey.read_json("reprocess", "late"))["image_id"] is None
    assert (await survey.get_status("base", "late")).supplement_ids == ["late+supp1", "late+supp2"]

    cutout = await survey.subscriber.fetch_cutout(batches[1].alerts[0].alert_id)
    assert cutout.startswith(b"SIMPLE")
    await survey.set_links(OCEAN_LINKS, "up")
    await survey.run_command("fetch", "late+supp1", "--output", survey.directory / "fetched")
    fetched = {path.name: path.read_bytes() for path in (survey.directory / "fetched").iterdir()}
    assert fetched == {path.name: path.read_bytes() for path in survey.paths[2:4]}

    async def is_verified_everywhere():
        reports = [
            await survey.operator.verify_site(site, image_id="late+supp2")
            for site in survey.cluster.config.sites
        ]
        return all(report.verified_bytes and not report.problems for report in reports)

    await poll_until(is_verified_everywhere)
    assert "late+supp2" in (await survey.run_command("images")).stdout
    assert "late+supp2" in (await survey.run_command("status", "late")).stdout
    assert not list(survey.cluster.directory.glob("data/*/images/**/late+supp*/*.fz"))
    with pytest.raises(InvalidInputError, match="reserved for supplementary images"):
        await survey.ingest_image("other+supp1")


async def test_batch_does_not_wait_for_a_dead_summit_relay_whose_files_yield_their_alerts_later(start_survey):
    survey = await start_survey(deadline_s=15.0)
    expected_sources = list_sources(await survey.publish_image("control"))
    await survey.set_links(["summit-base"], "down")

    async def is_summit_isolated():
        return not any(link.is_up for link in (await survey.operator.get_site_status("summit")).links)

    await poll_until(is_summit_isolated)
    # The command exits, whereas an open client would upload the files again.
    journal_directory = survey.directory / "camera-journal"
    await survey.run_command(
        "ingest", *survey.paths, "--image-id", "image", "--journal-directory", journal_directory
    )
    await survey.cluster.kill_nodes("summit-relay-1")
    await survey.set_links(["summit-base"], "up")
    parent = await survey.wait_for_batch("image")
    assert 0 < len(parent.alerts) < len(expected_sources)
    await survey.cluster.start_nodes("summit-relay-1")
    batches = [parent]
    # The recovered files can reach the processing site in several groups, each with its own supplement.
    while len(list_sources(*batches)) < len(expected_sources):
        batches.append(await survey.wait_for_batch(f"image+supp{len(batches)}"))
    assert list_sources(*batches) == expected_sources


async def test_watcher_uploads_the_lost_files_of_every_unsaved_image_again(start_survey):
    survey = await start_survey()
    await survey.set_links(["summit-base"], "down")
    directory, image_ids = survey.directory / "watched", ["first", "second", "third"]
    for index, image_id in enumerate(image_ids):
        survey.sky.write_exposure(directory / image_id, index)

    async def are_held_without(*dead_relays):
        paths = survey.cluster.directory.glob("data/summit-relay-*/images/*/*/*.fz")
        files = {path.parts[-2:] for path in paths if path.parts[-5] not in dead_relays}
        return reports.held_ids.qsize() == len(image_ids) and len(files) == len(image_ids) * len(survey.paths)

    async with run_watcher(survey.camera, directory, file_count=len(survey.paths)) as reports:
        await poll_until(are_held_without)
        await survey.cluster.kill_nodes("summit-relay-1")
        await poll_until(lambda: are_held_without("summit-relay-1"))


async def test_upload_that_outlasts_the_seal_timeout_is_sealed(start_survey, monkeypatch):
    survey = await start_survey(seal_timeout_s=3.0)
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "slow"), survey.paths)
    declaration = await survey.camera.declare_object(declaration)
    upload_files = FileUploader.upload_files

    async def upload_after_the_timeout(uploader, uploads):
        monkeypatch.undo()
        await upload_files(uploader, uploads[:2])
        await survey.camera.declare_object(declaration)  # Opens the submission again if it has timed out.
        await survey.wait_for_batch("slow")
        await asyncio.sleep(3.5)
        await upload_files(uploader, uploads[2:])

    monkeypatch.setattr(FileUploader, "upload_files", upload_after_the_timeout)
    await survey.camera.upload_files(declaration, survey.paths, timeout_s=TIMEOUT_S)
    await survey.wait_for_batch("slow+supp1")


async def test_reprocessing_publishes_each_skipped_detector_once_during_an_ocean_outage(start_survey):
    survey = await start_survey()
    expected_sources = list_sources(await survey.publish_image("control"))
    await survey.set_links(OCEAN_LINKS, "blackhole")
    assert (await survey.publish_image("image", field="new")).empty_reason == "no matching reference"
    result = await survey.run_command("reprocess", "image", expected_status=1)
    assert "no reference matches field='new'" in result.stderr

    await survey.add_reference("half", survey.reference_paths[:3], field="new")
    result = await survey.run_command("reprocess", "image", expected_status=1)
    assert "3 skipped" in result.stderr
    outcomes = await asyncio.gather(
        *(reprocess_image(survey.operator, "image", reference_id="first") for _ in range(3))
    )
    assert {outcome.image_id for outcome in outcomes} == {"image+supp2", None}
    batches = [await survey.wait_for_batch(f"image+supp{number}") for number in (1, 2)]
    assert all(batch.alert_count for batch in batches)
    assert list_sources(*batches) == expected_sources
    assert "already has its alerts" in (await survey.run_command("reprocess", "image+supp1")).stdout


async def test_reprocessing_a_mosaic_publishes_only_its_failed_extension(start_survey):
    survey = await start_survey()
    directory, reference_paths = survey.directory, survey.reference_paths[:3]
    paths = write_mosaic(directory / "science.fits", survey.paths[:3])
    await survey.add_reference("whole", write_mosaic(directory / "whole.fits", reference_paths))
    await survey.add_reference("dead", write_mosaic(directory / "dead.fits", reference_paths, [1]))
    control = await survey.publish_image("control", paths, reference_id="whole")
    parent = await survey.publish_image("mosaic", paths, reference_id="dead")
    assert {alert.extension for alert in parent.alerts} == {"CCD0", "CCD2"}

    await survey.run_command("reprocess", "mosaic", expected_status=1)
    assert (await survey.wait_for_batch("mosaic+supp1")).alert_count == 0
    await survey.run_command("reprocess", "mosaic", "--reference-id", "whole")
    supplement = await survey.wait_for_batch("mosaic+supp2")
    assert {alert.extension for alert in supplement.alerts} == {"CCD1"}
    assert list_sources(parent, supplement) == list_sources(control)
    control_alert = next(alert for alert in control.alerts if alert.extension == "CCD1")
    assert supplement.alerts[0].reliability == control_alert.reliability
    cutouts = [
        await survey.subscriber.fetch_cutout(a.alert_id) for a in (supplement.alerts[0], control_alert)
    ]
    assert cutouts[0] == cutouts[1]
    assert (await survey.read_json("reprocess", "mosaic"))["image_id"] is None


async def test_late_files_without_detector_names_are_reached_as_after_release_0_3(start_survey):
    """Release 0.3.0 sealed late files without a detector name, as it did files that are not images."""
    survey = await start_survey(seal_timeout_s=3.0)
    expected_sources = list_sources(await survey.publish_image("control"))
    renamed_paths = [shutil.copy(path, survey.directory / f"raw-{path.name}") for path in survey.paths]
    for image_id, paths in (("same-names", survey.paths), ("other-names", renamed_paths)):
        declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, image_id), paths)
        files = [*declaration.files[:2], *(DeclaredFile(path.name, is_image=False) for path in paths[2:])]
        declaration = await survey.camera.declare_object(replace(declaration, files=files))
        await survey.camera.upload_files(declaration, paths[:2], timeout_s=TIMEOUT_S)
        parent = await survey.wait_for_batch(image_id)
        await survey.camera.upload_files(declaration, paths[2:], timeout_s=TIMEOUT_S)
        await survey.camera.wait_for_milestone(declaration, Milestone.DISTRIBUTED)
        if paths is renamed_paths:
            assert len((await survey.read_json("reprocess", image_id))["detectors"]) == 4
        assert list_sources(parent, await survey.wait_for_batch(f"{image_id}+supp1")) == expected_sources


def write_rafts(paths):
    """Return copies of `paths` in rafts of two CCDs, whose DETECTOR names only the slot in the raft."""
    raft_paths = [path.with_name(f"R{index // 2}_S{index % 2}.fits") for index, path in enumerate(paths)]
    for path, raft_path in zip(paths, raft_paths, strict=True):
        fits.writeto(raft_path, fits.getdata(path), fits.Header({"DETECTOR": raft_path.stem[-2:]}))
    return raft_paths


async def test_reprocessing_of_an_unpaired_raft_publishes_one_supplement_without_alerts(start_survey):
    survey = await start_survey()
    reference_paths, paths = write_rafts(survey.reference_paths), write_rafts(survey.paths)
    for paired_count in (2, 4):
        image_id, unpaired_paths = f"image-{paired_count}", paths[paired_count : paired_count + 2]
        await survey.add_reference(image_id, reference_paths[:paired_count])
        await survey.publish_image(image_id, paths[: paired_count + 2], reference_id=image_id)
        outcome = await reprocess_image(survey.operator, image_id, timeout_s=60)
        assert (outcome.image_id, outcome.batch.alert_count) == (f"{image_id}+supp1", 0)
        assert outcome.detectors == [path.name for path in unpaired_paths] and outcome.list_failures()


async def test_late_file_that_is_only_archived_gets_no_alerts_under_a_name_of_the_reference(start_survey):
    survey = await start_survey(seal_timeout_s=3.0)
    key, camera, (*paths, archived_path, late_path) = (
        ObjectKey(ObjectKind.IMAGE, "E"),
        survey.camera,
        survey.paths,
    )
    declaration = replace(create_declaration(key, paths), file_count=len(survey.paths))
    await camera.upload_files(await camera.declare_object(declaration), paths, timeout_s=TIMEOUT_S)
    await survey.wait_for_batch("E")
    for path in (archived_path, late_path):
        addition = create_declaration(key, [path], readout_time=declaration.exposure.readout_time)
        files = [replace(addition.files[0], is_image=path == late_path)]
        addition = await camera.declare_object(replace(addition, files=files, adds_files=True))
        await camera.upload_files(addition, [path], timeout_s=TIMEOUT_S)
        if path == archived_path:
            await poll_until(lambda: is_sealed(survey, "E", archived_path.name))
    await survey.wait_for_batch("E+supp1")
    (manifest,) = (await survey.get_status("main", "E+supp1")).manifests
    assert [entry.file.name for entry in manifest.batch_entries] == [late_path.name]
    assert (await survey.read_json("reprocess", "E"))["detectors"] == []


async def is_sealed(survey, image_id, name):
    manifests = (await survey.get_status("summit", image_id)).manifests
    return any(entry.file.name == name for manifest in manifests for entry in manifest.entries)


async def test_reprocessing_names_unpaired_files_by_a_detector_keyword_that_was_set_later(start_survey):
    survey = await start_survey(relays_per_site=1)
    expected_sources = list_sources(await survey.publish_image("control"))
    paths = [survey.directory / f"image-{index}.fits.fz" for index in range(len(survey.paths))]
    for source_path, path in zip(survey.paths, paths, strict=True):
        with fits.open(source_path, disable_image_compression=True) as hdus:
            hdus[0].header.rename_keyword("DETECTOR", "SLOT")
            hdus.writeto(path)
    assert not (await survey.publish_image("image", paths)).alerts
    config = replace(survey.cluster.config, keywords=KeywordMap(detector="SLOT"))
    async with AsyncOperatorClient(config) as operator:
        await reprocess_image(operator, "image", timeout_s=TIMEOUT_S)
        assert list_sources(await survey.wait_for_batch("image+supp1")) == expected_sources
        assert (await reprocess_image(operator, "image", timeout_s=TIMEOUT_S)).image_id is None


async def test_reprocessing_names_unpaired_files_again_after_a_wrong_detector_keyword(start_survey):
    survey = await start_survey(relays_per_site=1)
    paths = [survey.directory / f"image-{index}.fits.fz" for index in range(len(survey.paths))]
    for index, (source_path, path) in enumerate(zip(survey.paths, paths, strict=True)):
        with fits.open(source_path, disable_image_compression=True) as hdus:
            hdus[0].header.rename_keyword("DETECTOR", "SLOT")
            hdus[0].header["SERIAL"] = f"serial{index}"
            hdus.writeto(path)
    await survey.publish_image("image", paths)
    for keyword in "SERIAL", "SLOT":
        config = replace(survey.cluster.config, keywords=KeywordMap(detector=keyword))
        async with AsyncOperatorClient(config) as operator:
            await reprocess_image(operator, "image", timeout_s=TIMEOUT_S)
    assert (await survey.wait_for_batch("image+supp2")).alerts
