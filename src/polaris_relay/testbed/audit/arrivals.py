"""A consumer of each site's arrivals feed, which is killed periodically and resumes from its cursor file."""

import asyncio
import json
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path

from blake3 import blake3

from polaris_relay.testbed.audit.product import Product, signal_process
from polaris_relay.testbed.audit.record import AuditRecord, FeedRecord

_KILL_INTERVAL_S = 23.0


def _format_file(image_id: str, name: str, digest: str) -> str:
    return f"{image_id}/{name} blake3={digest}"


def hash_files(images: Iterable[tuple[str, list[Path]]]) -> set[str]:
    """Return the files of `images`, which are pairs of an ID and paths, in the form of a FeedRecord."""
    return {
        _format_file(image_id, path.name, blake3(path.read_bytes()).hexdigest())
        for image_id, paths in images
        for path in paths
    }


async def follow_feed(product: Product, site: str, record: FeedRecord) -> None:
    """Run until cancelled."""
    name, listed_files = f"arrivals-{site}", record.listed_files.setdefault(site, set())
    options = "--site", site, "--start", "earliest", "--cursor-file", product.directory / f"{name}.cursor"
    while True:
        async with product.start_command(name, "arrivals", *options) as process:
            assert process.stdout is not None
            timer = asyncio.get_running_loop().call_later(
                _KILL_INTERVAL_S, signal_process, process, signal.SIGKILL
            )
            async for line in process.stdout:
                if line.endswith(b"\n"):  # The kill can truncate the last line.
                    arrival = json.loads(line)
                    listed_files.update(
                        _format_file(arrival["image_id"], file["name"], file["blake3"])
                        for file in arrival["files"]
                    )
            timer.cancel()
            if (exit_status := await process.wait()) != -signal.SIGKILL:
                record.errors.append(f"the feed of {site} ended with {exit_status=}")
                return


def check_arrivals(record: AuditRecord) -> Iterator[str]:
    """Each site's feed lists every submitted file with the camera's digest, and no other."""
    feeds = record.feeds
    yield from feeds.errors
    for site, files in feeds.listed_files.items():
        yield from (f"the feed of {site} skipped {file}" for file in sorted(feeds.expected_files - files))
        unknown_files = files - feeds.expected_files - feeds.contested_files
        yield from (f"the feed of {site} lists {file}, which no camera has" for file in sorted(unknown_files))
