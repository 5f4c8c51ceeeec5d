"""Files that have lost what identified them, and the pairs of histories that no rule can tell apart."""

import gzip
import io
import shutil
from datetime import UTC, datetime

import numpy as np
import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.fits.pixel_samples import read_pixel_sample
from polaris_relay.ledger.ingest import declarations
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount, summarize_outcome
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.repairs import count_unrepaired_losses, find_repaired_statuses
from polaris_relay.model.supplements import ReprocessRequest, WithheldAction
from polaris_relay.publication.open_image import ImageState, OpenImage
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT
from polaris_relay.testbed.simulation.process import WALL_CLOCK_ORIGIN
from tests.watcher.generated_camera import draw_pixels, encode_fits, write_file
from tests.watcher.test_watcher import format_image_id, list_published_ids, wait_for_notices

OLD_READOUT_TIME = WALL_CLOCK_ORIGIN - 3600


def encode_tiles(pixels, cards, **options):
    stream = io.BytesIO()
    fits.CompImageHDU(pixels, fits.Header(cards), **{"dither_seed": 1} | options).writeto(stream)
    return stream.getvalue()


def decode_tiles(content):
    return fits.getdata(io.BytesIO(content))


def list_time_cards(index):
    return {"DATE-OBS": f"2027-01-08T03:{index:02}:00"}


def encode_twins(cards):
    """Return an exposure's pixels, and by history the quantized file of it or of a new exposure.

    The exposures differ by less than the step, so the two files are equal.
    """
    pixels, options = draw_pixels(1), {"quantize_level": -16.0, "quantize_method": 1}
    content = encode_tiles(pixels, cards, **options)
    is_extreme = (pixels < pixels.min(1, keepdims=True) + 16) | (pixels > pixels.max(1, keepdims=True) - 16)
    other_pixels = np.where(is_extreme, pixels, decode_tiles(content))
    assert (other_pixels != pixels).sum() > 1000
    contents = {"version": content, "new": encode_tiles(other_pixels, cards, **options)}
    assert contents["version"] == contents["new"]
    return pixels, contents


async def add_reference(observatory, *names):
    paths = [
        write_file(observatory.root / name, encode_fits(draw_pixels(59, index), {}))
        for index, name in enumerate(names or ["reference.fits"])
    ]
    await observatory.submit_object(ObjectKey(ObjectKind.REFERENCE, "reference"), paths)


async def submit_files(observatory, contents):
    for name, content in contents.items():
        await wait_for_notices(observatory, path := write_file(observatory.directory / name, content))
        path.unlink()


async def submit_unkeyed_image(observatory, content):
    """Submit `content` as a watcher of release 0.6 did."""
    key = ObjectKey(ObjectKind.IMAGE, "old")
    observatory.readout_times[key] = OLD_READOUT_TIME
    await observatory.submit_object(
        key, [write_file(observatory.root / "old.fits", content)], "host;lookup=1"
    )


def list_old_cards(delay_s=0):
    return {"DATE-OBS": datetime.fromtimestamp(OLD_READOUT_TIME + delay_s, UTC).isoformat()[:19]}


@pytest.mark.parametrize("dtype", [np.float32, np.uint16])
@pytest.mark.parametrize("codec", ["RICE_1", "GZIP_1", "GZIP_2"])
@pytest.mark.parametrize("quantize_method", [-1, 1, 2])
def test_sample_has_the_pixels_that_astropy_decodes(tmp_path, dtype, codec, quantize_method):
    pixels = np.tile(draw_pixels(1), 5).astype(dtype)
    content = encode_tiles(
        pixels, {}, compression_type=codec, quantize_method=quantize_method, dither_seed=9999
    )
    sample = read_pixel_sample(write_file(tmp_path / "a.fits.fz", content))
    assert sample.values == pytest.approx(decode_tiles(content)[24, 96:160].tolist(), rel=1e-7)
    assert sample.is_other_encoding(
        read_pixel_sample(write_file(tmp_path / "a.fits", encode_fits(pixels, {})))
    )


@pytest.mark.parametrize("noise", [10.0, 1.0])
def test_exposures_with_one_static_structure_are_no_encodings_of_each_other(tmp_path, noise):
    """The structure sets a step of about 4, so the lower `noise` is a quarter of it."""
    rng, samples = np.random.default_rng(1), []
    for index in range(60):
        pixels = (1.6 * draw_pixels(1) + rng.normal(0, noise, (48, 64))).astype(np.float32)
        tiles = encode_tiles(pixels, {}, quantize_level=4.0, quantize_method=1, dither_seed=1 + index % 3)
        samples.append(
            read_pixel_sample(
                write_file(tmp_path / "a.fits", tiles if index % 4 else encode_fits(pixels, {}))
            )
        )
    assert not any(
        one.is_other_encoding(other) for index, one in enumerate(samples) for other in samples[:index]
    )


def test_constant_pixels_have_no_sample(tmp_path):
    assert read_pixel_sample(write_file(tmp_path / "a.fits", encode_fits(np.zeros((48, 64)), {}))) is None


@pytest.mark.parametrize("has_journal", [True, False])
@pytest.mark.parametrize(
    "change", ["quantized", "quantized_again", "unpacked", "lossless", "recoded", "twin"]
)
async def test_file_whose_key_and_encoding_change_is_withheld(observatory, change, has_journal):
    """The bytes of "twin" can also be a new exposure, which only an operator can know."""
    pixels, cards, corrected_cards = draw_pixels(1), list_time_cards(1), list_time_cards(2)
    pixels = pixels.astype(np.uint16) if change in ("lossless", "recoded") else pixels
    is_tiled = change in ("quantized_again", "unpacked", "recoded")
    original = encode_tiles(pixels, cards) if is_tiled else encode_fits(pixels, cards)
    if change == "twin":
        version = encode_twins(corrected_cards)[1]["new"]
    elif change == "recoded":
        version = encode_tiles(pixels, corrected_cards, compression_type="GZIP_1")
    elif change == "unpacked":
        version = encode_fits(decode_tiles(original), corrected_cards)
    else:
        version = encode_tiles(decode_tiles(original), corrected_cards, quantize_level=2.0, quantize_method=1)
    await add_reference(observatory)
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": original})
    await observatory.kill_watcher()
    if not has_journal:
        shutil.rmtree(observatory.journal_path.parent)
    await observatory.start_watcher()
    await submit_files(
        observatory, {"b.fits": version, "c.fits": encode_tiles(draw_pixels(3), list_time_cards(3))}
    )
    assert list_published_ids(observatory) == [format_image_id(1), format_image_id(3)]
    assert observatory.list_withheld_files() == {blake3(version).digest(): "repeated_pixels"}


@pytest.mark.parametrize("trigger", ["moved", "edited", "undated", "copied", "emptied_summit"])
async def test_file_of_release_0_6_is_withheld_without_its_journal(observatory, trigger):
    cards = {"OBSID": "1"} | ({} if trigger == "undated" else list_old_cards())
    await add_reference(observatory)
    await submit_unkeyed_image(observatory, encode_fits(draw_pixels(1), cards))
    observatory.cluster.wait_for_convergence()
    path = write_file(observatory.root / "a.fits.fz", version := encode_tiles(draw_pixels(1), cards))
    if trigger == "emptied_summit":
        observatory.set_link_state(False)
        observatory.erase_summit()
    if trigger not in ("moved", "copied"):
        shutil.move(path, observatory.directory)
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    if trigger == "moved":
        shutil.move(path, observatory.directory)
    elif trigger == "copied":
        write_file(observatory.directory / path.name, version)
    elif trigger == "emptied_summit":
        await wait_for_manifests(observatory, "1")
        observatory.set_link_state(True)
    await wait_for_notices(observatory, observatory.directory / path.name)
    assert list_published_ids(observatory) == ["old"]
    assert observatory.list_withheld_files() == {blake3(version).digest(): "predates_keys"}


@pytest.mark.parametrize("trigger", ["undated", "wrong_date", "gzip", "emptied_summit"])
async def test_file_of_release_0_6_that_is_copied_back_is_withheld(observatory, trigger):
    """No time connects the file with the old image."""
    cards = {"OBSID": "1"} | (list_old_cards(delay_s=-86_400) if trigger == "wrong_date" else {})
    content = encode_fits(draw_pixels(1), cards)
    await add_reference(observatory)
    await submit_unkeyed_image(observatory, content)
    if trigger == "emptied_summit":
        isolate_emptied_summit(observatory)
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    name, content = ("a.fits.gz", gzip.compress(content)) if trigger == "gzip" else ("a.fits", content)
    path = write_file(observatory.directory / name, content)
    await wait_for_manifests(observatory, "1")
    observatory.set_link_state(True)
    await wait_for_notices(observatory, path)
    await submit_files(observatory, {"b.fits": encode_fits(draw_pixels(2), {"OBSID": "2"})})
    assert list_published_ids(observatory) == ["2", "old"]
    assert observatory.list_withheld_files() == {blake3(content).digest(): "repeated_pixels"}


async def test_exposure_after_the_last_image_of_release_0_6_is_published_without_a_journal(observatory):
    await add_reference(observatory)
    await submit_unkeyed_image(observatory, encode_fits(draw_pixels(1), list_old_cards()))
    content = encode_fits(draw_pixels(2), {"OBSID": "2"} | list_old_cards(delay_s=130))
    path = write_file(observatory.directory / "a.fits", content)
    await observatory.start_watcher()
    await wait_for_notices(observatory, path)
    assert list_published_ids(observatory) == ["2", "old"]


async def test_version_of_a_withheld_file_is_not_published_with_the_other_detectors(observatory):
    await add_reference(observatory, "a.fits", "b.fits")
    await submit_unkeyed_image(observatory, encode_fits(draw_pixels(1), {"OBSID": "1"}))
    path = write_file(observatory.directory / "a.fits", encode_fits(draw_pixels(1), {"OBSID": "1"}))
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    await submit_files(observatory, {"a.fits.fz": encode_tiles(draw_pixels(1), {"OBSID": "1"})})
    await wait_for_notices(observatory, path)
    assert not observatory.list_batches().get("1")


def find_image_repairs(observatory, image_id):
    """Return the repaired statuses and the number of lost detectors, as listings and health show them."""
    batches, published = (
        observatory.cluster.ledgers[MAIN].machine.batches,
        observatory.cluster.checker.published,
    )
    committed = {key: batches.get_batch(header.sequence) for key, header in published.items()}
    outcomes = {key: summarize_outcome(item.manifest, item.decode_batch()) for key, item in committed.items()}
    arguments = image_id, outcomes[image_id], outcomes.get
    return find_repaired_statuses(*arguments), sum(loss.count for loss in count_unrepaired_losses(*arguments))


def release_withheld_files(observatory, image_id):
    ledger = observatory.cluster.ledgers[MAIN]
    request = ReprocessRequest(withheld_action=WithheldAction.RELEASE)
    ledger.run_event(lambda: ledger.machine.supplements.reprocess_image(image_id, request))


@pytest.mark.parametrize("steps", [("late_file", "release"), ("release", "late_file")])
async def test_image_is_repaired_only_when_its_withheld_and_its_late_detector_have_alerts(observatory, steps):
    await add_reference(observatory, "a.fits", "b.fits")
    await submit_unkeyed_image(observatory, encode_fits(draw_pixels(9), {}))
    path = write_file(observatory.directory / "a.fits", encode_fits(draw_pixels(1), {"OBSID": "1"}))
    await observatory.start_watcher()
    await wait_for_notices(observatory, path)
    await observatory.advance_until(lambda: "1" in observatory.list_batches())
    assert list(observatory.list_withheld_files().values()) == ["predates_keys"]
    repairs = []
    for step in steps:
        if step == "release":
            release_withheld_files(observatory, "1")
        else:
            await submit_files(observatory, {"b.fits": encode_fits(draw_pixels(2), {"OBSID": "1"})})
        await observatory.advance_until(lambda: f"1+supp{len(repairs) + 1}" in observatory.list_batches())
        repairs.append(find_image_repairs(observatory, "1"))
    assert repairs == [((), 1), ((DetectorStatus.MISSING,), 0)]


@pytest.mark.parametrize("detector", "ab")
async def test_released_file_of_another_exposure_does_not_repair_a_missing_detector(observatory, detector):
    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    for index, name in enumerate(("a.fits", f"{detector}.fit")):
        await submit_files(
            observatory, {name: encode_fits(draw_pixels(index), {"OBSID": "1"} | list_time_cards(index))}
        )
    await observatory.advance_until(observatory.list_withheld_files)
    release_withheld_files(observatory, "1")
    await observatory.advance_until(lambda: "1+supp1" in observatory.list_batches())
    assert find_image_repairs(observatory, "1") == ((), 1)


def list_histories(possible, impossible, reason):
    """Both histories give the watcher the same bytes at the same time, and need different outcomes."""
    return [possible, pytest.param(impossible, marks=pytest.mark.xfail(strict=True, reason=reason))]


@pytest.mark.parametrize("history", list_histories("new", "version", "K26: equal to a new exposure"))
async def test_quantized_undated_file_of_release_0_6_after_a_lost_journal(observatory, history):
    """The key and the pixels of a "version" are only in the stored file."""
    pixels, contents = encode_twins({"OBSID": "2"})
    await add_reference(observatory)
    await submit_unkeyed_image(observatory, encode_fits(pixels, {"OBSID": "1" if history == "new" else "2"}))
    await observatory.start_watcher()
    await submit_files(observatory, {"b.fits.fz": contents[history]})
    assert ("2" in list_published_ids(observatory)) == (history == "new")


def isolate_emptied_summit(observatory):
    observatory.cluster.wait_for_convergence()
    observatory.set_link_state(False)
    observatory.erase_summit()


async def wait_for_manifests(observatory, image_id, manifest_count=1):
    manifests, key = (
        observatory.cluster.ledgers[SUMMIT].machine.manifests,
        ObjectKey(ObjectKind.IMAGE, image_id),
    )
    await observatory.advance_until(lambda: len(manifests.list_manifests(key)) >= manifest_count)


@pytest.mark.parametrize("history", ["slow_clock", "copied"])
async def test_file_with_an_old_header_time_at_an_emptied_and_isolated_summit(observatory, history):
    """Both are sealed during the outage. Only the processing site can see the image of release 0.6."""
    content = encode_fits(draw_pixels(1), {"OBSID": "1"} | list_old_cards())
    await add_reference(observatory)
    if history == "copied":
        await submit_unkeyed_image(observatory, content)
    isolate_emptied_summit(observatory)
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    path = write_file(observatory.directory / "a.fits", content)
    await wait_for_manifests(observatory, "1")
    observatory.set_link_state(True)
    await wait_for_notices(observatory, path)
    is_copied, digest = history == "copied", blake3(content).digest()
    assert observatory.list_withheld_files() == ({digest: "predates_keys"} if is_copied else {})
    assert list_published_ids(observatory) == ["old" if is_copied else "1"]
    assert [len(ledger.machine.withheld) for ledger in observatory.cluster.ledgers.values()] == [
        is_copied
    ] * 4


@pytest.mark.parametrize("trigger", ["lost_journal", "emptied_summit", "late_file"])
async def test_corrected_key_after_a_lost_journal_is_withheld_until_its_release(observatory, trigger):
    """With "late_file", the corrected file joins an image that the emptied summit has sealed."""
    await add_reference(observatory, *(["a.fits", "b.fits"] if trigger == "late_file" else []))
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": encode_fits(draw_pixels(1), {"OBSID": "1"})})
    await observatory.kill_watcher()
    shutil.rmtree(observatory.journal_path.parent)
    if trigger != "lost_journal":
        isolate_emptied_summit(observatory)
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    observatory.notices.clear()
    expected_ids, paths = ["1"], []
    if trigger == "late_file":
        expected_ids.append("2")
        paths.append(
            write_file(observatory.directory / "b.fits", encode_fits(draw_pixels(2), {"OBSID": "2"}))
        )
        await wait_for_manifests(observatory, "2")
    corrected = encode_fits(draw_pixels(1), {"OBSID": "2"})
    paths.append(write_file(observatory.directory / "a.fits", corrected))
    await wait_for_manifests(observatory, "2", len(paths))
    observatory.set_link_state(True)
    await wait_for_notices(observatory, *paths)
    assert list_published_ids(observatory) == expected_ids
    assert observatory.list_withheld_files() == {blake3(corrected).digest(): "repeated_pixels"}
    release_withheld_files(observatory, "2")
    await observatory.advance_until(lambda: "2+supp1" in observatory.list_batches())
    assert observatory.list_batches()["2+supp1"] == [blake3(corrected).digest()]
    assert not observatory.list_withheld_files()


async def test_isolated_summit_takes_more_old_files_than_it_can_keep_open(observatory, monkeypatch):
    monkeypatch.setattr(declarations, "MAX_OPEN_OBJECTS", 2)
    await add_reference(observatory)
    isolate_emptied_summit(observatory)
    paths = [
        write_file(
            observatory.directory / f"{index}.fits", encode_fits(draw_pixels(index), {"OBSID": str(index)})
        )
        for index in range(4)
    ]
    await observatory.start_watcher(file_count=1)
    for path in paths:
        await wait_for_manifests(observatory, path.stem)
    observatory.set_link_state(True)
    await wait_for_notices(observatory, *paths)
    assert list_published_ids(observatory) == [path.stem for path in paths]


async def test_late_detector_is_published_although_an_emptied_summit_took_it_for_another_exposure(
    observatory,
):
    def encode_exposure(index, detector_index):
        return encode_fits(draw_pixels(index, detector_index), {"OBSID": "1"} | list_time_cards(index))

    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": encode_exposure(1, 0)})
    isolate_emptied_summit(observatory)
    observatory.notices.clear()
    paths, contents = [], {"a.fits": encode_exposure(2, 0), "b.fits": encode_exposure(1, 1)}
    for name, content in contents.items():
        paths.append(write_file(observatory.directory / name, content))
        await wait_for_manifests(observatory, "1", len(paths))
    observatory.set_link_state(True)
    await wait_for_notices(observatory, *paths)
    assert observatory.list_withheld_files() == {blake3(contents["a.fits"]).digest(): "key_reused"}
    assert observatory.list_batches()["1+supp1"] == [blake3(contents["b.fits"]).digest()]


async def test_proposer_waits_for_older_manifests_only_if_a_file_may_be_old(observatory):
    await add_reference(observatory)
    await observatory.start_watcher()
    exposures = {"OBSID": "1"}, {"OBSID": "2"}, {"OBSID": "3"} | list_old_cards()
    await submit_files(
        observatory,
        {f"{index}.fits": encode_fits(draw_pixels(index), cards) for index, cards in enumerate(exposures)},
    )
    core, now = observatory.cluster.ledgers[MAIN].machine, observatory.now
    first, *manifests = (core.manifests.list_manifests(ObjectKey(ObjectKind.IMAGE, key))[0] for key in "123")
    core.context.sets.manifests = core.manifests.sequences.without_number(first.sequence)
    new_image, old_image = (OpenImage(manifest, ImageState.LATE, now) for manifest in manifests)
    assert core.pins.resolve_image(new_image, now) is not None
    assert core.pins.resolve_image(old_image, now) is None
    assert "fetching older manifests" in old_image.waiting_reason


async def submit_as_two_instruments(observatory, contents):
    await add_reference(observatory)
    for instrument, content in zip("AB", contents, strict=True):
        await observatory.start_watcher(instrument=instrument)
        await submit_files(observatory, {f"{instrument}.fits": content})
        await observatory.kill_watcher()
        shutil.rmtree(observatory.journal_path.parent)


@pytest.mark.parametrize("encode", [encode_fits, encode_tiles])
async def test_pixels_of_another_instrument_are_withheld_after_a_lost_journal(observatory, encode):
    version = encode(draw_pixels(1), {"OBSID": "1", "INSTRUME": "B"})
    await submit_as_two_instruments(observatory, [encode_fits(draw_pixels(1), {"OBSID": "1"}), version])
    assert list_published_ids(observatory) == ["A-1"]
    assert observatory.list_withheld_files() == {blake3(version).digest(): "repeated_pixels"}


@pytest.mark.parametrize("step", [4.0, 100.0])
async def test_quantized_file_of_another_instrument_is_withheld_after_a_lost_journal(observatory, step):
    version = encode_tiles(draw_pixels(1), {"OBSID": "1"}, quantize_level=-step, quantize_method=1)
    await submit_as_two_instruments(observatory, [encode_fits(draw_pixels(1), {"OBSID": "1"}), version])
    assert list_published_ids(observatory) == ["A-1"]


async def test_coarsely_quantized_file_does_not_withhold_the_exposures_of_another_instrument(observatory):
    coarse = encode_tiles(draw_pixels(1), {"OBSID": "1"}, quantize_level=-1e6, quantize_method=1)
    content = encode_fits(draw_pixels(2), {"OBSID": "1"})
    samples = [read_pixel_sample(write_file(observatory.root / "a.fits", item)) for item in (coarse, content)]
    assert samples[0].is_other_encoding(samples[1])
    await submit_as_two_instruments(observatory, [coarse, content])
    assert list_published_ids(observatory) == ["A-1", "B-1"]


async def test_proposer_withholds_only_the_repeated_file_of_a_manifest(observatory):
    await add_reference(observatory, "a.fits", "b.fits")
    await observatory.start_watcher()
    await submit_files(observatory, {"a.fits": encode_fits(draw_pixels(1), {"OBSID": "1"})})
    await observatory.kill_watcher()
    shutil.rmtree(observatory.journal_path.parent)
    isolate_emptied_summit(observatory)
    await observatory.start_watcher()
    await observatory.advance_clock(3)
    observatory.notices.clear()
    repeated, new = (encode_fits(draw_pixels(index), {"OBSID": "2"}) for index in (1, 2))
    contents = {"a.fits": repeated, "b.fits": new}
    paths = [write_file(observatory.directory / name, content) for name, content in contents.items()]
    await wait_for_manifests(observatory, "2")
    observatory.set_link_state(True)
    await wait_for_notices(observatory, *paths)
    assert observatory.list_withheld_files() == {blake3(repeated).digest(): "repeated_pixels"}
    assert observatory.list_batches()["2"] == [blake3(new).digest()]


def test_versions_of_one_detector_repair_only_that_detector():
    losses = tuple(
        ProblemCount(status, 1, "a", "cause") for status in (DetectorStatus.FAILED, DetectorStatus.MISSING)
    )
    outcomes = {
        "1": BatchOutcome(2, 0, losses, ("a.fits",), ("unnamed/2",), file_detectors=(("a.fits", "a"),)),
        "1+supp1": BatchOutcome(1, 1, completed_files=("a.fits.fz",), file_detectors=(("a.fits.fz", "a"),)),
    }
    assert find_repaired_statuses("1", outcomes["1"], outcomes.get) == (DetectorStatus.FAILED,)
