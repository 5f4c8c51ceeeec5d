"""A summit ledger's record of the cameras' watchers, and its HTTP routes.

A watcher sends its heartbeats to every replica, so the replicas need not exchange them.
"""

import asyncio
import contextlib
import logging
import math
import time
from pathlib import Path

import msgspec
from aiohttp import web

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.watchers import (
    WATCHER_TIMEOUT_MULTIPLE,
    WATCHERS_PATH,
    WatcherHeartbeat,
    WatcherIdentity,
    WatcherProblems,
)
from polaris_relay.node.http_server import read_json_body, require_role
from polaris_relay.runtime.durable import convert_os_error, write_atomically
from polaris_relay.security.credentials import CredentialRole

logger = logging.getLogger(__name__)

_FILE_NAME = "watchers.json"
_MAX_WATCHER_COUNT = 4096


class _WatcherRecord(msgspec.Struct):
    identity: WatcherIdentity
    is_up: bool = True
    is_superseded: bool = False
    """Its journal has been used for another directory since the last heartbeat, as for a new night."""
    journal_id: str = ""


class WatcherApi:
    def __init__(self, config: ClusterConfig, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        self._timeout_s = WATCHER_TIMEOUT_MULTIPLE * config.settings.link_timeout_s
        self._write_lock = asyncio.Lock()
        self._records = {str(record.identity): record for record in self._read_records()}
        self._problems: dict[str, WatcherProblems] = {}
        self._update_time = -math.inf
        self._stored_content = self._encode_records()
        self._heartbeat_times = {
            name: time.monotonic() if record.is_up else -math.inf for name, record in self._records.items()
        }

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.put(WATCHERS_PATH, require_role(self._record_heartbeat, CredentialRole.INGEST)),
            web.delete(WATCHERS_PATH, require_role(self._forget_watcher, CredentialRole.INGEST)),
        ]

    async def update_states(self) -> dict[str, bool]:
        """Return whether each watcher is up, by name. A watcher that is down stays so after a restart."""
        self._update_time = time.monotonic()
        for name, record in list(self._records.items()):
            record.is_up = time.monotonic() < self._heartbeat_times[name] + self._timeout_s
            if record.is_superseded and not record.is_up:
                del self._records[name], self._heartbeat_times[name]
        with contextlib.suppress(RetryableError):  # The ledger reports its own storage errors.
            await self._store_records()
        return {name: record.is_up for name, record in self._records.items()}

    def list_problems(self) -> dict[str, WatcherProblems]:
        """Return the problems in the last heartbeat of each watcher that is up and has any, by name."""
        return {
            name: item
            for name, item in self._problems.items()
            if name in self._records and self._records[name].is_up
        }

    async def _record_heartbeat(self, request: web.Request) -> web.Response:
        heartbeat = await read_json_body(request, WatcherHeartbeat)
        identity = WatcherIdentity(heartbeat.host, heartbeat.directory)
        record = _WatcherRecord(identity, journal_id=heartbeat.journal_id)
        if (name := str(identity)) not in self._records:
            if len(self._records) >= _MAX_WATCHER_COUNT:
                raise InvalidInputError(f"a ledger records at most {_MAX_WATCHER_COUNT} watchers")
            for other in self._records.values():
                other.is_superseded |= (other.identity.host, other.journal_id) == (
                    identity.host,
                    record.journal_id,
                )
        has_changed, now = self._records.get(name) != record, time.monotonic()
        self._records[name], self._heartbeat_times[name] = record, now
        self._problems.pop(name, None)
        if heartbeat.problems != WatcherProblems():
            self._problems[name] = heartbeat.problems
        if has_changed or now > self._update_time + self._timeout_s:
            await self.update_states()
        return web.Response(status=204)

    async def _forget_watcher(self, request: web.Request) -> web.Response:
        name = request.query.get("name", "")
        if self._records.pop(name, None) is None:
            raise NotFoundError(f"unknown watcher {name[:300]!r}: expected one of {list(self._records)}")
        del self._heartbeat_times[name]
        await self._store_records()
        return web.Response(status=204)

    def _read_records(self) -> list[_WatcherRecord]:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=list[_WatcherRecord])
        except FileNotFoundError:
            return []
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("cannot read %s; running watchers register again: %s", self._path, error)
            return []

    def _encode_records(self) -> bytes:
        return msgspec.json.encode(list(self._records.values()))

    async def _store_records(self) -> None:
        async with self._write_lock:
            if (content := self._encode_records()) != self._stored_content:
                try:
                    await asyncio.to_thread(write_atomically, self._path, content)
                except OSError as error:
                    raise convert_os_error(error, self._path) from error
                self._stored_content = content
