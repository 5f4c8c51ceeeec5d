"""Sends each request to whichever ledger replica of a site answers it.

A dead replica refuses the connection, and an emptied one answers with an error, so the next is asked at once.
A paused replica never responds, so the next is asked after a short delay, while the first request stays open.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from polaris_relay.client.racing import race_requests
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import NODE_ERRORS, NotFoundError, PolarisError, merge_node_errors

HEDGE_DELAY_S = 0.3
"""Time without a reply after which the request also goes to the next replica."""

T = TypeVar("T")


class LedgerSelector:
    def __init__(self, config: ClusterConfig) -> None:
        self._ledgers = {site: config.list_ledgers(site) for site in config.sites}
        """The replicas of each site, in the order in which they are asked."""

    def get_ledgers(self, site: str) -> list[str]:
        """Return the replicas of `site`, in the order in which they are asked."""
        return self._ledgers[site]

    def set_ledgers(self, site: str, ledger_names: list[str]) -> None:
        """Replace the replicas of `site`. Their order is kept unless a name has changed."""
        if set(ledger_names) != set(self._ledgers[site]):
            self._ledgers[site] = ledger_names

    async def call_ledger(
        self,
        site: str,
        send_request: Callable[[str], Awaitable[T]],
        *,
        hedge_delay_s: float | None = HEDGE_DELAY_S,
        first_ledger: str | None = None,
    ) -> T:
        """Return the first result of `send_request(ledger_name)`, which must be idempotent.

        The replica that gave it is asked first from then on, unless a call names a `first_ledger`. With
        `hedge_delay_s=None`, the next replica is asked only after a failure. Raises NotFoundError if a
        majority of the replicas does, and the merged NODE_ERRORS if all fail. Any other error is final.
        """
        ledgers = self._ledgers[site]
        not_found_errors: list[NotFoundError] = []
        node_errors: list[PolarisError] = []

        def record_error(error: PolarisError) -> None:
            if isinstance(error, NotFoundError):
                not_found_errors.append(error)
            elif isinstance(error, NODE_ERRORS):
                node_errors.append(error)
            else:
                raise error
            if 2 * len(not_found_errors) > len(ledgers):
                raise not_found_errors[0]

        ordered_ledgers = sorted(ledgers, key=lambda ledger: ledger != first_ledger)
        winner = await race_requests(ordered_ledgers, send_request, hedge_delay_s, record_error)
        if winner is None:
            raise merge_node_errors([*node_errors, *not_found_errors])
        self._ledgers[site] = sorted(ledgers, key=lambda ledger: ledger != winner[0])
        return winner[1]
