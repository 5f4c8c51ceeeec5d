"""Subscribers that keep a sum in place of a log, because whole_target.py makes over a billion deliveries.

A subscriber's checksum is the sum of a 64-bit hash of each delivery's image ID and digests. It equals the sum
over the committed batches only if each of them arrived exactly once, with the alerts that the filter selects.
"""

import asyncio
import os
import time
from collections import Counter
from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest

from polaris_relay.testbed.scenario.definition import Scenario
from polaris_relay.testbed.subscriber_load import SubscriberLoad
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix
from polaris_relay.testbed.subscriber_load.worker import LoadWorker, compute_columns_digest, serve_load_worker

SCENARIO_FILE_NAME = "scenario.json"


def load_run_scenario(directory):
    return msgspec.json.decode((directory / SCENARIO_FILE_NAME).read_bytes(), type=Scenario)


def list_image_ids(table):
    return [f"{table.name}-{index:05}" for index in range(table.exposure_count)]


def hash_delivery(image_id, batch_digest, alerts_digest, columns_digest):
    return xxh3_64_intdigest(f"{image_id} {batch_digest} {alerts_digest} {columns_digest}".encode())


def compute_expected_checksums(oracle, filters):
    return [hash_delivery(oracle.batch.image_id, *oracle.compute_digests(item)) for item in filters]


class ImageTally(msgspec.Struct, gc=False):
    """The times are Unix times."""

    first_time: float
    last_time: float = 0.0
    last_filtered_time: float = 0.0
    """Of the subscribers with a filter, which get a small part of the bytes."""
    total_time: float = 0.0
    delivery_count: int = 0
    late_count: int = 0
    site: str = ""

    def merge_tally(self, other):
        self.first_time = min(self.first_time, other.first_time)
        self.last_time = max(self.last_time, other.last_time)
        self.last_filtered_time = max(self.last_filtered_time, other.last_filtered_time)
        self.total_time += other.total_time
        self.delivery_count += other.delivery_count
        self.late_count += other.late_count


class TallyWorker(LoadWorker):
    def __init__(self):
        super().__init__()
        self._images = {}
        self._checksums = Counter()

    def _record_delivery(self, log, delivery):
        envelope, now = delivery.envelope, time.time()
        digests = envelope.batch_digest, envelope.alerts_digest, compute_columns_digest(delivery)
        self._checksums[id(log)] += hash_delivery(envelope.image_id, *digests)
        if (tally := self._images.get(envelope.image_id)) is None:
            tally = self._images[envelope.image_id] = ImageTally(now, site=envelope.processing_site)
        tally.last_time = now
        if log.load_filter.kind:
            tally.last_filtered_time = now
        tally.total_time += now
        tally.delivery_count += 1
        tally.late_count += envelope.late

    async def take_image_tallies(self):
        images, self._images = self._images, {}
        return images

    async def list_checksums(self):
        return [(log.load_filter, self._checksums[id(log)], log.gateway_url, log.error) for log in self._logs]


async def serve_tally_worker():
    await serve_load_worker(TallyWorker)


class TallyLoad(SubscriberLoad):
    _serve_worker = staticmethod(serve_tally_worker)

    def __init__(self, access, filters, scenario, process_count):
        super().__init__(access, filters, process_count=process_count)
        os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), os.getenv("PYTHONPATH", ".")])
        self._subscriber_count, self._images = len(filters), {}
        distinct_filters = dict.fromkeys(create_standard_mix(scenario.load.subscriber_count))
        self._filter_indexes = {item: index for index, item in enumerate(distinct_filters)}

    async def _call_workers(self, method):
        return await asyncio.gather(*(channel.call_method(method) for channel in self._channels))

    async def take_complete_images(self):
        """Return a row for each image that has had a delivery for every subscriber since the last call."""
        for images in await self._call_workers(TallyWorker.take_image_tallies):
            for image_id, tally in images.items():
                if self._images.setdefault(image_id, tally) is not tally:
                    self._images[image_id].merge_tally(tally)
        rows = []
        for image_id, tally in list(self._images.items()):
            if tally.delivery_count >= self._subscriber_count:
                del self._images[image_id]
                mean_time = tally.total_time / tally.delivery_count
                times = tally.first_time, mean_time, tally.last_filtered_time, tally.last_time
                rows.append((image_id, *(round(item, 2) for item in times), tally.late_count, tally.site))
        return rows

    async def collect_tallies(self):
        rows = [row for rows in await self._call_workers(TallyWorker.list_checksums) for row in rows]
        counts = Counter((self._filter_indexes[load_filter], checksum) for load_filter, checksum, *_ in rows)
        return {
            "checksums": [(*key, count) for key, count in counts.items()],
            "gateways": Counter(url for *_, url, _ in rows),
            "errors": Counter(error for *_, error in rows if error),
        }
