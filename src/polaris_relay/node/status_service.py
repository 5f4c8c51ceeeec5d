"""Answers requests for the status of one object, as the caller may see it.

A status costs time in proportion to the object's files, so the requests of readers are paced, and so are
those that relays make for them. Waits have a pacer of their own, and thus delay no download.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.status import get_object_status, raise_unknown_object
from polaris_relay.model.api import Milestone, ObjectStatus
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.object_access import omit_private_alerts, restrict_status
from polaris_relay.node.request_pacing import RequestPacer
from polaris_relay.security.access import PUBLIC, Principal, Resource, is_visible
from polaris_relay.security.credentials import CredentialRole

_THREAD_SHARE = 0.1
"""Of the ledger's thread, for each of the three pacers."""
_POLL_INTERVAL_S = 0.25

T = TypeVar("T")


class StatusQuery(NamedTuple):
    key: ObjectKey
    role: CredentialRole
    principal: Principal
    requires_complete: bool = False

    def get_status(self, core: LedgerCore, now: float) -> ObjectStatus:
        config = core.context.config
        status = get_object_status(core, self.key, now, requires_complete=self.requires_complete)
        if self.role is not CredentialRole.INGEST:
            visible = restrict_status(config, self.principal, status, core.manifests.list_manifests)
        elif is_supplement_id(self.key.object_id):
            visible = status if is_visible(config, PUBLIC, status.summary.exposure, Resource.ALERTS) else None
        else:
            visible = omit_private_alerts(config, status)
        if visible is None:
            raise_unknown_object(core, self.key, requires_complete=self.requires_complete)
        return visible


class StatusService:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._reader_pacer = RequestPacer(driver, "requests of readers", _THREAD_SHARE)
        self._relay_pacer = RequestPacer(driver, "requests of relays", _THREAD_SHARE)
        self._wait_pacer = RequestPacer(driver, "waits of readers", _THREAD_SHARE)

    async def call_for_reader(self, function: Callable[[LedgerCore, float], T]) -> T:
        with self._reader_pacer.admit_request():
            return await self._reader_pacer.call_core(function)

    async def get_status(self, query: StatusQuery) -> ObjectStatus:
        if query.role is CredentialRole.READER:
            return await self.call_for_reader(query.get_status)
        if query.role is CredentialRole.RELAY:
            return await self._relay_pacer.call_core(query.get_status)
        return await self._driver.call_core(query.get_status)

    async def wait_for_status(
        self, query: StatusQuery, milestone: Milestone, timeout_s: float
    ) -> ObjectStatus:
        """A reader's wait for a hidden object lasts as long as that for an absent one."""
        if query.role is not CredentialRole.READER:
            await self._driver.wait_until(
                lambda core: core.milestones.has_reached(query.key, milestone), timeout_s
            )
            return await self.get_status(query)
        end_time = time.monotonic() + timeout_s
        with self._wait_pacer.admit_request():
            while time.monotonic() < end_time:
                with contextlib.suppress(NotFoundError):
                    if milestone in (status := await self._wait_pacer.call_core(query.get_status)).milestones:
                        return status
                await asyncio.sleep(min(_POLL_INTERVAL_S, end_time - time.monotonic()))
            return await self._wait_pacer.call_core(query.get_status)
