"""A ledger's durable history of the outages of its site's links and gateways, for the night report."""

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.outages import LinkOutage, get_delivery_outage_name
from polaris_relay.protocol.network import NetworkView
from polaris_relay.storage.catalog import Catalog

_STATE_PREFIX = "outage/"
_START_KEY = "outage-log-start"
_MAX_OUTAGE_COUNT = 10_000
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
        if (record := catalog.list_state(_START_KEY).get(_START_KEY)) is None:
            is_upgrade = bool(catalog.list_objects(ObjectKind.IMAGE, None, None, 1))
            catalog.put_state(_START_KEY, record := msgspec.json.encode(0.0 if is_upgrade else wall_time))
        self.first_time = msgspec.json.decode(record, type=float)
        """Since when this catalog has had records. 0 if an earlier release created it."""
        self._unseen_links = set(self._link_names)
        """Those that have not yet been up for `link_timeout_s` without an interruption."""
        self._up_times: dict[str, float] = {}
        self._min_uptime_s = config.settings.link_timeout_s
        stored = catalog.list_state(_STATE_PREFIX)
        self._outages = {key: msgspec.json.decode(stored[key], type=LinkOutage) for key in sorted(stored)}
        self._open_keys = {
            outage.link: key for key, outage in self._outages.items() if outage.end_time is None
        }
        for name in self._open_keys.keys() - {*self._link_names, get_delivery_outage_name(site)}:
            self.close_outage(name, wall_time)  # The link has been removed from `config`.

    def is_first_start(self, wall_time: float) -> bool:
        """Whether the catalog is new, and other nodes may still be starting."""
        return self.first_time == self._start_time and wall_time <= self._start_time + _STARTUP_GRACE_S

    def list_outages(self) -> list[LinkOutage]:
        return list(self._outages.values())

    def record_view(self, view: NetworkView, wall_time: float, *, has_majority: bool = True) -> None:
        """Open and close outages to match `view`. Call this periodically, even if `view` is unchanged."""
        for name in self._link_names:
            up_time = self._up_times.pop(name, wall_time)
            if wall_time >= up_time + self._min_uptime_s:
                self._unseen_links.discard(name)
            if name in view.live_links:
                self._up_times[name] = up_time
                if name in self._open_keys:
                    self._unseen_links.discard(name)
                    self.close_outage(name, wall_time)
            elif not has_majority:
                continue  # An isolated replica sees no link, although its siblings may.
            elif name not in self._unseen_links:
                self.open_outage(name, wall_time)
            elif wall_time > self._start_time + _STARTUP_GRACE_S:
                self.open_outage(name, self._start_time)

    def close_outage(self, link_name: str, end_time: float) -> None:
        if (key := self._open_keys.pop(link_name, None)) is not None:
            start_time = self._outages[key].start_time
            self._store_outage(key, LinkOutage(link_name, start_time, end_time))

    def open_outage(self, link_name: str, start_time: float) -> None:
        """An outage of `link_name` that is already open continues."""
        if link_name in self._open_keys:
            return
        key = self._open_keys[link_name] = _format_key(link_name, start_time)
        self._store_outage(key, LinkOutage(link_name, start_time, None))

    def _store_outage(self, key: str, outage: LinkOutage) -> None:
        self._outages[key] = outage
        self._catalog.put_state(key, msgspec.json.encode(outage))
        if len(self._outages) > _MAX_OUTAGE_COUNT:
            oldest_key = next(key for key, outage in self._outages.items() if outage.end_time is not None)
            del self._outages[oldest_key]
            self._catalog.delete_state(oldest_key)
