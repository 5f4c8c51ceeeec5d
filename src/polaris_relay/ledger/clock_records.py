"""Samples this site's wall clock, and keeps the other sites' samples across a restart.

A stored sample lacks the time for which the ledger was down, so it can only prolong an embargo.
"""

import contextlib

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.site_clocks import SiteTime

_STATE_KEY = "site_times"
_STORE_INTERVAL_S = 10.0
_RESTORED_AGE_S = 1e9
"""Any sample of a running node replaces a restored one."""


class ClockRecords:
    def __init__(self, context: LedgerContext) -> None:
        self._context = context
        self._store_time = context.start_time
        for record in context.catalog.list_state(_STATE_KEY).values():
            with contextlib.suppress(CorruptDataError):
                wall_times = decode_record(record, dict[str, float])
                times = {site: SiteTime(value, _RESTORED_AGE_S) for site, value in wall_times.items()}
                context.site_clocks.merge_times(times, context.start_time)

    def handle_tick(self, now: float) -> None:
        context, clocks = self._context, self._context.site_clocks
        if not context.config.programs:  # No embargo can end without a table.
            return
        clocks.set_own_time(context.site, context.get_wall_time(), now)
        if now >= self._store_time:
            self._store_time = now + _STORE_INTERVAL_S
            wall_times = {site: item.wall_time for site, item in clocks.list_times(now).items()}
            context.catalog.put_state(_STATE_KEY, encode_record(wall_times, is_fast=True))
