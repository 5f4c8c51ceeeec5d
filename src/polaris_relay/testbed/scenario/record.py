"""What clients and the disk monitor observe during a run. Times are seconds since the run started."""

import time

import msgspec

from polaris_relay.model.api import StageEvent

COUNTER_LAG_S = 1.5
"""Time for a relay's counters to reach its ledger."""


class RunClock:
    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self.start_wall_time = time.time()

    @property
    def elapsed_s(self) -> float:
        return time.monotonic() - self.start_time


class ImageRecord(msgspec.Struct):
    image_id: str
    frame_index: int
    readout_s: float
    held_s: float | None = None
    """When the summit confirmed the ingest."""
    saved_s: float | None = None
    """When the summit reported the image as saved."""
    fewest_sites: list[str] | None = None
    """The smallest set of sites that was seen with every file on disk, from `saved_s` on."""
    was_discarded_unsaved: bool = False
    """After `held_s`, the files were once seen neither at the summit nor at two other sites."""
    arrival_s: dict[str, float] = {}
    """By site, when every file was first seen on disk."""
    verified_sites: list[str] = []
    """Sites whose files equalled the camera's at the end of the run."""
    failover_reason: str | None = None
    missed_count: int | None = None
    """Significant injected changes that have no alert."""
    completeness: float | None = None
    """Share of the significant injected changes that have an alert."""
    purity: float | None = None
    """Share of the significant alerts that are injected changes."""
    events: dict[str, list[StageEvent]] = {}
    """Each ledger's own account. It explains latencies, and no promise is judged from it."""
    detections_digest: str | None = None
    """Of the detector and position of each alert."""
    camera_name: str | None = None
    """The `name` of its table in the scenario."""
    instrument: str | None = None
    deadline_s: float | None = None
    """None is the run's."""
    relay_shares: dict[str, dict[str, tuple[float, float]]] = {}
    """By site and relay, when the last of the files that it stored first got its name, and their bytes."""


class Delivery(msgspec.Struct, frozen=True, gc=False):
    image_id: str
    received_s: float
    batch_digest: str
    content_digest: str
    """Computed by the subscriber from the alerts as they were encoded on the wire."""
    alert_count: int
    is_late: bool
    processing_site: str


class SubscriberRecord(msgspec.Struct):
    name: str
    content_group: str
    """Subscribers with the same filter and encoding, whose alerts must be identical."""
    fixed_site: str | None
    """None if the subscriber can move between sites."""
    deliveries: list[Delivery] = []
    start_s: float = 0.0
    """When the subscriber first connected. The deadline does not apply to earlier readouts."""
    gateway_name: str | None = None
    """The last gateway of a subscriber of the load."""


class PathChange(msgspec.Struct, frozen=True):
    time_s: float
    sites: list[str]
    """The running processing sites to which the summit has a path from `time_s` on."""


class DiskSample(msgspec.Struct, frozen=True):
    time_s: float
    stored_bytes: dict[str, int]
    """By site, the size of the distinct complete image files that have been seen."""
    backlog_counts: dict[str, int]
    """By site, the images that have been read out and have not arrived."""


class DuplicateSample(msgspec.Struct, frozen=True):
    """Sums of the relays' counters."""

    time_s: float
    duplicate_bytes: int
    """Received, and already in custody."""
    tail_duplicate_bytes: int
    """Sent on a second stream while the first copy was unacknowledged."""


class ProcessState(msgspec.Struct, frozen=True, gc=False):
    group: str
    user_s: float
    system_s: float
    runnable_count: int
    disk_count: int
    """Threads in uninterruptible sleep."""

    @property
    def cpu_s(self) -> float:
        return self.user_s + self.system_s


class ProcessSample(msgspec.Struct, frozen=True):
    time_s: float
    states: dict[int, ProcessState]
    """By PID."""


class RunEvent(msgspec.Struct, frozen=True):
    time_s: float
    description: str
    is_recovery: bool


class RunRecord(msgspec.Struct):
    sites: list[str]
    deadline_s: float
    images: dict[str, ImageRecord] = {}
    subscribers: list[SubscriberRecord] = []
    path_changes: list[PathChange] = []
    samples: list[DiskSample] = []
    duplicate_samples: list[DuplicateSample] = []
    fault_events: list[RunEvent] = []
    counters: dict[str, dict[str, int]] = {}
    """By node, at the end of the run."""
    wrong_deliveries: list[str] = []
    """Deliveries to the load generator that differ from the committed batch after filtering."""
    problems: list[str] = []
    """Failures of the run itself, such as a node that exited or a fault that was never triggered."""
    start_time: float = 0.0
    """On the monotonic clock."""
    main_camera_name: str | None = None
    process_samples: list[ProcessSample] = []

    def get_deadline_s(self, image: ImageRecord) -> float:
        return image.deadline_s or self.deadline_s

    def group_images(self) -> dict[str | None, list[ImageRecord]]:
        """Return the images by `camera_name`, in the order of their readouts."""
        groups: dict[str | None, list[ImageRecord]] = {}
        for image in self.images.values():
            groups.setdefault(image.camera_name, []).append(image)
        return groups
