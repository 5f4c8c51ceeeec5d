"""Files that complete an exposure which a watcher of release 0.3.0 has submitted."""

import contextlib
import sqlite3

import pytest

from polaris_relay.client.watch import scanner
from tests.client.test_watch_planner import Watch


@pytest.mark.parametrize("second", [0, None])
def test_late_file_declares_no_saved_file_as_missing(tmp_path, monkeypatch, second):
    watch = Watch(tmp_path, monkeypatch)
    path = watch.write("one/a.fits", second, DETECTOR="A")
    fingerprint = scanner.compute_fingerprint(str(path), path.stat())[: scanner.FINGERPRINT_PREFIX_BYTES]
    with contextlib.closing(sqlite3.connect(watch.journal.path)) as database, database:
        database.execute("INSERT INTO saved_files VALUES (?)", (fingerprint,))
    with contextlib.closing(watch.journal):
        watch.write("one/b.fits", second, DETECTOR="B")
        watch.start(reference_names=["a.fits", "b.fits"])
        for duration_s in (2, 60, 60):
            watch.plan_after(duration_s)
    assert [[file.name for file in declaration.files] for declaration in watch.declarations] == [["b.fits"]]
