"""A seeded camera with drawn habits, which deletes each file on its notice, and the oracle for its night."""

import dataclasses
import gzip
import heapq
import io
import itertools
import json
import math
import os
import random
import re
import shutil
import time
from collections import Counter
from datetime import datetime, timedelta

import numpy as np
from astropy.io import fits
from blake3 import blake3

from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.simulation.cluster import MAIN

DETECTORS = ("S00", "S01", "S02")
CADENCE_S = 12.0
LAYOUTS = {
    "directory": "E{index:03}/{detector}.fits",
    "reused": "slot{slot}/{detector}.fits",
    "night": "night/E{index:03}_{detector}.fits",
    "flat": "E{index:03}_{detector}.fits",
    "rubin": "20270108/{obsid}/{obsid}_R22_{detector}.fits",
}
SOUND_IDENTITIES = ("time", "obsid", "card")
"""The headers identify each exposure, so nothing may be withheld."""
IDENTITIES = (*SOUND_IDENTITIES, *SOUND_IDENTITIES, "pattern", "none", "constant_obsid", "stopped_clock")


def encode_fits(pixels, cards, *, is_tiled=False):
    stream, header = io.BytesIO(), fits.Header(cards)
    (fits.CompImageHDU(pixels, header) if is_tiled else fits.PrimaryHDU(pixels, header)).writeto(stream)
    return stream.getvalue()


def draw_pixels(*seed):
    return np.random.default_rng(seed).normal(1000, 10, (48, 64)).astype(np.float32)


def write_file(path, content):
    """The exact modification time keeps two writes within one timer tick apart."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    os.utime(path, ns=(time.time_ns(), time.time_ns()))
    return path


@dataclasses.dataclass
class Habits:
    identity: str
    layout: str
    detector_card: str
    """One of "distinct", "shared" and "absent"."""
    detector_count: int
    sidecar_delay_s: float | None
    preview_delay_s: float | None
    conversion: str | None
    """What a job does to each file: "gzip", "fpack", "edit" or "move"."""
    converts_before_notice: bool
    late_share: float
    dropped_share: float
    preallocated_share: float
    kill_count: int
    loses_journal: bool
    has_summit_loss: bool
    """The summit is cut off, and loses its disks before the link returns."""

    @classmethod
    def draw(cls, rng):
        identity = rng.choice(IDENTITIES)
        layout = rng.choice(["directory", "night", "flat"] if identity == "pattern" else list(LAYOUTS))
        has_reference_names = LAYOUTS[layout].endswith("/{detector}.fits")
        return cls(
            identity=identity,
            layout=layout,
            detector_card=rng.choice(["distinct", "shared", "absent"]) if has_reference_names else "distinct",
            detector_count=rng.choice([1, 3, 3]),
            sidecar_delay_s=rng.choice([None, -5.0, 0.0, 5.0]),
            preview_delay_s=rng.choice([None, None, -3.0, 3.0]),
            conversion=rng.choice([None, "gzip", "fpack", "fpack", "edit", "move"]),
            converts_before_notice=rng.random() < 0.4,
            late_share=rng.choice([0, 0.25]),
            dropped_share=rng.choice([0, 0.2]),
            preallocated_share=rng.choice([0, 0, 0.2]),
            kill_count=rng.choice([0, 1, 3]),
            loses_journal=rng.random() < 0.5,
            has_summit_loss=rng.random() < 0.3,
        )

    @property
    def watch_options(self):
        options = {
            "card": {"exposure_cards": ("DAYOBS", "SEQNUM")},
            "pattern": {"image_id_pattern": re.compile(r"E\d+")},
        }
        return options.get(self.identity, {})


class GeneratedCamera:
    def __init__(self, observatory, seed, exposure_count=4, **fixed_habits):
        self.rng = rng = random.Random(seed)
        self.habits = habits = dataclasses.replace(Habits.draw(rng), **fixed_habits)
        self._observatory, self._seed, self._detectors = observatory, seed, DETECTORS[: habits.detector_count]
        self._events, self._event_numbers = [], itertools.count()
        self._files = {}
        """By present path, the exposure's index, the detector or None, and whether it is converted."""
        self.sources = {}
        """By digest of every complete version, the exposure's index and the detector or None."""
        self.written_slots = set()
        self.joined_sidecar_count = 0
        """How many notices of sidecars `check_outcome` has required to name their image."""
        self._write_times = {}
        """By index and detector, when the first complete file appeared."""
        self._notice_count = 0
        for index in range(exposure_count):
            self._plan_exposure(index, 6 + CADENCE_S * index)
        for _ in range(habits.kill_count):
            self._schedule_event(rng.uniform(0, CADENCE_S * (exposure_count + 1)), self._restart_watcher)
        if habits.has_summit_loss:
            start_s = rng.uniform(0, CADENCE_S * exposure_count)
            self._schedule_event(start_s, self._set_link_state, False)
            self._schedule_event(start_s + rng.uniform(4, 10), self._erase_summit)
            self._schedule_event(start_s + rng.uniform(10, 25), self._set_link_state, True)

    def _schedule_event(self, delay_s, function, *arguments):
        heapq.heappush(self._events, (delay_s, next(self._event_numbers), function, arguments))

    def _plan_exposure(self, index, start_s):
        habits, rng = self.habits, self.rng
        for detector in self._detectors:
            if rng.random() >= habits.dropped_share:
                delay_s = rng.uniform(5, 30) if rng.random() < habits.late_share else rng.uniform(0, 1)
                self._schedule_event(
                    start_s + delay_s,
                    self._write_detector,
                    index,
                    detector,
                    self._format_path(index, detector),
                )
                if detector == self._detectors[0] and habits.preview_delay_s is not None:
                    preview_path = self._observatory.directory / "latest.fits"
                    self._schedule_event(
                        start_s + habits.preview_delay_s, self._write_detector, index, detector, preview_path
                    )
        if habits.sidecar_delay_s is not None:
            path = self._format_path(index, "meta").with_suffix(".json")
            self._schedule_event(start_s + habits.sidecar_delay_s, self._write_sidecar, index, path)

    def _format_path(self, index, detector):
        names = {"index": index, "slot": index % 2, "detector": detector, "obsid": self._format_obsid(index)}
        return self._observatory.directory / LAYOUTS[self.habits.layout].format(**names)

    def _format_obsid(self, index):
        return f"MC_O_20270108_{index:06}"

    def _list_cards(self, index, detector):
        identity = self.habits.identity
        start = datetime(2027, 1, 8, 3) + timedelta(seconds=0 if identity == "stopped_clock" else 35 * index)
        cards = {"INSTRUME": "Cam", "EXPTIME": 30.0}
        cards |= {"DATE-OBS": "2027-01-08" if identity in ("card", "pattern", "none") else start.isoformat()}
        cards |= {
            "obsid": {"OBSID": self._format_obsid(index)},
            "constant_obsid": {"OBSID": "program-7"},
            "card": {"DAYOBS": "20270108", "SEQNUM": f"{index:06}"},
        }.get(identity, {})
        return cards | {"distinct": {"DETECTOR": detector}, "shared": {"DETECTOR": "e2v"}}.get(
            self.habits.detector_card, {}
        )

    def _encode_detector(self, index, detector, *, is_tiled=False, **cards):
        pixels = draw_pixels(self._seed, index + 1, DETECTORS.index(detector))
        return encode_fits(pixels, self._list_cards(index, detector) | cards, is_tiled=is_tiled)

    def _record_file(self, path, content, index, detector, *, is_converted=False):
        self._files[write_file(path, content)] = index, detector, is_converted
        self.sources[blake3(content).digest()] = index, detector
        self._write_times.setdefault((index, detector), self._observatory.now)

    def _defer_write(self, path, function, *arguments):
        """The camera writes a path again only after it has deleted the file."""
        if is_used := any(
            other.parent == path.parent and other.name.startswith(path.name) for other in self._files
        ):
            self._schedule_event(self._elapsed_s + 1, function, *arguments)
        return is_used

    async def _write_detector(self, index, detector, path):
        if self._defer_write(path, self._write_detector, index, detector, path):
            return
        content, is_preview = self._encode_detector(index, detector), path.name == "latest.fits"
        if self.rng.random() < self.habits.preallocated_share:
            os.truncate(write_file(path, content[: len(content) // 3]), len(content))
            self._files[path] = None
            self._schedule_event(
                self._elapsed_s + self.rng.uniform(3, 25), self._finish_file, path, content, index, detector
            )
        else:
            await self._finish_file(path, content, index, detector)
        self.written_slots |= set() if is_preview else {(index, detector)}

    async def _finish_file(self, path, content, index, detector):
        self._record_file(path, content, index, detector, is_converted=path.name == "latest.fits")
        if self.habits.converts_before_notice:
            self._schedule_event(self._elapsed_s + self.rng.uniform(0, 6), self._convert_file, path)

    async def _write_sidecar(self, index, path):
        if not self._defer_write(path, self._write_sidecar, index, path):
            self._record_file(path, json.dumps({"exposure": index}).encode(), index, None, is_converted=True)

    async def _convert_file(self, path):
        """Return whether `path` has become another file, which needs a notice of its own."""
        conversion, state = self.habits.conversion, self._files.get(path)
        if conversion is None or state is None or state[2]:
            return False
        (index, detector, _), directory = self._files.pop(path), self._observatory.directory
        if conversion == "move":
            new_path = directory / "done" / str(index) / path.relative_to(directory)
            new_path.parent.mkdir(parents=True, exist_ok=True)
            self._files[path.rename(new_path)] = index, detector, True
            return True
        new_path, content = {
            "gzip": lambda: (path.with_suffix(".fits.gz"), gzip.compress(path.read_bytes(), mtime=0)),
            "fpack": lambda: (
                path.with_suffix(".fits.fz"),
                self._encode_detector(index, detector, is_tiled=True),
            ),
            "edit": lambda: (path, self._encode_detector(index, detector, AIRMASS=1.2)),
        }[conversion]()
        path.unlink()
        self._record_file(new_path, content, index, detector, is_converted=True)
        return True

    async def _restart_watcher(self):
        await self._observatory.kill_watcher()
        if self.habits.loses_journal:
            shutil.rmtree(self._observatory.journal_path.parent)
        await self._observatory.advance_clock(self.rng.uniform(0, 4))
        await self._observatory.start_watcher(**self.habits.watch_options)

    async def _set_link_state(self, is_up):
        self._observatory.set_link_state(is_up)

    async def _erase_summit(self):
        self._observatory.erase_summit()

    async def _handle_notices(self):
        notices, self._notice_count = (
            self._observatory.notices[self._notice_count :],
            len(self._observatory.notices),
        )
        for _, path, digest in notices:
            assert digest in self.sources, f"the notice lists the incomplete file {path}"
            is_current = path.exists() and blake3(path.read_bytes()).digest() == digest
            if is_current and not await self._convert_file(path):
                path.unlink()
                del self._files[path]

    async def run_night(self):
        """Return when the camera has deleted every file, and the cluster has had time for the last batch."""
        observatory = self._observatory
        paths = [
            write_file(observatory.root / "reference" / f"{name}.fits", self._encode_detector(-1, name))
            for name in self._detectors
        ]
        await observatory.submit_object(ObjectKey(ObjectKind.REFERENCE, "reference"), paths)
        await observatory.start_watcher(**self.habits.watch_options)
        start_time = observatory.now
        while self._events or self._files:
            self._elapsed_s = observatory.now - start_time
            assert self._elapsed_s < 400, f"no notice lists {sorted(self._files)}"
            while self._events and self._events[0][0] <= self._elapsed_s:
                _, _, function, arguments = heapq.heappop(self._events)
                await function(*arguments)
            await observatory.advance_clock()
            await self._handle_notices()
        await observatory.advance_clock(15)

    def check_outcome(self):
        observatory, habits = self._observatory, self.habits
        batches = {
            image_id: [self.sources[item] for item in digests]
            for image_id, digests in observatory.list_batches().items()
        }
        for image_id, slots in batches.items():
            assert not self._is_mixed(slots), f"batch {image_id} mixes exposures: {slots}"
        alert_counts = Counter(itertools.chain(*batches.values()))
        assert max(alert_counts.values(), default=1) == 1, f"alerts are repeated: {batches}"
        withheld = {
            self.sources[digest]: reason for digest, reason in observatory.list_withheld_files().items()
        }
        assert self.written_slots <= alert_counts.keys() | withheld.keys(), (
            f"alerts are dropped: {batches} {withheld}"
        )
        if habits.identity in SOUND_IDENTITIES:
            assert not withheld, f"files are withheld: {withheld}"
        if habits.identity in (*SOUND_IDENTITIES, "pattern"):
            assert self.written_slots == alert_counts.keys()
            self._check_images()
        self._check_deleted_files()

    def _is_mixed(self, slots):
        """With a stopped clock, a file may pass for a detector that the earlier exposure lacks at that time.

        A restarted watcher submits its backlog newest first, and a summit loss erases the earlier files.
        """
        habits, times = self.habits, self._write_times
        first_index = min((index for index, _ in slots), default=None)
        later_slots = [slot for slot in slots if slot[0] != first_index]
        if habits.identity != "stopped_clock":
            return bool(later_slots)
        return not (habits.kill_count or habits.has_summit_loss) and any(
            times.get((first_index, detector), math.inf) < times[index, detector] - 1
            for index, detector in later_slots
        )

    def _check_deleted_files(self):
        """At the end, a manifest at `main` lists each file of a notice, and two sites hold it."""
        cluster = self._observatory.cluster
        stored_digests = {
            entry.file.digest
            for manifest in cluster.ledgers[MAIN].disk.manifests.values()
            for entry in manifest.entries
            if len(cluster.checker.find_file_sites(entry.file)) >= 2
        }
        lost_paths = [path for _, path, digest in self._observatory.notices if digest not in stored_digests]
        assert not lost_paths, f"deleted files cannot be fetched: {lost_paths}"

    def _check_images(self):
        """Each exposure is one image, which has no other's sidecar, and its own if the path has the key."""
        indexes_by_image = {}
        for image_id, _, digest in self._observatory.notices:
            if not image_id.startswith(("attachments-", "unkeyed-")):
                indexes_by_image.setdefault(image_id, set()).add(self.sources[digest][0])
        assert sorted(map(sorted, indexes_by_image.values())) == sorted(
            [index] for index in {index for index, _ in self.written_slots}
        )
        habits = self.habits
        has_keyed_paths = habits.identity == "pattern" or (habits.identity, habits.layout) == (
            "obsid",
            "rubin",
        )
        if has_keyed_paths and not (habits.kill_count or habits.late_share or habits.preallocated_share):
            for image_id, path, digest in self._observatory.notices:
                if path.suffix == ".json" and any(
                    index == self.sources[digest][0] for index, _ in self.written_slots
                ):
                    assert image_id in indexes_by_image, f"{path} has not joined its image"
                    self.joined_sidecar_count += 1
