"""Gateway access for the operator's commands, which must not omit private images."""

import logging

from polaris_relay.client.subscriber import GatewayAccess, get_gateway_access, read_token_file
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.security.credentials import (
    OPERATOR_TOKEN_FILE,
    CredentialRole,
    get_certificate_path,
    get_credential_path,
)

logger = logging.getLogger(__name__)


def get_operator_access(config: ClusterConfig, token: str | None = None) -> GatewayAccess:
    """Like `get_gateway_access`, but `token` defaults to the one with every program, if the bundle has it."""
    path = get_credential_path(config, OPERATOR_TOKEN_FILE)
    if not (token or path.exists()) and get_certificate_path(config, CredentialRole.ADMIN).exists():
        logger.warning(
            "private images are omitted, because %s is missing: run `polaris certificates renew`", path
        )
    return get_gateway_access(config, token or (read_token_file(path) if path.exists() else None))
