"""The order in which a subscriber tries gateways, from its own failures and from heartbeats. No I/O."""

import functools
import math
import random
import statistics
import time
from collections.abc import Sequence
from urllib.parse import urlsplit

from polaris_relay.gateway_api.stream import OVERLOAD_DELAY_S, Heartbeat

ADVERTISEMENT_LAG_S = 4.0
"""For this long after a gateway has failed, heartbeats can report it and its failed siblings as current."""
_NEGLIGIBLE_LOAD = 10
"""Streams for each worker, which it serves in a few milliseconds."""
_SPREAD_S_PER_LOAD = 0.005
_MAX_SPREAD_S = 15.0
_TOLERATED_LOAD_RATIO = 1.2
_REMOTE_CURRENT, _REMOTE_UNKNOWN, _LOCAL_CURRENT, _REMOTE_DOUBTFUL, _LOCAL_DOUBTFUL, _DOWN = range(6)
"""The tiers of standby gateways. Another site comes first, because a whole site can fail."""


@functools.lru_cache(maxsize=1024)
def _get_host(url: str) -> str:
    """Gateways on one host fail together."""
    return urlsplit(url).hostname or ""


class GatewayRanking:
    def __init__(self, urls: Sequence[str]) -> None:
        """The first of `urls` is preferred, and its site is the subscriber's home site."""
        self.preferred_url = urls[0]
        self.is_last_gateway = False
        """Whether the active gateway reports every other one down."""
        self.active_url = ""
        """The gateway of the stream."""
        self._urls = [self.preferred_url]
        self.add_urls(urls)
        self._home_urls = {self.preferred_url}
        self._knows_home = False
        """Until a gateway of the home site has named its siblings, every other site counts as home."""
        self._advertised_urls: set[str] = set()
        self._status = Heartbeat(None, 0, "", True, [], [])
        self._loads: dict[str, int] = {}
        """Of the other gateways that the active one knows to be current."""
        self._failure_times: dict[str, float] = {}

    @property
    def active_load(self) -> int:
        return self._status.load or 0

    @property
    def spread_s(self) -> float:
        """The time in which the active gateway's subscribers connect, at 200 a second for each worker.

        Every delay and timeout of a connection grows with it.
        """
        return min(_SPREAD_S_PER_LOAD * self.active_load, _MAX_SPREAD_S)

    def extend_dead_timeout(self, timeout_s: float) -> float:
        """Return the silence after which to close a connection. A gateway with more load can stall longer."""
        return timeout_s + 4 * self.spread_s

    def set_active_url(self, url: str) -> None:
        self.active_url, self.is_last_gateway = url, False
        self.record_success(url)

    def record_heartbeat(self, status: Heartbeat) -> None:
        url, is_same_gateway = self.active_url, status.gateway == self._status.gateway
        if not is_same_gateway or status.gateway_urls != self._status.gateway_urls:
            self.add_urls(status.gateway_urls)
            self._advertised_urls.update(status.gateway_urls)
            local_urls = {url, *status.gateway_urls}.difference(status.standby_urls)
            if self.preferred_url in local_urls or (self._knows_home and self._home_urls & local_urls):
                self._home_urls = local_urls | (self._home_urls if self._knows_home else set())
                self._knows_home = True
            elif self.preferred_url in status.standby_urls and not self._knows_home:
                self._home_urls.update(status.standby_urls)
        pairs = zip(status.gateway_urls, status.gateway_loads or (), strict=False)
        loads = {other_url: load for other_url, load in pairs if load is not None}
        for recovered_url in loads.keys() - self._loads.keys() if is_same_gateway else ():
            self.record_success(recovered_url)
        self._status, self._loads = status, loads
        self.is_last_gateway = all(other == url or self.is_reported_down(other) for other in self._urls)

    def record_failure(self, url: str) -> None:
        self._failure_times[url] = time.monotonic()

    def record_success(self, url: str) -> None:
        self._failure_times.pop(url, None)

    def get_failure_time(self, url: str) -> float:
        return self._failure_times.get(url, -math.inf)

    def is_reported_current(self, url: str) -> bool:
        return url in self._loads

    def is_reported_down(self, url: str) -> bool:
        return (
            url in self._advertised_urls and url != self.active_url and url not in self._status.gateway_urls
        )

    def list_urls(self) -> list[str]:
        """Return every gateway: the active one unless it has failed, and then as `list_standby_urls`."""
        active_host = _get_host(self.active_url)
        return sorted(
            self._urls,
            key=lambda url: (
                self.get_failure_time(url),
                url != self.active_url,
                self._get_tier(url),
                _get_host(url) == active_host,
            ),
        )

    def list_standby_urls(self) -> list[str]:
        """Return the other gateways, the best first. One that has failed follows those that have not."""
        return [url for url in self.list_urls() if url != self.active_url]

    def is_best_standby(self, url: str) -> bool:
        """Return whether no gateway is worth a handshake in place of `url`, which is connected."""
        has_failed = url in self._failure_times
        if not has_failed and url in self._status.standby_urls:
            return True
        best_url = self.list_standby_urls()[0]
        return (has_failed, self._get_tier(url)) <= (
            best_url in self._failure_times,
            self._get_tier(best_url),
        )

    def choose_balancing_url(self, standby_url: str = "") -> str | None:
        """Return a gateway of the home site to return to, or a less loaded one at the active site."""
        local_loads = {url: load for url, load in self._loads.items() if url not in self._status.standby_urls}
        own_load = self.active_load
        mean_load = statistics.fmean([own_load, *local_loads.values()])
        is_overloaded = own_load > _TOLERATED_LOAD_RATIO * mean_load + _NEGLIGIBLE_LOAD
        if is_overloaded and random.random() > mean_load / own_load:
            return self._choose_by_load(local_loads, mean_load, standby_url)
        home_loads = {url: load for url, load in self._loads.items() if url in self._home_urls}
        if self.active_url not in self._home_urls and home_loads:
            return self._choose_by_load(home_loads, statistics.fmean(home_loads.values()), standby_url)
        url = self.preferred_url
        is_unsuitable = (
            url == self.active_url or self.is_reported_down(url) or self._loads.get(url, 0) > _NEGLIGIBLE_LOAD
        )
        return None if is_unsuitable else url

    def is_worth_moving(self, status: Heartbeat) -> bool:
        """Judge the gateway from `choose_balancing_url` by its own `status`."""
        is_less_loaded = (status.load or 0) <= max(self.active_load, _NEGLIGIBLE_LOAD)
        is_fast = status.is_current and (status.delivery_delay_s or 0) < OVERLOAD_DELAY_S / 2
        return is_fast and (is_less_loaded or self.active_url not in self._home_urls)

    def _choose_by_load(self, loads: dict[str, int], mean_load: float, standby_url: str) -> str:
        urls = [url for url, load in loads.items() if load <= max(mean_load, _NEGLIGIBLE_LOAD)]
        is_idle = loads.get(self.preferred_url, math.inf) <= _NEGLIGIBLE_LOAD
        return self.preferred_url if is_idle else standby_url if standby_url in urls else random.choice(urls)

    def add_urls(self, urls: Sequence[str]) -> None:
        """The order is random, so that a failed gateway's subscribers spread out."""
        new_urls = list({url for url in urls if url.startswith("https://")}.difference(self._urls))
        self._urls += random.sample(new_urls, len(new_urls))

    def _get_tier(self, url: str) -> int:
        remote_urls = self._status.standby_urls
        if self.is_reported_down(url):
            return _DOWN
        if url not in remote_urls:
            return _LOCAL_CURRENT if url in self._loads else _LOCAL_DOUBTFUL
        failures = self._failure_times.items()
        remote_failure_time = max(
            (when for other, when in failures if other in remote_urls), default=-math.inf
        )
        if url in self._loads:
            is_report_valid = time.monotonic() - remote_failure_time > ADVERTISEMENT_LAG_S
            return _REMOTE_CURRENT if is_report_valid else _REMOTE_DOUBTFUL
        return _REMOTE_UNKNOWN if remote_failure_time == -math.inf else _REMOTE_DOUBTFUL
