"""Judges promises P1 to P4 from a RunRecord. Each check yields one message per violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from polaris_relay.testbed.scenario.record import ImageRecord, RunRecord, SubscriberRecord

MIN_ON_TIME_SHARE = 0.99
MIN_ALERT_ACCURACY = 0.99
MAX_TOLERATED_MISSES = 2
MIN_SMALL_SAMPLE_COMPLETENESS = 0.95
"""Applies up to MAX_TOLERATED_MISSES, which a 99% complete pipeline reaches by chance among 60 changes."""
LATE_FLAG_TOLERANCE_S = 1.0
"""The gateway sets the flag before the subscriber has read the batch, from an age summed over the hops."""


def check_durability(record: RunRecord) -> Iterator[str]:
    """P1: saved means on disk at two sites, and the summit keeps an image until then."""
    for image in record.images.values():
        if image.was_discarded_unsaved:
            yield f"{image.image_id} left the summit before two other sites held it"
        if image.saved_s is None:
            yield f"{image.image_id} was never reported as saved"
        elif len(image.fewest_sites or ()) < 2:
            yield f"{image.image_id} was reported as saved, but was on disk only at {image.fewest_sites}"


def check_archives(record: RunRecord) -> Iterator[str]:
    """P2: in the end, every site holds the camera's bytes of every image."""
    for image in record.images.values():
        if missing_sites := [site for site in record.sites if site not in image.verified_sites]:
            yield f"{image.image_id} is missing or differs at {', '.join(missing_sites)}"


def check_batches(record: RunRecord) -> Iterator[str]:
    """P3: each subscriber receives exactly one batch per image, and all receive the same one."""
    yield from record.wrong_deliveries
    digests: dict[tuple[str, str], set[str]] = defaultdict(set)
    for subscriber in record.subscribers:
        counts = Counter(delivery.image_id for delivery in subscriber.deliveries)
        for image_id in sorted(counts.keys() | record.images.keys()):
            if counts[image_id] != int(image_id in record.images):
                yield f"{subscriber.name} received {counts[image_id]} batches of {image_id}"
        for delivery in subscriber.deliveries:
            digests[delivery.image_id, "batch_digest"].add(delivery.batch_digest)
            digests[delivery.image_id, f"alerts ({subscriber.content_group})"].add(delivery.content_digest)
    for (image_id, subject), versions in digests.items():
        if len(versions) > 1:
            yield f"{image_id} has {len(versions)} versions of its {subject}"


def check_timeliness(record: RunRecord) -> Iterator[str]:
    """P4: 99% of batches meet the deadline while a path is up, and exactly the others are flagged late."""
    yield from check_deadline(record)
    yield from check_late_flags(record)


def check_deadline(record: RunRecord) -> Iterator[str]:
    latencies = compute_alert_latencies(record)
    for (
        images
    ) in record.group_images().values():  # Pooled with an array's images, a mosaic's would not count.
        timed = [image for image in images if image.image_id in latencies]
        late_ids = [item.image_id for item in timed if latencies[item.image_id] > record.get_deadline_s(item)]
        if len(timed) - len(late_ids) < MIN_ON_TIME_SHARE * len(timed):
            yield f"{len(late_ids)} of {len(timed)} batches were late with a path up, first {late_ids[0]}"


def check_late_flags(record: RunRecord) -> Iterator[str]:
    for subscriber in record.subscribers:
        for delivery in subscriber.deliveries:
            if image := record.images.get(delivery.image_id):
                latency_s = delivery.received_s - image.readout_s
                excess_s = latency_s - record.get_deadline_s(image)
                if delivery.is_late != (excess_s > 0) and abs(excess_s) > LATE_FLAG_TOLERANCE_S:
                    yield f"{subscriber.name} {image.image_id}: late={delivery.is_late} at {latency_s:.1f} s"


def check_alerts(record: RunRecord) -> Iterator[str]:
    """The alerts are the changes that the sky generator injected.

    An array's image is too small to measure 99%, so it must instead equal the others of its frame.
    """
    first_images: dict[int, ImageRecord] = {}
    for image in record.images.values():
        is_of_array = image.camera_name != record.main_camera_name
        first = first_images.setdefault(image.frame_index, image)
        if is_of_array and image.detections_digest != first.detections_digest:
            yield f"{image.image_id} and {first.image_id} have the same pixels, but different detections"
        has_few_misses = image.missed_count is not None and image.missed_count <= MAX_TOLERATED_MISSES
        is_complete = (image.completeness or 0) >= (
            MIN_SMALL_SAMPLE_COMPLETENESS if has_few_misses or is_of_array else MIN_ALERT_ACCURACY
        )
        if not is_complete or (image.purity or 0) < MIN_ALERT_ACCURACY:
            yield f"{image.image_id} has completeness={image.completeness} purity={image.purity}"


def compute_alert_latencies(record: RunRecord) -> dict[str, float]:
    """Return, by image, the time from readout until the last reachable subscriber held its batch.

    A subscriber is reachable if the summit had a path to its site (to any site, if it can move) from readout
    until the delivery or the deadline. An image without one is omitted. A missing batch takes infinite time.
    """
    latencies: dict[str, float] = {}
    for subscriber in record.subscribers:
        received_times = {delivery.image_id: delivery.received_s for delivery in subscriber.deliveries}
        for image_id, image in record.images.items():
            latency_s = received_times.get(image_id, math.inf) - image.readout_s
            stop_s = image.readout_s + min(latency_s, record.get_deadline_s(image))
            if _is_reachable(record, subscriber, image.readout_s, stop_s):
                latencies[image_id] = max(latency_s, latencies.get(image_id, 0.0))
    return latencies


def _is_reachable(record: RunRecord, subscriber: SubscriberRecord, start_s: float, stop_s: float) -> bool:
    if subscriber.start_s > start_s:
        return False
    for change in reversed(record.path_changes):
        has_path = subscriber.fixed_site in change.sites if subscriber.fixed_site else bool(change.sites)
        if change.time_s < stop_s and not has_path:
            return False
        if change.time_s <= start_s:
            break
    return True


CHECKS = {
    "P1 saved at two sites": check_durability,
    "P2 identical at every site": check_archives,
    "P3 exactly one batch": check_batches,
    "P4 on time or flagged late": check_timeliness,
    "Alerts match the sky": check_alerts,
}
