"""Runs the standard mix against the gateways of a configuration."""

import asyncio
import json
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from polaris_relay.client.subscriber import GatewayAccess, get_gateway_access
from polaris_relay.config.file import load_config
from polaris_relay.gateway_api.stream import PACKET_STREAM_PATH, STREAM_PATH
from polaris_relay.model.times import parse_time
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_standard_mix


async def _report_load(load: SubscriberLoad, batch_count: int, timeout_s: float) -> list[str]:
    async with load:
        typer.echo("all subscribers are connected", err=True)
        is_complete = await load.wait_for_batches(batch_count, timeout_s)
        logs = await load.collect_logs()
        readout_times = {batch.image_id: batch.readout_time for log in logs for batch in log.batches}
        for image_id, receive_times in group_receive_times(logs).items():
            offset_s = time.time() - time.monotonic() - parse_time(readout_times[image_id], "readout_time")
            latencies = (np.percentile(receive_times, [0, 50, 99, 100]) + offset_s).round(3).tolist()
            row = dict(zip(("first_s", "p50_s", "p99_s", "last_s"), latencies, strict=True))
            typer.echo(json.dumps({"image_id": image_id, "subscriber_count": len(receive_times), **row}))
        problems = await load.find_problems(logs)
    return problems if is_complete else [*problems, f"fewer than {batch_count} batches within {timeout_s} s"]


def run_load(
    config: Annotated[Path, typer.Option(help="Cluster configuration, with ca.pem and subscriber.token.")],
    batch_count: Annotated[int, typer.Option(help="Stop when every subscriber has this many batches.")],
    url: Annotated[list[str] | None, typer.Option(help="Gateways to start at. Default: all.")] = None,
    subscriber_count: int = 5000,
    broker_count: Annotated[int, typer.Option(help="Run brokers on full packets instead of the mix.")] = 0,
    process_count: int = 8,
    start: str = "earliest",
    timeout_s: float = 3600.0,
    seed: int = 0,
) -> None:
    """Run the standard mix. Print a JSON line per image with the seconds from readout, by the wall clock."""
    urls, token, ca_path = get_gateway_access(load_config(config))
    filters = [LoadFilter()] * broker_count or create_standard_mix(subscriber_count, seed)
    path = PACKET_STREAM_PATH if broker_count else STREAM_PATH
    load = SubscriberLoad(
        GatewayAccess(url or urls, token, ca_path),
        filters,
        process_count=process_count,
        start=start,
        path=path,
    )
    problems = asyncio.run(_report_load(load, batch_count, timeout_s))
    typer.echo(json.dumps({"problem_count": len(problems), "problems": problems[:20]}))
    raise typer.Exit(1 if problems else 0)


if __name__ == "__main__":
    typer.run(run_load)
