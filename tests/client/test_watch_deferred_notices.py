"""Files that are unreachable when their image is saved, and that reappear unchanged under their paths."""

from tests.client import test_watch_delivery, test_watch_planner
from tests.client.fits_files import PIXELS, write_fits
from tests.client.test_watch_delivery import wait_until

camera = test_watch_delivery.camera
watch = test_watch_planner.watch


def write_exposure(camera, directory, prefix, minute):
    for name in "ab":
        cards = {"DATE-OBS": f"2027-01-08T03:{minute:02}:00", "CCDNAME": name}
        write_fits(directory / f"{prefix}{name}.fits", camera.generator.permutation(PIXELS), **cards)


async def submit_exposures_across_directory_outage(camera):
    """Save the image `night` while the watched directory is absent, and restore that with a new exposure."""
    camera.summit.is_linked = False
    write_exposure(camera, staged_directory := camera.root / "staging", "", 0)
    (staged_directory / "weather.txt").write_text("clear")
    staged_directory.rename(camera.directory / "night")
    await wait_until(lambda: camera.held_ids == ["night"])
    moved_directory = camera.directory.rename(camera.root / "moved")
    camera.summit.is_linked = True
    await wait_until(lambda: camera.count_pending_images() == 0)
    assert camera.read_notices() == []
    write_exposure(camera, moved_directory / "night", "second_", 1)
    moved_directory.rename(camera.directory)
    await wait_until(lambda: all(map(camera.has_notice, camera.directory.glob("night/*"))))


async def test_next_exposure_is_named_by_its_files(camera):
    await submit_exposures_across_directory_outage(camera)
    assert camera.held_ids == ["night", "night_second"]


async def test_saved_sidecar_does_not_join_the_next_exposure(camera):
    await submit_exposures_across_directory_outage(camera)
    assert list(map(sorted, camera.summit.stored.values())) == [
        ["a.fits", "b.fits", "weather.txt"],
        ["second_a.fits", "second_b.fits"],
    ]
    path = str(camera.directory / "night/weather.txt")
    assert [notice["image_id"] for notice in camera.read_notices() if path in notice["paths"]] == ["night"]


def test_late_file_joins_its_image(watch):
    watch.pending = []
    watch.write("one/a.fits", 0, CCDNAME="a")
    watch.start()
    assert watch.plan_after(2) == {"one": ["a.fits"]}
    image = watch.pending.pop()
    watch.journal.update_image(image, [], is_saved=True, unreported_files=frozenset(image.files))
    assert watch.plan_changes() == {}
    watch.write("one/b.fits", 0, CCDNAME="b")
    assert watch.plan_changes() == {"one": ["b.fits"]}
