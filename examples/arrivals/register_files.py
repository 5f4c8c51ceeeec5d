#!/usr/bin/env python3
"""Example consumer of the arrivals feed: copies each file, and registers it in an SQLite catalog.

Usage: register_files.py CONFIG SITE DIRECTORY [--no-follow]. The columns are those that Rucio needs for a
replica. A row is committed before the cursor passes it, and a repeated arrival changes nothing.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

from polaris_relay.client import ArrivalFeed

SCHEMA = """
CREATE TABLE IF NOT EXISTS replicas (
    path TEXT PRIMARY KEY, image_id TEXT, name TEXT, camera_path TEXT, bytes INTEGER, md5 TEXT, adler32 TEXT
)
"""


def main(config_path: str, site: str, directory: str, *flags: str) -> None:
    feed = ArrivalFeed(
        config_path,
        site,
        start="earliest",
        cursor_file=Path(directory, "arrivals.cursor"),
        follow="--no-follow" not in flags,
        fetch=Path(directory, "images"),
        checksums=["md5", "adler32"],
    )
    with feed, contextlib.closing(sqlite3.connect(Path(directory, "catalog.sqlite"))) as catalog:
        catalog.execute(SCHEMA)
        for arrival in feed:
            rows = (
                (
                    file.local_path,
                    arrival.image_id,
                    file.name,
                    file.camera_path,
                    file.size,
                    file.md5,
                    file.adler32,
                )
                for file in arrival.files
            )
            with catalog:
                catalog.executemany("INSERT OR REPLACE INTO replicas VALUES (?, ?, ?, ?, ?, ?, ?)", rows)


if __name__ == "__main__":
    main(*sys.argv[1:])
