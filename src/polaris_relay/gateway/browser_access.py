"""What a web page needs to open a stream: cross-origin headers, and tickets.

A browser's EventSource cannot send an Authorization header, and a token in a URL would reach logs and
histories. A ticket replaces a token in the URL of one gateway's streams, and expires after a minute.
"""

import time

import jwt
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway_api import stream
from polaris_relay.model.errors import AuthenticationError
from polaris_relay.security.credentials import get_credential_path, get_key_path
from polaris_relay.security.tokens import TokenClaims, get_trusted_keys_name

TICKET_LIFETIME_S = 60
_ALGORITHM = "HS256"
_KEY_CONTEXT = "polaris-relay stream ticket v1"
_API_PREFIX = "/v1/"
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Headers": ", ".join(
        ("Authorization", "Content-Type", stream.CURSOR_HEADER, stream.SCHEMA_VERSION_HEADER)
    ),
    "Access-Control-Allow-Methods": "GET, POST, PUT",
    "Access-Control-Max-Age": "86400",
}


class TicketIssuer:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        """The key derives from the node's private key, so every worker of the gateway has the same one.

        It also derives from the trusted token keys, so a ticket does not outlive the key of its token.
        """
        paths = get_key_path(config, node_name), get_credential_path(config, get_trusted_keys_name(config))
        material = b"".join(path.read_bytes() for path in paths)
        self._key = jwt.Key.load(blake3(material, derive_key_context=_KEY_CONTEXT).digest(), _ALGORITHM)

    def issue_ticket(self, claims: TokenClaims) -> stream.StreamTicket:
        payload = {"claims": msgspec.to_builtins(claims), "exp": int(time.time()) + TICKET_LIFETIME_S}
        return stream.StreamTicket(jwt.encode(payload, self._key, _ALGORITHM), TICKET_LIFETIME_S)

    def verify_ticket(self, ticket: str) -> TokenClaims:
        """Return the claims of the ticket's token. The caller checks whether that token is still valid."""
        try:
            return msgspec.convert(jwt.decode(ticket, self._key, [_ALGORITHM])["claims"], TokenClaims)
        except (jwt.InvalidTokenError, UnicodeError) as error:
            raise AuthenticationError(f"invalid ticket: {error}") from error


def allow_cross_origin_requests(app: web.Application) -> None:
    """Any page may call the API, because a browser attaches no subscriber's credential by itself."""

    async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
        if request.path.startswith(_API_PREFIX):
            response.headers["Access-Control-Allow-Origin"] = "*"
            response.headers["Access-Control-Expose-Headers"] = "*"

    @web.middleware
    async def answer_preflight(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.method == "OPTIONS" and request.path.startswith(_API_PREFIX):
            return web.Response(status=204, headers=_PREFLIGHT_HEADERS)
        return await handler(request)

    app.middlewares.append(answer_preflight)
    app.on_response_prepare.append(add_headers)
