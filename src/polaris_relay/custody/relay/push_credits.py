"""Limits what a summit relay pushes to what the processing sites are publishing.

An image takes a credit with its first file, and returns it with its batch. An image without a credit stays on
the summit's disk until it gets a returned one, or a ledger requests it. It then costs no more than any other.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, field

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.protocol.custody_messages import Forwarding
from polaris_relay.protocol.flow_control import MAX_WINDOW_FILES, FairQueue, ImageWindow
from polaris_relay.protocol.scheduling import SchedulingKey

MAX_WITHHELD_FILES = 16_384


@dataclass(slots=True)
class WithheldImage:
    order: SchedulingKey
    files: dict[FileKey, Forwarding] = field(default_factory=dict)


class PushCredits:
    def __init__(self, config: ClusterConfig, site: str) -> None:
        self._config = config
        relay_count = len(config.list_nodes(site, NodeRole.RELAY))
        self._pushed: ImageWindow[ObjectKey] = ImageWindow(math.ceil(MAX_WINDOW_FILES / relay_count))
        self._credits: OrderedDict[ObjectKey, tuple[float, str]] = OrderedDict()
        """When each image took its credit, and its instrument."""
        self._withheld: OrderedDict[ObjectKey, WithheldImage] = OrderedDict()
        self._withheld_file_count = 0
        self._queue: FairQueue[ObjectKey] = FairQueue(config)

    def admit_file(self, file: FileKey, forwarding: Forwarding, order: SchedulingKey, now: float) -> bool:
        """Return whether to push a new file now. Call `take_admitted_images` afterwards."""
        if (key := file.object_key) in self._pushed:
            self._pushed.add_files(key, order.instrument, 1)
            return True
        if (image := self._withheld.get(key)) is None:
            image = self._withheld[key] = WithheldImage(order)
            self._queue.add_item(key, order)
        self._withheld_file_count += file not in image.files
        image.files[file] = forwarding
        while self._withheld_file_count > MAX_WITHHELD_FILES:
            self._take_image(next(iter(self._withheld)))
        return False

    def take_admitted_images(self, now: float) -> list[WithheldImage]:
        """Give the free credits to the withheld images: fresh ones first, and the instruments by weight."""
        images = []
        while (key := self._queue.find_first_accepted(self._pushed.has_room)) is not None:
            image = self._withheld[key]
            if (order := image.order.apply_deadline(self._config, now)) != image.order:
                self._take_image(key)  # The ledgers request late images in their own order.
                continue
            self._queue.record_service(order, len(image.files), now)
            self._pushed.add_files(key, order.instrument, len(image.files))
            self._credits[key] = now, order.instrument
            images.append(self._take_image(key))
        return images

    def take_file(self, file: FileKey) -> Forwarding | None:
        """Stop withholding a file that a ledger has requested."""
        image = self._withheld.get(file.object_key)
        if image is None or (forwarding := image.files.pop(file, None)) is None:
            return None
        self._withheld_file_count -= 1
        if not image.files:
            self._take_image(file.object_key)
        return forwarding

    def return_credit(self, key: ObjectKey, now: float) -> None:
        if credit := self._credits.pop(key, None):
            self._pushed.record_batch(key, (now - credit[0]) / self._config.get_deadline_s(credit[1]))
            self._pushed.remove_image(key)
        if key in self._withheld:
            self._take_image(key)

    def handle_tick(self, now: float) -> None:
        """Credits expire, because an ImageResolved may be lost, and an image may never get a batch."""
        cutoff_time = now - self._config.settings.deadline_s
        while (key := next(iter(self._credits), None)) and self._credits[key][0] <= cutoff_time:
            self.return_credit(key, now)

    def _take_image(self, key: ObjectKey) -> WithheldImage:
        image = self._withheld.pop(key)
        self._withheld_file_count -= len(image.files)
        self._queue.remove_item(key)
        return image
