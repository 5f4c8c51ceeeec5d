"""A ledger's durable history of the outages of its site's links, for the night report.

The ledger also keeps copies of other ledgers' delivery outages, which decide whether an image was on time.
"""

from collections.abc import Iterable

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.outages import LinkOutage, get_delivery_outage_name
from polaris_relay.protocol.custody_messages import Inventory
from polaris_relay.protocol.network import NetworkView
from polaris_relay.storage.catalog import Catalog

_STATE_PREFIX = "outage/"
_MAX_OUTAGE_COUNT = 10_000
_SHARED_OUTAGE_COUNT = 16
_STARTUP_GRACE_S = 30.0
"""Time after a start in which a link that has not been seen yet does not count as down."""


def _format_key(link_name: str, start_time: float) -> str:
    return f"{_STATE_PREFIX}{start_time:016.3f}/{link_name}"


class OutageLog:
    """Writes go to `catalog`, and become durable with its next commit."""

    def __init__(self, config: ClusterConfig, site: str, catalog: Catalog, wall_time: float) -> None:
        self._catalog = catalog
        self._start_time = wall_time
        self._link_names = [
            name for name, link in config.links.items() if site in link.sites and link.role == "relay"
        ]
        self._unseen_links = set(self._link_names)
        stored = catalog.list_state(_STATE_PREFIX)
        self._outages = {key: msgspec.json.decode(stored[key], type=LinkOutage) for key in sorted(stored)}
        self._open_keys = {
            outage.link: key for key, outage in self._outages.items() if outage.end_time is None
        }
        self._delivery_name = get_delivery_outage_name(site)
        self.shared_intervals = self._list_delivery_intervals()
        """The start, end and `relayed_commit_time` of this site's newest delivery outages."""
        delivery_names = map(get_delivery_outage_name, config.processing_sites)
        for name in self._open_keys.keys() - {*self._link_names, *delivery_names}:
            self.close_outage(name, wall_time)  # The link has been removed from `config`.
        self.gateway_contact_time: float | None = None
        """When the current contact with a gateway began. None without one, also just after a start."""

    def get_delivery_outage_start_time(self) -> float | None:
        """Return None unless this site has an unfinished delivery outage."""
        key = self._open_keys.get(self._delivery_name)
        return self._outages[key].start_time if key else None

    def merge_inventory(self, site: str, inventory: Inventory) -> None:
        """Copy the delivery outages of `site`. An unfinished one ends only on evidence of a gateway."""
        name, contact_time = get_delivery_outage_name(site), inventory.gateway_contact_time
        if name != self._delivery_name:
            if key := self._open_keys.get(name):
                start_time = self._outages[key].start_time
                end_times = [*(end for _, end, _ in inventory.delivery_outages), contact_time or 0.0]
                if end_time := min((end for end in end_times if end > start_time), default=None):
                    self.close_outage(name, end_time)
                elif contact_time is not None:  # Another replica of `site` had contact throughout.
                    self._delete_outage(self._open_keys.pop(name))
            if inventory.delivery_outage_start_time is not None:
                self.open_outage(name, inventory.delivery_outage_start_time)
        self.copy_delivery_outages(site, inventory.delivery_outages)

    def copy_delivery_outages(self, site: str, intervals: Iterable[tuple[float, float, float]]) -> None:
        for start_time, end_time, relayed_commit_time in intervals:
            outage = LinkOutage(get_delivery_outage_name(site), start_time, end_time, relayed_commit_time)
            key = _format_key(outage.link, start_time)
            is_expired = len(self._outages) >= _MAX_OUTAGE_COUNT and key < next(iter(self._outages))
            stored = self._outages.get(key)
            is_new = stored is None or (
                stored.end_time == end_time and stored.relayed_commit_time < relayed_commit_time
            )
            if is_new and not is_expired:
                self._store_outage(key, outage)

    def list_outages(self) -> list[LinkOutage]:
        return list(self._outages.values())

    def record_view(self, view: NetworkView, wall_time: float, *, has_majority: bool = True) -> None:
        """Open and close outages to match `view`. Call this periodically, even if `view` is unchanged."""
        for name in self._link_names:
            if name in view.live_links:
                self._unseen_links.discard(name)
                self.close_outage(name, wall_time)
            elif not has_majority:
                continue  # An isolated replica sees no link, although its siblings may.
            elif name not in self._unseen_links:
                self.open_outage(name, wall_time)
            elif wall_time > self._start_time + _STARTUP_GRACE_S:
                self.open_outage(name, self._start_time)

    def close_outage(self, link_name: str, end_time: float, relayed_commit_time: float = 0.0) -> None:
        if (key := self._open_keys.pop(link_name, None)) is not None:
            start_time = self._outages[key].start_time
            self._store_outage(key, LinkOutage(link_name, start_time, end_time, relayed_commit_time))

    def open_outage(self, link_name: str, start_time: float) -> None:
        """An outage of `link_name` that is already open continues."""
        if link_name in self._open_keys:
            return
        key = self._open_keys[link_name] = _format_key(link_name, start_time)
        self._store_outage(key, LinkOutage(link_name, start_time, None))

    def _list_delivery_intervals(self) -> tuple[tuple[float, float, float], ...]:
        own = (item for item in self._outages.values() if item.link == self._delivery_name)
        return tuple(
            (item.start_time, item.end_time, item.relayed_commit_time) for item in own if item.end_time
        )[-_SHARED_OUTAGE_COUNT:]

    def _store_outage(self, key: str, outage: LinkOutage) -> None:
        self._outages[key] = outage
        self._catalog.put_state(key, msgspec.json.encode(outage))
        if outage.link == self._delivery_name:
            self.shared_intervals = self._list_delivery_intervals()
        if len(self._outages) > _MAX_OUTAGE_COUNT:
            oldest_key = next(key for key, outage in self._outages.items() if outage.end_time is not None)
            self._delete_outage(oldest_key)

    def _delete_outage(self, key: str) -> None:
        del self._outages[key]
        self._catalog.delete_state(key)
