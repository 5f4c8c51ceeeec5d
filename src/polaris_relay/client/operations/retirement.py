"""Retires a mistaken reference at every ledger that answers."""

import asyncio

import msgspec

from polaris_relay.client.connections import Request
from polaris_relay.client.operator import AsyncOperatorClient, select_replies
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.retirement import RetirementReply

_DURABLE_SITE_COUNT = 2


class Retirement(msgspec.Struct, frozen=True):
    reference_id: str
    sites: list[str]
    """The sites that have recorded the retirement."""
    pending_sites: list[str]
    """The sites that learn of it when they can be reached."""
    affected_image_ids: list[str]
    """Images without a batch that may still be published with the reference."""


async def request_retirement(client: AsyncOperatorClient, reference_id: str) -> Retirement:
    """Raises RetryableError unless two sites have recorded the retirement."""
    config, key = client.config, ObjectKey(ObjectKind.REFERENCE, reference_id)
    request = Request("POST", f"/v1/objects/{key}/retirement")

    async def retire_at_ledger(ledger: str) -> RetirementReply | PolarisError:
        try:
            return await client.connections.request_json(ledger, request, RetirementReply)
        except PolarisError as error:
            return error

    ledgers = [ledger for site in config.sites for ledger in config.list_ledgers(site)]
    results = dict(zip(ledgers, await asyncio.gather(*map(retire_at_ledger, ledgers)), strict=True))
    replies = select_replies(results)
    sites = list(dict.fromkeys(config.nodes[ledger].site for ledger in replies))
    if len(sites) < _DURABLE_SITE_COUNT:
        errors = "; ".join(str(result) for result in results.values() if isinstance(result, PolarisError))
        raise RetryableError(f"only site {sites[0]} has retired {key}, so repeat the command: {errors}")
    # A ledger that has not listed its accepted values may have proposed any pending image.
    has_all_proposers = all(
        ledger in replies and replies[ledger].accepted_image_ids is not None
        for site in config.processing_sites
        for ledger in config.list_ledgers(site)
    )
    image_ids: set[str] = set()
    for reply in replies.values():
        image_ids.update(reply.accepted_image_ids or (), () if has_all_proposers else reply.pending_image_ids)
    pending_sites = [site for site in config.sites if site not in sites]
    return Retirement(reference_id, sites, pending_sites, sorted(image_ids))
