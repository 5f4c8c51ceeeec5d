"""The audit accepts a true "held" reply that an eviction follows, and rejects each kind of false reply."""

import logging
import os
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polaris_relay.model.api import CopyState
from polaris_relay.node.logs import JsonFormatter
from polaris_relay.testbed.audit import snapshots
from polaris_relay.testbed.audit.checks import check_copy_reports
from polaris_relay.testbed.audit.claims import ClaimRecorder
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.evictions import EvictionLog
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.snapshots import CTIME_RESOLUTION_S
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.scenario.record import RunClock
from tests.testbed.test_audit import CONFIG
from tests.testbed.test_promise_checker import create_record

KEY = get_image_key(0)


class FakeSummit(CopyInspector):
    """The disks, ledger log and operator client of a site that replies "held" to every request.

    `script` has three phases, separated by "|": before the request, before the reply, and before the
    comparison of the files.
    """

    def __init__(self, directory, clock_offset_s, script):
        nodes = {
            name: replace(node, data_directory=str(directory / name)) for name, node in CONFIG.nodes.items()
        }
        self.config = replace(CONFIG, nodes=nodes)
        originals = [directory / "first.fits", directory / "second.fits"]
        super().__init__(self.config, {KEY: originals})
        self.log_path = directory / "ledger.log"
        self.log_path.touch()
        self._clock_offset_s = clock_offset_s
        self._phases = iter(script.split("|"))
        self._copies = [
            self.get_copy_path(f"summit-relay-{index}", KEY, path) for index, path in enumerate(originals)
        ]
        for path in (*originals, *self._copies):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(path.name)

    async def get_object_status(self, site, key):
        self.run_next_phase()
        return SimpleNamespace(summary=SimpleNamespace(copies={site: CopyState.HELD}))

    def has_object(self, *arguments):
        self.run_next_phase()
        return super().has_object(*arguments)

    def run_next_phase(self):
        first, second = self._copies
        steps = {
            "evict": lambda: self._log_eviction(KEY),
            "evict_other": lambda: self._log_eviction(get_image_key(1)),
            "delete": first.unlink,
            "delete_second": second.unlink,
            "rename": lambda: first.rename(first.with_suffix(".moved")),
            "store": lambda: first.write_text(first.name),
            "corrupt": lambda: first.write_text("corrupt"),
            "corrupt_second": lambda: second.write_text("corrupt"),
        }
        for step in next(self._phases, "").split():
            steps[step]()

    def _log_eviction(self, key):
        time.sleep(2 * CTIME_RESOLUTION_S)
        entry = logging.makeLogRecord({"msg": f"evicting {key} for lack of space", "name": "eviction"})
        entry.created += self._clock_offset_s
        with self.log_path.open("a") as log_file:
            print(JsonFormatter("summit-ledger").format(entry), file=log_file)


async def record_reply(directory, clock_offset_s, script):
    summit, record = FakeSummit(directory, clock_offset_s, script), AuditRecord(create_record())
    eviction_logs = {"summit": [EvictionLog(summit.log_path, {0, 90, -90, clock_offset_s})]}
    clients = ClaimRecorder(summit, eviction_logs, summit, record, RunClock())
    summit.run_next_phase()
    await clients._query_status("summit", KEY)
    return record


@pytest.mark.parametrize("clock_offset_s", [-86400, 0, 3600])
@pytest.mark.parametrize(
    "script",
    [
        "| |",
        "| | evict delete delete_second",
        "| evict | delete",
        "| evict delete | delete_second",
        "| evict delete delete_second |",
        "delete | store | evict delete delete_second",
        "evict delete store | evict delete |",
    ],
)
async def test_true_reply_passes(tmp_path, clock_offset_s, script):
    record = await record_reply(tmp_path, clock_offset_s, script)
    assert [report.is_evicted_after_request for report in record.copy_reports] == ["evict" in script]
    assert not list(check_copy_reports(record))


@pytest.mark.parametrize("clock_offset_s", [-86400, 0, 3600])
@pytest.mark.parametrize(
    "script",
    [
        # No eviction of the object explains the deletion.
        "delete | |",
        "| delete |",
        "| | delete",
        "| evict_other delete |",
        "| evict rename |",
        # The eviction precedes the request.
        "evict delete | |",
        "evict | delete |",
        "evict | | delete",
        "evict delete | evict delete_second |",
        # A file is lost before the eviction.
        "delete | evict delete_second |",
        "delete | | evict delete_second",
        "| delete evict delete_second |",
        "| delete | evict delete_second",
        "| | delete evict delete_second",
        "| rename evict delete_second |",
        # A file is corrupt.
        "corrupt | |",
        "corrupt | evict delete |",
        "| corrupt evict delete |",
        "| delete corrupt evict delete |",
        "corrupt_second | evict delete |",
        # An open file gets the camera's bytes only after the reply and the first deletion.
        "corrupt | | evict delete_second store",
        "corrupt | evict delete_second | store delete",
    ],
)
async def test_false_reply_fails(tmp_path, clock_offset_s, script):
    record = await record_reply(tmp_path, clock_offset_s, script)
    assert len(list(check_copy_reports(record))) == 1


async def test_deletion_between_opening_and_the_request_fails(tmp_path, monkeypatch):
    open_file = os.open

    def open_and_delete(path, flags):
        descriptor = open_file(path, flags)
        os.unlink(path)
        return descriptor

    monkeypatch.setattr(snapshots, "os", SimpleNamespace(**vars(os) | {"open": open_and_delete}))
    monkeypatch.setattr(snapshots, "CTIME_RESOLUTION_S", 60)  # The eviction is in the deletion's tick.
    record = await record_reply(tmp_path, 0, "| evict |")
    assert len(list(check_copy_reports(record))) == 1
