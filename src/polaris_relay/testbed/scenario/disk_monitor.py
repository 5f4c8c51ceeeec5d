"""Observes the image files in the relays' data directories, without asking any node."""

import asyncio
import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.storage.files.digests import FileDigests, hash_file
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.testbed.scenario.record import DiskSample, ImageRecord, RunClock, RunRecord

_SAMPLE_INTERVAL_S = 0.25


class DiskMonitor:
    def __init__(self, config: ClusterConfig, frame_files: list[Mapping[str, FileDigests]]) -> None:
        self._summit = config.get_site(SiteRole.SOURCE)
        self._frame_files = frame_files
        self._layouts = {
            site: [
                StoreLayout(Path(config.nodes[name].data_directory))
                for name in config.list_nodes(site, NodeRole.RELAY)
            ]
            for site in config.sites
        }
        self._relay_names = {site: config.list_nodes(site, NodeRole.RELAY) for site in config.sites}
        self._stored_bytes: dict[str, dict[str, int]] = {site: {} for site in config.sites}

    async def sample_periodically(self, record: RunRecord, clock: RunClock) -> None:
        while True:
            images, time_s = list(record.images.values()), clock.elapsed_s
            record.samples.append(
                await asyncio.to_thread(self._take_sample, images, len(record.samples), time_s)
            )
            # With a long backlog, sampling still takes at most a fifth of the time.
            await asyncio.sleep(max(_SAMPLE_INTERVAL_S, 4 * (clock.elapsed_s - time_s)))

    def inspect_image(self, image: ImageRecord, time_s: float) -> None:
        """Record which sites have every file of `image`. A file has its final name only when complete."""
        is_held, is_saved = image.held_s is not None, image.saved_s is not None
        sites = self._list_complete_sites(image)
        if is_held and len(sites) < 2:
            # A file that moves between two relays can be absent from both listings of one pass.
            sites = max(sites, self._list_complete_sites(image), key=len)
        for site in sites:
            image.arrival_s.setdefault(site, time_s)
        if is_held and self._summit not in sites and len(sites) < 2:
            image.was_discarded_unsaved = True
        if is_saved and (image.fewest_sites is None or len(sites) < len(image.fewest_sites)):
            image.fewest_sites = sites

    def verify_image(self, image: ImageRecord) -> None:
        """Record the sites at which every file of `image` exists, and every copy equals the camera's."""
        expected = self._frame_files[image.frame_index]
        image.verified_sites = []
        for site in self._layouts:
            copies = set()
            for directory in self._list_directories(site, image):
                for name in expected:
                    with contextlib.suppress(FileNotFoundError):
                        copies.add((name, hash_file(directory / name, from_device=False)))
            if copies == set(expected.items()):
                image.verified_sites.append(site)

    def record_relay_shares(self, image: ImageRecord, clock: RunClock) -> None:
        """Credit each file to the relay of each site that gave it its final name first."""
        for site, relay_names in self._relay_names.items():
            directories = dict(zip(relay_names, self._list_directories(site, image), strict=True))
            for name, digests in self._frame_files[image.frame_index].items():
                copies = []
                for relay_name, directory in directories.items():
                    with contextlib.suppress(FileNotFoundError):
                        copies.append((os.stat(f"{directory}/{name}").st_ctime, relay_name))
                if copies:
                    wall_time, relay_name = min(copies)
                    shares = image.relay_shares.setdefault(site, {})
                    finish_s, size = shares.get(relay_name, (0.0, 0))
                    shares[relay_name] = max(finish_s, wall_time - clock.start_wall_time), size + digests.size

    def _take_sample(self, images: list[ImageRecord], sample_index: int, time_s: float) -> DiskSample:
        """Inspect every image that is still in transit, and one of the others in rotation."""
        for index, image in enumerate(images):
            if len(image.arrival_s) < len(self._layouts) or index == sample_index % len(images):
                self.inspect_image(image, time_s)
        return DiskSample(
            time_s,
            {site: sum(sizes.copy().values()) for site, sizes in self._stored_bytes.items()},
            {site: sum(site not in image.arrival_s for image in images) for site in self._layouts},
        )

    def _list_directories(self, site: str, image: ImageRecord) -> list[Path]:
        key = ObjectKey(ObjectKind.IMAGE, image.image_id)
        return [layout.get_object_directory(key) for layout in self._layouts[site]]

    def _list_complete_sites(self, image: ImageRecord) -> list[str]:
        expected = self._frame_files[image.frame_index]
        sites = []
        for site in self._layouts:
            names: set[str] = set()
            for directory in self._list_directories(site, image):
                with contextlib.suppress(FileNotFoundError):
                    names.update(expected.keys() & os.listdir(directory))
            self._stored_bytes[site][image.image_id] = sum(expected[name].size for name in names)
            if len(names) == len(expected):
                sites.append(site)
        return sites
