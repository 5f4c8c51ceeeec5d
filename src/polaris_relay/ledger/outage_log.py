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
_OBSERVATION_KEY = "delivery-observation-time"
_OBSERVED_SITES_KEY = "delivery-observed-sites"
_REMOTE_START_TIMES_KEY = "delivery-remote-start-times"
_OBSERVATION_INTERVAL_S = 2.0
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
        """The start and end of this site's newest delivery outages, for the other ledgers."""
        for name in self._open_keys.keys() - {*self._link_names, self._delivery_name}:
            self.close_outage(name, wall_time)  # The link has been removed from `config`.
        self._has_siblings = len(config.list_ledgers(site)) > 1
        self._observation_time = float(self._read_state(_OBSERVATION_KEY, b"0"))
        """When this ledger last recorded that it was running during a delivery outage."""
        self._observed_sites = msgspec.json.decode(
            self._read_state(_OBSERVED_SITES_KEY, b"[]"), type=set[str]
        )
        """The sites that were reachable at `_observation_time`, and so received this site's batches."""
        self._reachable_sites: set[str] = set()
        """The sites passed to `merge_inventory` in this tick."""
        self._unobserved_interval: tuple[str, float, float, set[str]] | None = None
        """A delivery outage's key, the start and end of a downtime within it, and `_observed_sites` then."""
        self._remote_start_times = msgspec.json.decode(
            self._read_state(_REMOTE_START_TIMES_KEY, b"{}"), type=dict[str, float]
        )
        """By site, the start of a delivery outage whose end is not recorded here."""

    def get_delivery_outage_start_time(self) -> float | None:
        """Return None unless this site has an unfinished delivery outage."""
        key = self._open_keys.get(self._delivery_name)
        return self._outages[key].start_time if key else None

    def record_observation(self, camera_time: float) -> None:
        """Detect the downtime of a site's only ledger during a delivery outage. Call this in every tick."""
        reachable_sites, self._reachable_sites = self._reachable_sites, set()
        if self._has_siblings or (key := self._open_keys.get(self._delivery_name)) is None:
            return
        previous_time = max(self._observation_time, self._outages[key].start_time)
        if camera_time - previous_time > 2 * _OBSERVATION_INTERVAL_S:
            self._unobserved_interval = key, previous_time, camera_time, self._observed_sites
        is_due = abs(camera_time - self._observation_time) >= _OBSERVATION_INTERVAL_S
        if is_due or reachable_sites != self._observed_sites:
            self._observation_time, self._observed_sites = camera_time, reachable_sites
            self._catalog.put_state(_OBSERVED_SITES_KEY, msgspec.json.encode(sorted(reachable_sites)))
            self._catalog.put_state(_OBSERVATION_KEY, msgspec.json.encode(camera_time))

    def merge_inventory(self, site: str, inventory: Inventory) -> None:
        """Copy the delivery outages of `site`, and complete those whose end one site did not observe."""
        self.copy_delivery_outages(site, inventory.delivery_outages)
        self._reachable_sites.add(site)
        self._end_unobserved_outage(site, inventory)
        previous_start_time = self._remote_start_times.get(site)
        self._track_remote_outage(site, inventory)
        if self._remote_start_times.get(site) != previous_start_time:
            self._catalog.put_state(_REMOTE_START_TIMES_KEY, msgspec.json.encode(self._remote_start_times))

    def _read_state(self, key: str, default: bytes) -> bytes:
        return self._catalog.list_state(key).get(key, default)

    def _end_unobserved_outage(self, site: str, inventory: Inventory) -> None:
        """Use the time at which another site saw a gateway return, if this ledger was down then."""
        if self._unobserved_interval is None:
            return
        key, start_time, stop_time, observed_sites = self._unobserved_interval
        if site not in observed_sites:
            return
        if end_times := [end for _, end in inventory.delivery_outages if start_time < end < stop_time]:
            self._unobserved_interval = None
            if self._open_keys.get(self._delivery_name) == key:
                self.close_outage(self._delivery_name, min(end_times))
            elif key in self._outages:
                self._store_outage(key, msgspec.structs.replace(self._outages[key], end_time=min(end_times)))

    def _track_remote_outage(self, site: str, inventory: Inventory) -> None:
        """Record an outage that `site` reported as unfinished, even if it has since lost its disk."""
        if inventory.delivery_outage_start_time is not None:
            self._remote_start_times.setdefault(site, inventory.delivery_outage_start_time)
        elif (start_time := self._remote_start_times.get(site)) is not None:
            intervals = (*inventory.delivery_outages, *self.shared_intervals)
            if end_time := next((end for _, end in intervals if end > start_time), None):
                self.copy_delivery_outages(site, [(start_time, end_time)])
            if end_time or self._delivery_name not in self._open_keys:
                del self._remote_start_times[site]

    def copy_delivery_outages(self, site: str, intervals: Iterable[tuple[float, float]]) -> None:
        for start_time, end_time in intervals:
            outage = LinkOutage(get_delivery_outage_name(site), start_time, end_time)
            key = _format_key(outage.link, start_time)
            is_expired = len(self._outages) >= _MAX_OUTAGE_COUNT and key < next(iter(self._outages))
            if key not in self._outages and not is_expired:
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

    def close_outage(self, link_name: str, end_time: float) -> None:
        if (key := self._open_keys.pop(link_name, None)) is not None:
            self._store_outage(key, msgspec.structs.replace(self._outages[key], end_time=end_time))

    def open_outage(self, link_name: str, start_time: float) -> None:
        """An outage of `link_name` that is already open continues."""
        if link_name in self._open_keys:
            return
        key = self._open_keys[link_name] = _format_key(link_name, start_time)
        self._store_outage(key, LinkOutage(link_name, start_time, None))

    def _list_delivery_intervals(self) -> tuple[tuple[float, float], ...]:
        own = (item for item in self._outages.values() if item.link == self._delivery_name)
        return tuple((item.start_time, item.end_time) for item in own if item.end_time)[
            -_SHARED_OUTAGE_COUNT:
        ]

    def _store_outage(self, key: str, outage: LinkOutage) -> None:
        self._outages[key] = outage
        self._catalog.put_state(key, msgspec.json.encode(outage))
        if outage.link == self._delivery_name:
            self.shared_intervals = self._list_delivery_intervals()
        if len(self._outages) > _MAX_OUTAGE_COUNT:
            oldest_key = next(key for key, outage in self._outages.items() if outage.end_time is not None)
            del self._outages[oldest_key]
            self._catalog.delete_state(oldest_key)
