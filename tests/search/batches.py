"""Batches in three fields, with null values and with the extra fields of three pipelines."""

import numpy as np
from msgspec.structs import replace

from polaris_relay.model.alert_values import get_detections
from polaris_relay.model.batch import Column
from polaris_relay.testbed.gateway_batches import create_random_batch

CENTERS = [(0.0, 0.0), (150.0, 2.0), (0.0, 89.5)]


def create_extras(version, rng, count):
    if version == 0:
        return {}
    if version == 1:
        return {"score": rng.choice([b"high", b"low", b""], count)}
    return {
        "score": rng.choice([0.9, 0.5, np.nan], count).astype("<f4"),
        "sourceId": rng.choice([2**53 + 1, 2**53, -(2**63)], count),
        "label": rng.choice(["é".encode(), b"<a>", b""], count),
        "is_real": rng.choice([-1, 0, 1], count).astype("i1"),
    }


def create_batch(index, alert_count=300):
    batch, rng = create_random_batch(f"image-{index}", alert_count, index, 3), np.random.default_rng(index)
    (ra, dec), results = CENTERS[index // 3 % 3], []
    for result in batch.results:
        detections, count = get_detections(result).copy(), result.alert_count
        detections["ra"] = (ra + rng.uniform(-0.5, 0.5, count) * (360 if dec > 80 else 1)) % 360
        detections["dec"] = dec + rng.uniform(-0.5, 0.5, count)
        detections["ra"][:2] = np.nan
        extras = create_extras(index % 3, rng, count).items()
        columns = result.columns * (index % 4 > 0) + tuple(
            Column(f"extras.{name}", values.dtype.str, values.tobytes()) for name, values in extras
        )
        band = ["g", "r", None, "r", "i"][index % 5]
        results.append(replace(result, detections=detections.tobytes(), columns=columns, band=band))
    return replace(batch, results=tuple(results))
