"""Publishes the alerts that an image's batch lacks, and retires a mistaken reference."""

import asyncio

import msgspec

from polaris_relay.client.connections import Request
from polaris_relay.client.migration import read_late_detectors, read_unpaired_detectors
from polaris_relay.client.operator import AsyncOperatorClient, select_replies
from polaris_relay.client.retirement import request_retirement
from polaris_relay.config.cluster import SiteRole
from polaris_relay.fits.keywords import get_detector_keyword
from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch_outcome import ProblemCount
from polaris_relay.model.errors import NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import SupplementaryManifest
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.model.supplements import (
    RETRIED_STATUSES,
    ReprocessReply,
    ReprocessRequest,
    ReprocessState,
    WithheldAction,
)

DEFAULT_TIMEOUT_S = 300.0
_POLL_INTERVAL_S = 0.2


class Reprocessing(msgspec.Struct, frozen=True):
    """The outcome of `reprocess_image`. Without a `batch`, every stored detector already had its alerts."""

    parent_image_id: str
    image_id: str | None = None
    """The supplementary image."""
    reference_id: str | None = None
    detectors: list[str] = []
    batch: BatchSummary | None = None

    def list_failures(self) -> list[ProblemCount]:
        """Return the counts of the detectors that still lack alerts, wholly or in some extension."""
        losses = self.batch.outcome.losses if self.batch and self.batch.outcome else ()
        return [loss for loss in losses if loss.status in RETRIED_STATUSES]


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


async def reprocess_image(
    client: AsyncOperatorClient,
    image_id: str,
    *,
    reference_id: str | None = None,
    withheld_action: WithheldAction | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> Reprocessing:
    """Subtract the detectors of the image that have no alerts, and return when their batch is committed.

    The batch belongs to a new supplementary image. No detector's alerts are published twice, so the call
    is safe to repeat, also after the RetryableError that it raises when `timeout_s` has passed.
    `withheld_action` first releases the image's withheld files, or only dismisses them.
    """
    reprocessor = _Reprocessor(
        client,
        ObjectKey(ObjectKind.IMAGE, image_id),
        ReprocessRequest(reference_id, withheld_action=withheld_action),
    )
    try:
        async with asyncio.timeout(timeout_s):
            while (outcome := await reprocessor.advance_request()) is None:
                await asyncio.sleep(_POLL_INTERVAL_S)
            return outcome
    except TimeoutError:
        raise RetryableError(
            f"reprocessing image {image_id} timed out after {timeout_s:g} s: {reprocessor.waiting_reason}"
        ) from None


class _Reprocessor:
    def __init__(self, client: AsyncOperatorClient, key: ObjectKey, request: ReprocessRequest) -> None:
        self._client = client
        self._key = key
        self._request = request
        self._ledger: str | None = None
        self._created: ReprocessReply | None = None
        self.waiting_reason = "no site has answered"

    async def advance_request(self) -> Reprocessing | None:
        """Take one step, and return the outcome if there is one. A failure selects the ledger again."""
        try:
            self._ledger = ledger = self._ledger or await self._prepare_request()
            if self._created is None:
                request = Request.with_json("POST", f"/v1/objects/{self._key}/supplements", self._request)
                reply = await self._client.connections.request_json(ledger, request, ReprocessReply)
                if reply.state is ReprocessState.COMPLETE:
                    return Reprocessing(reply.image_id)
                self._created = reply if reply.state is ReprocessState.CREATED else None
            return await self._find_outcome(ledger, self._created or reply)
        except RetryableError as error:
            self._ledger, self.waiting_reason = None, str(error)
            return None

    async def _find_outcome(self, ledger: str, reply: ReprocessReply) -> Reprocessing | None:
        try:
            status = await self._client.connections.get_object_status(
                ledger, ObjectKey(ObjectKind.IMAGE, reply.image_id), None, 0.0
            )
        except NotFoundError as error:
            self._created = None
            raise RetryableError(str(error)) from error
        self.waiting_reason = f"image {reply.image_id} has no batch: {status.waiting_reason}"
        if reply.state is not ReprocessState.CREATED or status.summary.batch is None:
            return None
        self._created = None
        # If another ledger's manifest has won the register, the request is repeated for what remains.
        committed = next((m for m in status.manifests if m.sequence == status.committed_sequence), None)
        if not isinstance(committed, SupplementaryManifest) or self._request.reference_id not in (
            None,
            committed.reference_id,
        ):
            return None
        detectors = sorted(entry.detector for entry in committed.parent_entries if entry.detector)
        if not set(reply.detectors) <= set(detectors):
            return None
        return Reprocessing(
            get_supplemented_id(committed) or committed.object_id,
            reply.image_id,
            committed.reference_id,
            detectors,
            status.summary.batch,
        )

    async def _prepare_request(self) -> str:
        """Complete the request, and return a ledger of the best connected processing site."""
        client = self._client
        summit, sites = client.config.get_site(SiteRole.SOURCE), client.config.processing_sites
        results = await client.query_sites(client.get_site_status, [summit, *sites])
        statuses = select_replies(results)
        errors = {site: result for site, result in results.items() if isinstance(result, PolarisError)}
        images = select_replies(
            errors
            | await client.query_sites(lambda site: client.get_object_status(site, self._key), statuses)
        )
        if not (candidates := [site for site in sites if site in images]):
            raise RetryableError(f"no processing site that answers knows {self._key} yet")
        site = min(
            candidates,
            key=lambda site: (
                summit in statuses[site].unreachable_sites,
                len(statuses[site].unreachable_sites),
            ),
        )
        self._request = ReprocessRequest(
            self._request.reference_id,
            None,
            self._request.detectors
            or await read_late_detectors(client, images[site])
            | await read_unpaired_detectors(client, images[site]),
            get_detector_keyword(client.config.get_keywords(images[site].summary.exposure.instrument)),
            statuses[summit].active_pipeline_id if summit in statuses else None,
            self._request.withheld_action,
        )
        return await client.select_ledger(site)
