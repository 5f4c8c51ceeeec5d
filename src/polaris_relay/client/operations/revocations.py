"""Sends the recorded revocations to nodes, and records which nodes have confirmed each."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection, Mapping

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway_api.stream import REVOCATIONS_PATH
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.security import tokens


def list_accepting_nodes(config: ClusterConfig, claims: tokens.TokenClaims) -> list[str]:
    """Only gateways accept a token. Every node accepts the certificate of a reader."""
    is_reader = claims.token_id == tokens.compute_holder_id(claims.subject)
    return [name for name, node in config.nodes.items() if is_reader or node.role is NodeRole.GATEWAY]


def list_pending_nodes(config: ClusterConfig) -> dict[str, set[str]]:
    """Return, by revoked token ID, the nodes that may still accept the credential."""
    revoked_ids = tokens.read_revocations(config).keys()
    pending_nodes = {
        claims.token_id: set(list_accepting_nodes(config, claims))
        - tokens.read_confirmations(config, claims.token_id)
        for claims in tokens.list_tokens(config)
        if claims.token_id in revoked_ids
    }
    return {token_id: names for token_id, names in pending_nodes.items() if names}


async def deliver_revocations(
    config: ClusterConfig, recipients: Mapping[str, Collection[str]]
) -> dict[str, PolarisError]:
    """Send the revocation of each token ID to its `recipients`. Return the error of each node that failed."""
    revocations = {token_id: tokens.revoke_token(config, token_id) for token_id in recipients}
    confirmations: defaultdict[str, list[str]] = defaultdict(list)
    errors: dict[str, PolarisError] = {}

    async def deliver_to_node(name: str) -> None:
        try:
            for token_id in (token_id for token_id, names in recipients.items() if name in names):
                request = Request("POST", REVOCATIONS_PATH, body=revocations[token_id].encode())
                await pool.send_request(name, request)
                confirmations[token_id].append(name)
        except PolarisError as error:
            errors[name] = error

    with contextlib.closing(ConnectionPool(config, "admin")) as pool:
        await asyncio.gather(*map(deliver_to_node, config.nodes))
    for token_id, names in confirmations.items():
        tokens.record_confirmations(config, token_id, names)
    return errors
