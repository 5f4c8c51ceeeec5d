"""Publishes the alerts that an image's batch lacks, withdraws wrong ones, and retires a reference."""

import abc
import asyncio
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

from polaris_relay.client.connections import Request
from polaris_relay.client.operations.migration import read_late_detectors, read_unpaired_detectors
from polaris_relay.client.operations.retirement import request_retirement
from polaris_relay.client.operator import AsyncOperatorClient, select_replies
from polaris_relay.config.cluster import SiteRole
from polaris_relay.fits.keywords import get_detector_keyword
from polaris_relay.model.api import BatchSummary, ObjectStatus
from polaris_relay.model.batch_outcome import ProblemCount
from polaris_relay.model.errors import InvalidInputError, NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind, validate_identifier
from polaris_relay.model.manifest import SupplementaryManifest
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.model.supplements import (
    RETRIED_STATUSES,
    ReprocessReply,
    ReprocessRequest,
    ReprocessState,
    WithdrawalRequest,
    WithheldAction,
)
from polaris_relay.model.withdrawals import validate_reason

DEFAULT_TIMEOUT_S = 300.0
DEFAULT_SUPERSEDE_REASON = "superseded by a new subtraction"
_MIN_POLL_INTERVAL_S, _MAX_POLL_INTERVAL_S = 0.02, 0.2
_SELECTION_INTERVAL_S = 2.0
"""A site that is cut off from the summit still answers and seals, but cannot commit."""

T = TypeVar("T")


class Reprocessing(msgspec.Struct, frozen=True):
    """The outcome of `reprocess_image`. Without a `batch`, every stored detector already had its alerts."""

    parent_image_id: str
    image_id: str | None = None
    """The supplementary image."""
    reference_id: str | None = None
    detectors: list[str] = []
    batch: BatchSummary | None = None
    withdrawn_image_ids: tuple[str, ...] = ()
    """The images that `image_id` supersedes."""
    is_repeat: bool = False
    """Whether an earlier request had superseded them with the same inputs. Every detector has its alerts."""
    further_results: "tuple[Reprocessing, ...]" = ()
    """One for each further supplementary image, if several exposures share the image's key."""
    sibling_image_ids: tuple[str, ...] = ()
    """Standing images that may have further detectors of the superseded exposure."""

    def list_failures(self) -> list[ProblemCount]:
        """Return the counts of the detectors that still lack alerts, wholly or in some extension."""
        losses = self.batch.outcome.losses if self.batch and self.batch.outcome and not self.is_repeat else ()
        further = (loss for result in self.further_results for loss in result.list_failures())
        return [*(loss for loss in losses if loss.status in RETRIED_STATUSES), *further]


class WithdrawalResult(msgspec.Struct, frozen=True):
    image_id: str
    """The supplementary image whose batch has the withdrawal."""
    withdrawn_image_id: str
    withdrawn_image_ids: tuple[str, ...]
    """Every image that this batch retracts."""
    reason: str
    superseding_image_id: str | None
    """The image that has replaced the withdrawn one, and whose alerts still stand."""
    is_repeat: bool
    """Whether another request had sealed the withdrawal."""
    sibling_image_ids: tuple[str, ...] = ()
    """Standing images that may have further detectors of the withdrawn exposure."""


async def retire_reference(client: AsyncOperatorClient, reference_id: str) -> list[str]:
    """Stop using the reference for images that have no batch yet. Returns the sites that have recorded it.

    The other sites learn of it when they can be reached. Raises RetryableError unless two sites have.
    """
    return (await request_retirement(client, reference_id)).sites


async def list_withheld_images(client: AsyncOperatorClient) -> list[str]:
    """Return the IDs of the newest few images of which a processing site withholds files."""
    statuses = select_replies(
        await client.query_sites(client.get_site_status, client.config.processing_sites)
    )
    return list(
        dict.fromkeys(image_id for status in statuses.values() for image_id in status.withheld_reasons)
    )


def resolve_reason(reason: str | None, supersede: bool, withheld_action: WithheldAction | None) -> str | None:
    """Return the reason of a superseding image, or None without `supersede`. Raises InvalidInputError."""
    if reason is not None and not supersede:
        raise InvalidInputError("--reason applies only with --supersede")
    if supersede and withheld_action:
        raise InvalidInputError("--supersede and --withheld exclude each other: run them one after the other")
    return validate_reason(DEFAULT_SUPERSEDE_REASON if reason is None else reason) if supersede else None


async def reprocess_image(
    client: AsyncOperatorClient,
    image_id: str,
    *,
    reference_id: str | None = None,
    withheld_action: WithheldAction | None = None,
    supersede: bool = False,
    reason: str | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    is_selected: bool = False,
    on_result: Callable[[Reprocessing], object] = lambda result: None,
) -> Reprocessing:
    """Subtract the detectors of the image that have no alerts, and return when their batch is committed.

    The batch belongs to a new supplementary image. No detector's alerts are published twice, so the call
    is safe to repeat, also after the RetryableError that it raises when `timeout_s` has passed.
    `withheld_action` first releases the image's withheld files, or only dismisses them.
    With `supersede`, the same batch withdraws the image for `reason`, and has new alerts of its detectors.
    That happens once for a reference and pipeline version.
    `is_selected` states that a selection has matched the image: the call is then for its whole exposure
    and no other, and `reference_id` must fit it. `on_result` gets each supplementary image at its commit.
    """
    request = ReprocessRequest(reference_id, withheld_action=withheld_action, is_selected=is_selected)
    reprocessor = _Reprocessor(client, image_id, request, resolve_reason(reason, supersede, withheld_action))
    results: list[Reprocessing] = []
    while not results or reprocessor.has_more:
        result = await reprocessor.complete_request(f"reprocessing image {image_id}", timeout_s)
        if result.image_id or not results:
            results.append(result)
            on_result(result)
    first, *others = results
    return msgspec.structs.replace(first, further_results=tuple(others))


async def withdraw_image(
    client: AsyncOperatorClient, image_id: str, *, reason: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> WithdrawalResult:
    """Retract the alerts of the image and of its later supplementary images. No file is deleted.

    Returns when the withdrawal is committed. An image is withdrawn once, so the call is safe to repeat, also
    after the RetryableError that it raises when `timeout_s` has passed. The first `reason` stands.
    """
    withdrawer = _Withdrawer(client, image_id, WithdrawalRequest(validate_reason(reason)))
    return await withdrawer.complete_request(f"withdrawing image {image_id}", timeout_s)


class _SupplementRequester(abc.ABC, Generic[T]):
    """Repeats a request until a committed batch satisfies it. Any ledger can continue it."""

    def __init__(self, client: AsyncOperatorClient, image_id: str) -> None:
        validate_identifier(image_id, "image ID")
        self._client = client
        self._key = ObjectKey(ObjectKind.IMAGE, image_id)
        self._waiting_reason = "no site has answered"
        self._site: str | None = None
        self._created_ids: set[str] = set()
        self._is_blocked = False
        """Whether the last reply has named a pending image that this request has not created."""

    async def complete_request(self, description: str, timeout_s: float) -> T:
        ledger, interval_s, selection_time = None, _MIN_POLL_INTERVAL_S, 0.0
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    try:
                        if ledger is None or time.monotonic() > selection_time + _SELECTION_INTERVAL_S:
                            ledger, selection_time = await self._select_ledger(), time.monotonic()
                        if (outcome := await self._advance_request(ledger)) is not None:
                            return outcome
                    except RetryableError as error:
                        ledger, self._waiting_reason = None, str(error)
                    await asyncio.sleep(interval_s := min(1.5 * interval_s, _MAX_POLL_INTERVAL_S))
        except TimeoutError:
            advice = ". This request is not queued behind that earlier image: repeat it" * self._is_blocked
            raise RetryableError(
                f"{description} timed out after {timeout_s:g} s: {self._waiting_reason}{advice}"
            ) from None

    @abc.abstractmethod
    async def _advance_request(self, ledger: str) -> T | None:
        """Take one step, and return the outcome if there is one."""

    @abc.abstractmethod
    async def _prepare_request(self, image: ObjectStatus, active_pipeline_id: str | None) -> None:
        """Complete the request with what the selected site knows of `image`."""

    async def _send_request(self, ledger: str, body: ReprocessRequest | WithdrawalRequest) -> ReprocessReply:
        route = "withdrawals" if isinstance(body, WithdrawalRequest) else "supplements"
        request = Request.with_json("POST", f"/v1/objects/{self._key}/{route}", body)
        reply = await self._client.connections.request_json(ledger, request, ReprocessReply)
        if reply.state is ReprocessState.CREATED:
            self._created_ids.add(reply.image_id)
        self._is_blocked = reply.state is ReprocessState.PENDING and reply.image_id not in self._created_ids
        return reply

    async def _fetch_status(self, ledger: str, image_id: str) -> ObjectStatus:
        try:
            key = ObjectKey(ObjectKind.IMAGE, image_id)
            status = await self._client.connections.get_object_status(ledger, key, None, 0.0)
        except NotFoundError as error:
            raise RetryableError(str(error)) from error
        self._waiting_reason = f"image {image_id} has no batch: {status.waiting_reason}"
        return status

    async def _select_ledger(self) -> str:
        """Return a ledger of the best connected processing site."""
        client = self._client
        summit, sites = client.config.get_site(SiteRole.SOURCE), client.config.processing_sites
        results = await client.query_sites(client.get_site_status, [summit, *sites])
        statuses = select_replies(results)
        errors = {site: result for site, result in results.items() if isinstance(result, PolarisError)}
        lookups = await client.query_sites(lambda site: client.get_object_status(site, self._key), statuses)
        try:
            images = select_replies(errors | lookups)
        except NotFoundError as error:
            if self._site is None:
                raise
            raise RetryableError(f"site {self._site} had {self._key}, but now: {error}") from error
        if not (candidates := [site for site in sites if site in images]):
            raise RetryableError(f"no processing site that answers knows {self._key} yet")
        site = min(
            candidates,
            key=lambda site: (
                summit in statuses[site].unreachable_sites,
                len(statuses[site].unreachable_sites),
            ),
        )
        if site != self._site:
            await self._prepare_request(
                images[site], statuses[summit].active_pipeline_id if summit in statuses else None
            )
            self._site = site
        return await client.select_ledger(site)


class _Withdrawer(_SupplementRequester[WithdrawalResult]):
    def __init__(self, client: AsyncOperatorClient, image_id: str, request: WithdrawalRequest) -> None:
        super().__init__(client, image_id)
        self._request = request

    async def _prepare_request(self, image: ObjectStatus, active_pipeline_id: str | None) -> None:
        return

    async def _advance_request(self, ledger: str) -> WithdrawalResult | None:
        reply = await self._send_request(ledger, self._request)
        if reply.state is not ReprocessState.COMPLETE or reply.withdrawal is None:
            await self._fetch_status(ledger, reply.image_id)
            return None
        return WithdrawalResult(
            reply.image_id,
            self._key.object_id,
            reply.withdrawal.image_ids,
            reply.withdrawal.reason,
            reply.superseding_id,
            is_repeat=reply.image_id not in self._created_ids,
            sibling_image_ids=tuple(reply.sibling_ids),
        )


class _Reprocessor(_SupplementRequester[Reprocessing]):
    def __init__(
        self, client: AsyncOperatorClient, image_id: str, request: ReprocessRequest, reason: str | None
    ) -> None:
        """With a `reason`, the request supersedes the image."""
        super().__init__(client, image_id)
        self._request, self._reason = request, reason
        self._created: ReprocessReply | None = None
        self._reported_ids: set[str] = set()
        self.has_more = False
        """Whether `complete_request` must be called again, for another exposure."""

    async def _prepare_request(self, image: ObjectStatus, active_pipeline_id: str | None) -> None:
        client = self._client
        self._request = msgspec.structs.replace(
            self._request,
            detectors=self._request.detectors
            or await read_late_detectors(client, image) | await read_unpaired_detectors(client, image),
            detector_keyword=get_detector_keyword(
                client.config.get_keywords(image.summary.exposure.instrument)
            ),
            active_pipeline_id=active_pipeline_id,
        )

    async def _advance_request(self, ledger: str) -> Reprocessing | None:
        body = self._request if self._reason is None else WithdrawalRequest(self._reason, self._request)
        reply = self._created or await self._send_request(ledger, body)
        self._created = reply if reply.state is ReprocessState.CREATED else None
        # The processing sites also publish released files by themselves.
        if unreported_ids := [item for item in reply.committed_ids if item not in self._reported_ids]:
            if earlier := await self._fetch_result(ledger, unreported_ids[0]):
                self._reported_ids.add(unreported_ids[0])
            return earlier
        if reply.state is ReprocessState.COMPLETE and self._reason is None:
            self.has_more = False
            return Reprocessing(reply.image_id)
        try:
            outcome = await self._fetch_result(ledger, reply.image_id)
        except RetryableError as error:
            if isinstance(error.__cause__, NotFoundError):
                self._created = None
            raise
        if reply.state is ReprocessState.PENDING or outcome is None:
            return None
        self._created = None
        # If another ledger's manifest has won the register, the request is repeated for what remains.
        is_satisfied = (
            self._request.reference_id in (None, outcome.reference_id)
            and set(reply.detectors) <= set(outcome.detectors)
            and set(reply.withdrawal.image_ids if reply.withdrawal else ())
            <= set(outcome.withdrawn_image_ids)
        )
        if not is_satisfied:
            return None
        self.has_more, first_id = reply.has_more, self._request.first_image_id or reply.image_id
        self._request = msgspec.structs.replace(self._request, first_image_id=first_id)
        self._reported_ids.add(reply.image_id)
        return msgspec.structs.replace(
            outcome,
            is_repeat=reply.state is ReprocessState.COMPLETE,
            sibling_image_ids=tuple(reply.sibling_ids),
        )

    async def _fetch_result(self, ledger: str, image_id: str) -> Reprocessing | None:
        """Return None while the ledger lacks the batch of the supplementary image, or its manifest."""
        status = await self._fetch_status(ledger, image_id)
        committed = next((m for m in status.manifests if m.sequence == status.committed_sequence), None)
        if status.summary.batch is None or not isinstance(committed, SupplementaryManifest):
            return None
        return Reprocessing(
            get_supplemented_id(committed) or committed.object_id,
            image_id,
            committed.reference_id,
            sorted(entry.detector for entry in committed.parent_entries if entry.detector),
            status.summary.batch,
            committed.withdrawal.image_ids if committed.withdrawal else (),
        )
