"""The images and references of an audit, and how the camera submits each."""

import enum
import itertools
import random
from pathlib import Path
from typing import NamedTuple

import msgspec
from astropy.io import fits

from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.audit.schedule import get_outage_period
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.sky import PROFILES, SyntheticSky, get_field_name
from polaris_relay.testbed.sky.generator import SkyProfile

STANDIN_INTERVAL = 100
"""By default, one image in this many is a 60 MB frame."""
PRIVATE_PROGRAM = "private"
"""Also the prefix of its image IDs."""
_PRIVATE_FIRST_INDEX = 50_000
"""Beyond the exposures of the plans and the phases, so that no two images have equal pixels."""
_REPLACEMENT_COUNT = 3
_THREAD_COUNT = 4
_DISTURBANCE_INTERVAL = 7
_LARGE_FILES_INTERVAL = 19
_DELAYS_S = (4.0, 36.0, 36.0)
"""The audit's shortened deadline and the 30 s seal timeout of release 0.3.0 lie between the two values."""
_OUTAGE_DETECTION_S = 4.0
_NEW_FIELD_IMAGE_COUNT = 4

TINY_FIELD, _STANDIN_FIELD, MANY_FILES_FIELD, _NEW_FIELD, _LARGE_FILES_FIELD = range(5)
MOSAIC_FIELD = 5
"""Every file has the same DETECTOR card, and a CCDNAME of its own. Only a phase uses this field."""
_FIELD_PROFILES = (
    PROFILES["tiny"],
    PROFILES["standin"],
    # A client uploads a few files at a time, so a signal finds this frame half uploaded.
    SkyProfile(36, 200, 360, star_count=15, frame_bytes=3_120_000, pixel_noise=5000.0),
    PROFILES["tiny"],
    # Files of 5 MB cross a link in several chunks, and relays write them with direct I/O.
    SkyProfile(2, 1600, 100, star_count=300, frame_bytes=10_240_000, pixel_noise=8500.0),
)


class IngestMethod(enum.StrEnum):
    PYTHON = enum.auto()
    COMMAND = enum.auto()
    WATCHER = enum.auto()
    SEVERAL_HOSTS = enum.auto()


class Disturbance(enum.StrEnum):
    NONE = enum.auto()
    STALL = enum.auto()
    """The client is paused after its first file. With a watcher or several hosts, most files are late."""
    STRAGGLER = enum.auto()
    """A third of the files is late."""
    CLIENT_DEATH = enum.auto()
    """The client is killed after its first file, and started again."""
    DEAD_READOUT_HOST = enum.auto()
    """A third of the files never comes, and the camera abandons it."""
    SECOND_CAMERA = enum.auto()
    """Another camera submits other bytes under the same image ID and file names."""
    LATE_FILE = enum.auto()
    """One watched file is late."""
    SUBSETS = enum.auto()
    """The camera declares every file and uploads most. Later calls each submit only some of the others."""


_DISTURBED_CASES = [
    *itertools.product(IngestMethod, (Disturbance.STALL, Disturbance.CLIENT_DEATH)),
    (IngestMethod.WATCHER, Disturbance.STRAGGLER),
    (IngestMethod.SEVERAL_HOSTS, Disturbance.STRAGGLER),
    (IngestMethod.SEVERAL_HOSTS, Disturbance.DEAD_READOUT_HOST),
    (IngestMethod.PYTHON, Disturbance.SECOND_CAMERA),
]
_METHOD_WEIGHTS = (4, 1, 2, 3)


class ImagePlan(msgspec.Struct, frozen=True):
    key: ObjectKey
    field_index: int
    method: IngestMethod
    disturbance: Disturbance = Disturbance.NONE
    delay_s: float = 0.0
    """Duration of the disturbance."""
    reference_id: str | None = None
    """The reference that the camera names."""
    is_renamed: bool = False
    """Whether the file names have random prefixes, so that nobody can predict the name of a late file."""

    @property
    def field(self) -> str:
        return get_field_name(self.field_index)


class Reference(NamedTuple):
    key: ObjectKey
    field: str
    start_s: float
    """Time after the first readout at which the reference is added. With 0, it is added before the run."""
    wait: str = "distributed"


def get_detector(path: Path) -> str:
    return path.name.partition(".")[0].rpartition("_")[2]


def _share_detector_card(paths: list[Path]) -> None:
    for path in paths:
        with fits.open(path, mode="update", disable_image_compression=True) as hdus:
            hdus[0].header.update(DETECTOR="Mosaic", CCDNAME=get_detector(path))


def _create_reference_key(index: int) -> ObjectKey:
    return ObjectKey(ObjectKind.REFERENCE, f"reference-{index}")


def plan_images(seed: int, image_count: int, cadence_s: float, standin_interval: int) -> list[ImagePlan]:
    rng = random.Random(seed)
    cases = itertools.cycle(rng.sample(_DISTURBED_CASES, len(_DISTURBED_CASES)))
    new_field_index = int((get_outage_period(image_count * cadence_s)[0] + _OUTAGE_DETECTION_S) / cadence_s)
    plans = []
    for index in range(image_count):
        key, (method,) = get_image_key(index), rng.choices(list(IngestMethod), _METHOD_WEIGHTS)
        if 0 < index - new_field_index <= _NEW_FIELD_IMAGE_COUNT:
            reference_id = _create_reference_key(_NEW_FIELD).object_id if index % 2 else None
            plans.append(ImagePlan(key, _NEW_FIELD, IngestMethod.PYTHON, reference_id=reference_id))
        elif index % standin_interval == standin_interval // 2:
            plans.append(ImagePlan(key, _STANDIN_FIELD, IngestMethod.SEVERAL_HOSTS))
        elif index % _DISTURBANCE_INTERVAL == 0:
            plans.append(ImagePlan(key, MANY_FILES_FIELD, *next(cases), rng.choice(_DELAYS_S)))
        elif index % _LARGE_FILES_INTERVAL == 0:
            plans.append(ImagePlan(key, _LARGE_FILES_FIELD, IngestMethod.PYTHON))
        else:
            plans.append(ImagePlan(key, TINY_FIELD, method))
    return plans


class Workload:
    """Every image and reference has different bytes, so a copy or batch under the wrong ID is noticed."""

    def __init__(
        self, directory: Path, seed: int, image_count: int, cadence_s: float, standin_interval: int
    ) -> None:
        """Blocks while it writes the files under `directory`."""
        self.plans = plan_images(seed, image_count, cadence_s, standin_interval)
        self.references: list[Reference] = []
        self.originals: dict[ObjectKey, list[Path]] = {}
        """The declared files. The camera removes abandoned ones, and enters those of a winning camera."""
        self.second_camera_files: dict[ObjectKey, list[Path]] = {}
        skies = [SyntheticSky(profile, seed) for profile in _FIELD_PROFILES]
        self._directory = directory
        self._skies = [*skies, SyntheticSky(PROFILES["tiny"], seed)]
        duration_s = image_count * cadence_s
        self._spare_indexes = spare_indexes = itertools.count(image_count)

        def write_exposure(name: str, field_index: int, index: int, alert_count: int | None) -> list[Path]:
            exposure = skies[field_index].write_exposure(
                directory / name,
                index,
                field_index=field_index,
                alert_count=alert_count,
                thread_count=_THREAD_COUNT,
            )
            return exposure.paths

        for field_index, sky in enumerate(skies):
            key = _create_reference_key(field_index)
            reference = Reference(key, get_field_name(field_index), 0)
            if field_index == _NEW_FIELD and image_count:
                start_s = get_outage_period(duration_s)[0] + _OUTAGE_DETECTION_S
                reference = reference._replace(start_s=start_s, wait="saved")
            self.references.append(reference)
            self.originals[key] = sky.write_reference(
                directory / key.object_id, field_index=field_index, thread_count=_THREAD_COUNT
            )
        for index in range(1, _REPLACEMENT_COUNT + 1):
            key = _create_reference_key(len(self.references))
            start_s = index * duration_s / (_REPLACEMENT_COUNT + 1)
            self.references.append(Reference(key, get_field_name(TINY_FIELD), start_s))
            self.originals[key] = write_exposure(key.object_id, TINY_FIELD, next(spare_indexes), 0)
        for index, plan in enumerate(self.plans):
            self.originals[plan.key] = write_exposure(plan.key.object_id, plan.field_index, index, None)
            if plan.disturbance is Disturbance.SECOND_CAMERA:
                self.second_camera_files[plan.key] = write_exposure(
                    f"{plan.key.object_id}-second", plan.field_index, next(spare_indexes), None
                )

    def add_image(
        self,
        field_index: int,
        method: IngestMethod,
        disturbance: Disturbance,
        delay_s: float,
        name_rng: random.Random | None,
    ) -> ImagePlan:
        """Write an image that is not in `plans`. With `name_rng`, each file name has a random prefix."""
        key = get_image_key(index := next(self._spare_indexes))
        sky, directory = self._skies[field_index], self._directory / key.object_id
        paths = sky.write_exposure(directory, index, field_index=field_index).paths
        if field_index == MOSAIC_FIELD:
            _share_detector_card(paths)
        if name_rng:
            paths = [path.rename(directory / f"{name_rng.randbytes(3).hex()}_{path.name}") for path in paths]
        self.originals[key] = paths
        return ImagePlan(key, field_index, method, disturbance, delay_s, is_renamed=name_rng is not None)

    def write_private_images(self, image_count: int) -> dict[str, list[Path]]:
        """Return the files by image ID. They are not in `originals`, from which faults draw their targets."""
        images = {}
        for index in range(image_count):
            image_id = f"{PRIVATE_PROGRAM}-{index:04}"
            directory, sky = self._directory / image_id, self._skies[TINY_FIELD]
            images[image_id] = sky.write_exposure(directory, _PRIVATE_FIRST_INDEX + index).paths
        return images

    def add_mosaic_reference(self) -> Reference:
        key = _create_reference_key(next(self._spare_indexes) + len(self.references))
        directory = self._directory / key.object_id
        self.originals[key] = self._skies[MOSAIC_FIELD].write_reference(directory, field_index=MOSAIC_FIELD)
        _share_detector_card(self.originals[key])
        return Reference(key, get_field_name(MOSAIC_FIELD), 0)
