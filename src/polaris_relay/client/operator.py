"""The operator's view of the cluster, through the HTTP API of every site's ledger and relays."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from polaris_relay.client.blocking import AsyncClient
from polaris_relay.client.connections import ConnectionPool, Request, UnreachableError
from polaris_relay.client.ledgers import LedgerSelector
from polaris_relay.client.racing import race_requests
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.model.api import (
    MANIFEST_MERGES_PATH,
    Milestone,
    ObjectStatus,
    ObjectSummary,
    PipelineActivation,
    SiteStatus,
    VerifyProblem,
    VerifyProgress,
    VerifyReport,
    VerifyRequest,
)
from polaris_relay.model.errors import InvalidInputError, NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.outages import LinkOutage, reconcile_outages
from polaris_relay.security.credentials import choose_client_name

MAX_LISTED_OBJECTS = 10_000
_LISTING_TIMEOUT_S = 60.0
_HEALTH_CHECK_INTERVAL_S = 1.0
_HEDGE_DELAY_S = 1.0
"""Longer than a request that opens a connection across the ocean."""

T = TypeVar("T")


def select_replies(results: dict[str, T | PolarisError]) -> dict[str, T]:
    """Return the successful entries of `results`. Raises the most specific error if there is none.

    That is NotFoundError only if every site has answered, because a silent one may have the object.
    """
    replies = {site: result for site, result in results.items() if not isinstance(result, PolarisError)}
    if replies:
        return replies
    errors = [result for result in results.values() if isinstance(result, PolarisError)]
    retryable_errors = [error for error in errors if isinstance(error, RetryableError)]
    permanent_errors = [error for error in errors if not isinstance(error, RetryableError | NotFoundError)]
    denials = [error for error in errors if isinstance(error, NotFoundError)]
    silent_sites = [site for site, result in results.items() if isinstance(result, UnreachableError)]
    if denials and not permanent_errors and len(silent_sites) == len(retryable_errors) > 0:
        raise RetryableError(
            f"{str(denials[0]).partition(': ')[2]}, nor does any other site that answers. "
            f"No ledger answers at {', '.join(silent_sites)}, which may have it"
        )
    reported = [*permanent_errors[:1], *retryable_errors, *denials[:1]]
    raise type(reported[0])("; ".join(map(str, reported)))


def list_unreachable_sites(results: dict[str, T | PolarisError]) -> dict[str, str]:
    """Return the error message of each site in `results` that gave no answer. "Not found" is an answer."""
    return {
        site: str(result)
        for site, result in results.items()
        if isinstance(result, PolarisError) and not isinstance(result, NotFoundError)
    }


class AsyncOperatorClient(AsyncClient):
    """Uses the admin or else the reader certificate. A site that does not answer raises RetryableError."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self.connections = ConnectionPool(config, choose_client_name(config, "admin", "reader"))
        self._ledgers = LedgerSelector(config)
        self._reply_times: dict[str, float] = {}
        """When each ledger last answered `call_ledger`, on the monotonic clock."""

    async def close(self) -> None:
        self.connections.close()

    async def query_sites(
        self, query: Callable[[str], Awaitable[T]], sites: Iterable[str] | None = None
    ) -> dict[str, T | PolarisError]:
        """Run `query(site)` on `sites` (by default all) in parallel. Returns each result or error."""
        site_names = list(dict.fromkeys(sites or self.config.sites))
        for site in site_names:
            self._list_ledgers(site)

        async def query_site(site: str) -> T | PolarisError:
            try:
                return await query(site)
            except PolarisError as error:
                return error

        return dict(zip(site_names, await asyncio.gather(*map(query_site, site_names)), strict=True))

    async def get_site_status(self, site: str) -> SiteStatus:
        return await self.call_ledger(site, self.get_ledger_status)

    async def explain_incomplete_replies(
        self, unreachable_sites: Collection[str], start_monotonic: float
    ) -> str | None:
        """Return why only `unreachable_sites` may know a saved file, for a query sent at `start_monotonic`.

        Two sites hold a saved file, and the summit has sealed it. A summit that was emptied or restored knows
        it only after it has read the manifests of the other holder.
        """
        config, summit = self.config, self.config.get_site(SiteRole.SOURCE)
        if set(unreachable_sites) <= {summit}:
            return None
        reason = f"no ledger answers at {', '.join(unreachable_sites)}"
        if summit in unreachable_sites or set(config.processing_sites) <= set(unreachable_sites):
            return reason
        # Each replica that may have answered the query must have the proof itself.
        ledgers: list[str | None] = [
            item
            for item in config.list_ledgers(summit)
            if self._reply_times.get(item, -math.inf) >= start_monotonic
        ]
        try:
            replies = [await self.get_merge_ages(item) for item in ledgers or [None]]
        except PolarisError as error:
            return f"{reason}, and the summit's status is unknown: {error}"
        elapsed_s = time.monotonic() - start_monotonic
        ages_s = {site: min(reply.get(site, 0.0) for reply in replies) for site in unreachable_sites}
        if sites := ", ".join(site for site, age_s in ages_s.items() if age_s <= elapsed_s):
            return f"{reason}, and the summit has not read the manifests of {sites} since its start"
        return None

    async def get_merge_ages(self, ledger: str | None = None) -> dict[str, float]:
        """Return `SiteStatus.manifest_merge_ages_s` of a summit ledger, which a reader may ask for too."""
        request = Request("GET", MANIFEST_MERGES_PATH, timeout_s=self.config.settings.link_timeout_s)

        def send_request(name: str) -> Awaitable[dict[str, float]]:
            return self.connections.request_json(name, request, dict[str, float])

        summit = self.config.get_site(SiteRole.SOURCE)
        return await (send_request(ledger) if ledger else self.call_ledger(summit, send_request))

    async def get_ledger_status(self, ledger: str) -> SiteStatus:
        request = Request("GET", "/v1/status", timeout_s=self.config.settings.link_timeout_s)
        return await self.connections.request_json(ledger, request, SiteStatus)

    async def call_ledger(
        self,
        site: str,
        send_request: Callable[[str], Awaitable[T]],
        *,
        ledger: str | None = None,
        hedge_delay_s: float | None = _HEDGE_DELAY_S,
    ) -> T:
        """Run `send_request` on `ledger`, by default on a ready one, and on other replicas if that fails."""

        async def record_reply(name: str) -> T:
            try:
                result = await send_request(name)
            except NotFoundError:
                self._reply_times[name] = time.monotonic()
                raise
            self._reply_times[name] = time.monotonic()
            return result

        first_ledger = ledger or await self.select_ledger(site)
        return await self._ledgers.call_ledger(
            site, record_reply, hedge_delay_s=hedge_delay_s, first_ledger=first_ledger
        )

    async def select_ledger(self, site: str) -> str:
        """Return a ledger of `site` that answers: the first to be ready, else one that is only alive."""
        ledgers = self._list_ledgers(site)
        if len(ledgers) == 1:
            return ledgers[0]
        timeout_s = self.config.settings.link_timeout_s

        for path in ("/readyz", "/healthz"):
            errors: list[PolarisError] = []
            probe = partial(self.connections.send_request, request=Request("GET", path, timeout_s=timeout_s))
            if winner := await race_requests(ledgers, probe, 0.0, errors.append):
                return winner[0]
        raise type(errors[0])("; ".join(map(str, errors)))

    async def get_object_status(
        self, site: str, object_key: ObjectKey, wait: Milestone | None = None, wait_s: float = 0.0
    ) -> ObjectStatus:
        """Return the site's view of `object_key` once it reaches `wait`, or after `wait_s` (at most 60)."""
        return await self.call_ledger(
            site,
            lambda ledger: self.connections.get_object_status(
                ledger, object_key, wait, wait_s, requires_complete=True
            ),
        )

    async def list_objects(
        self,
        site: str,
        kind: ObjectKind,
        since: float | None = None,
        until: float | None = None,
        limit: int = MAX_LISTED_OBJECTS,
        *,
        ledger: str | None = None,
        requires_catalog: bool = False,
    ) -> list[ObjectSummary]:
        """Return the objects read out between the Unix times `since` and `until`, newest first.

        With `requires_catalog`, a ledger that is rebuilding its catalog raises RetryableError.
        """
        query = {
            "since": since,
            "until": until,
            "limit": limit,
            "requires_catalog": 1 if requires_catalog else None,
        }
        request = Request("GET", f"/v1/objects/{kind}", query, timeout_s=_LISTING_TIMEOUT_S)
        return await self._send_slow_request(site, request, list[ObjectSummary], ledger)

    async def list_outages(self, site: str, *, ledger: str | None = None) -> list[LinkOutage]:
        """Return the recorded outages of the links that end at `site`."""
        request = Request("GET", "/v1/outages")
        return await self.call_ledger(
            site, lambda name: self.connections.request_json(name, request, list[LinkOutage]), ledger=ledger
        )

    async def list_cluster_outages(self, ledgers: Iterable[str]) -> list[LinkOutage]:
        """Return the reconciled records of those `ledgers` that answer. Raises an error if none does."""
        request = Request("GET", "/v1/outages", timeout_s=_LISTING_TIMEOUT_S)
        results: dict[str, list[LinkOutage] | PolarisError] = {}

        async def query_ledger(name: str) -> None:
            try:
                results[name] = await self._request_while_healthy(request, list[LinkOutage], name)
            except PolarisError as error:
                results[name] = error

        await asyncio.gather(*map(query_ledger, ledgers))
        return reconcile_outages(outage for reply in select_replies(results).values() for outage in reply)

    async def verify_site(
        self, site: str, since: float | None = None, image_id: str | None = None
    ) -> VerifyReport:
        """Have `site` read its copies again and start repairs. Waits as long as its ledger is healthy."""
        selected, body = await self.select_ledger(site), VerifyRequest(since, image_id)
        siblings = [ledger for ledger in self._list_ledgers(site) if ledger != selected]
        sibling_problems = [asyncio.create_task(self._list_batch_problems(name, body)) for name in siblings]
        try:
            send_request = partial(self._request_verification, body)
            report = await self.call_ledger(site, send_request, ledger=selected, hedge_delay_s=None)
            known = {(problem.subject, problem.problem) for problem in report.problems}
            for problems in await asyncio.gather(*sibling_problems):
                report.problems += [item for item in problems if (item.subject, item.problem) not in known]
        finally:
            for task in sibling_problems:
                task.cancel()
            await asyncio.gather(*sibling_problems, return_exceptions=True)
        return report

    async def get_verification_progress(self, site: str) -> VerifyProgress:
        ledger = await self.select_ledger(site)
        return await self.connections.request_json(ledger, Request("GET", "/v1/verify"), VerifyProgress)

    async def activate_pipeline(self, pipeline_id: str) -> None:
        """Pin new images to `pipeline_id`. Raises ConflictError unless both processing sites have it."""
        request = Request.with_json("PUT", "/v1/pipeline", PipelineActivation(pipeline_id))
        await self.call_ledger(
            self.config.get_site(SiteRole.SOURCE),
            lambda ledger: self.connections.send_request(ledger, request),
        )

    async def _send_slow_request(
        self, site: str, request: Request, reply_type: type[T], ledger: str | None = None
    ) -> T:
        """The request is costly, so it goes to another replica only when the first fails a health check."""
        send_request = partial(self._request_while_healthy, request, reply_type)
        return await self.call_ledger(site, send_request, ledger=ledger, hedge_delay_s=None)

    async def _request_while_healthy(
        self, request: Request, reply_type: type[T], ledger: str, health_timeout_s: float | None = None
    ) -> T:
        task = asyncio.create_task(self.connections.request_json(ledger, request, reply_type))
        return await self.connections.wait_while_healthy(
            ledger, task, _HEALTH_CHECK_INTERVAL_S, timeout_s=health_timeout_s
        )

    async def _request_verification(self, body: VerifyRequest, ledger: str) -> VerifyReport:
        """A ledger that has replied recently may be silent for `watchdog_timeout_s`, because it is busy."""
        timeout_s = self.config.settings.watchdog_timeout_s
        await self.connections.require_reply(ledger, time.monotonic() - timeout_s, None)
        request = Request.with_json("POST", "/v1/verify", body, timeout_s=None)
        return await self._request_while_healthy(request, VerifyReport, ledger, timeout_s)

    async def _list_batch_problems(self, ledger: str, body: VerifyRequest) -> list[VerifyProblem]:
        """Have a replica read its own batches. One that does not answer is a matter for the site's status."""
        try:
            report = await self._request_verification(replace(body, batches_only=True), ledger)
        except (NotFoundError, RetryableError):
            return []
        return [replace(item, cause=ledger) for item in report.problems if item.subject.startswith("batch/")]

    def _list_ledgers(self, site: str) -> list[str]:
        if site not in self.config.sites:
            raise InvalidInputError(f"unknown site {site!r}; {suggest_choice(site, list(self.config.sites))}")
        return self.config.list_ledgers(site)
