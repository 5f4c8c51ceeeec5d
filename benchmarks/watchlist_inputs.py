"""Time to fetch one batch with small and large watch lists and sky maps: in the CLI, in Python and over HTTP.

It needs a running cluster with a published image. Each first use has a new token, so it includes the upload.
Usage: python benchmarks/watchlist_inputs.py CONFIG IMAGE_ID
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from astropy.coordinates import SkyCoord
from astropy.table import Table
from cdshealpix import healpix_to_skycoord

from polaris_relay.client import AlertBatch, Subscriber, load_config, read_region, read_watchlist
from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.security.tokens import issue_token


def write_inputs(directory: Path, batch: AlertBatch) -> list[tuple[str, Path, int]]:
    """Return the kind, the path and the expected alert count of each input."""
    inputs, alert, rng = [], batch.alerts[0], np.random.default_rng(0)
    for count, suffix in ((100, "csv"), (10_000, "csv"), (1_000_000, "csv"), (1_000_000, "fits")):
        table = Table({"ra": rng.uniform(0, 360, count), "dec": rng.uniform(alert.dec + 10, 90, count)})
        table[0] = alert.ra, alert.dec
        table["name"], table["radius_arcsec"] = [f"star {index}" for index in range(count)], 0.01
        table.write(path := directory / f"{count}.{suffix}")
        inputs.append(("watchlist", path, 1))
    for order in (6, 10):
        cells = healpix_to_skycoord(np.arange(12 * 4**order), order)
        separations = cells.separation(SkyCoord(alert.ra, alert.dec, unit="deg")).deg
        table = Table({"PROB": np.exp(-((separations / 10) ** 2))}, meta={"ORDERING": "NESTED"})
        table.write(path := directory / f"nside{2**order}.fits")
        inputs.append(("region", path, batch.alert_count))
    return inputs


def get_cpu_s() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_input(config: ClusterConfig, image_id: str, kind: str, path: Path, expected: int) -> None:
    results: dict[str, object] = {"input": path.name, "load": round(os.getloadavg()[0])}

    def measure_call(name: str, function: Callable[[], object]) -> object:
        start_time, start_cpu_s = time.monotonic(), get_cpu_s()
        value = function()
        results[name] = f"{time.monotonic() - start_time:.2f} s, client CPU {get_cpu_s() - start_cpu_s:.2f} s"
        return value

    def count_alerts(name: str, *command: object) -> int:
        output = measure_call(name, lambda: subprocess.check_output(list(map(str, command))))
        return json.loads(output).get("alert_count")

    (url, *_), _, ca_path = get_gateway_access(config)
    tokens = [issue_token(config, name) for name in ("cli", "python", "http")]
    fetch = (sys.executable, "-m", "polaris_relay", "fetch", image_id, "--batch", "--json", f"--{kind}", path)
    counts = [count_alerts("cli", *fetch, "--url", url, "--token", tokens[0], "--ca-certificate", ca_path)]
    selection = measure_call("read", lambda: (read_region if kind == "region" else read_watchlist)(path))
    with Subscriber(url, tokens[1], ca_path, **{kind: selection}) as subscriber:
        for name in ("python_first", "python_again"):
            counts.append(measure_call(name, lambda: subscriber.fetch_batch(image_id)).alert_count)
    (document_path := path.with_suffix(".jsonl")).write_bytes(selection.document)
    curl = ("curl", "-sf", "--cacert", ca_path, "-H", f"Authorization: Bearer {tokens[2]}")
    count_alerts("curl_upload", *curl, "--data-binary", f"@{document_path}", f"{url}/v1/{kind}s")
    counts.append(count_alerts("curl", *curl, f"{url}/v1/images/{image_id}/batch?{kind}={selection.digest}"))
    assert set(counts) == {expected}, counts
    print(json.dumps(results | {"document_bytes": len(selection.document)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    parser.add_argument("image_id")
    options = parser.parse_args()
    config = load_config(options.config)
    with Subscriber(*get_gateway_access(config)) as subscriber:
        batch = subscriber.fetch_batch(options.image_id)
    with tempfile.TemporaryDirectory() as directory:
        for kind, path, expected in write_inputs(Path(directory), batch):
            measure_input(config, options.image_id, kind, path, expected)


if __name__ == "__main__":
    main()
