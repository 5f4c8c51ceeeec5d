"""Gateway access for the operator's commands, which must not omit private images."""

from polaris_relay.client.subscriber import GatewayAccess, get_gateway_access, read_token_file
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.security.credentials import OPERATOR_TOKEN_FILE, get_credential_path


def get_operator_access(config: ClusterConfig, token: str | None = None) -> GatewayAccess:
    """Like `get_gateway_access`, but `token` defaults to the one with every program, if the bundle has it."""
    path = get_credential_path(config, OPERATOR_TOKEN_FILE)
    return get_gateway_access(config, token or (read_token_file(path) if path.exists() else None))
