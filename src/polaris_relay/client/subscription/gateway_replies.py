"""Distinguishes a gateway's replies from those of a reverse proxy, which are neither results nor final."""

import aiohttp

from polaris_relay.gateway_api.alert_search import ALERTS_PATH, COMPLETE_HEADER
from polaris_relay.gateway_api.stream import IMAGES_PATH, STANDBY_PATHS

_ROUTING_STATUSES = (404, 405, 410, 421)
_BATCH_CONTENT_TYPES = ("application/avro", "application/octet-stream")


def is_gateway_result(path: str, response: aiohttp.ClientResponse) -> bool:
    """Return whether `response` has the status and the headers of a gateway's result for `path`."""
    if response.status != 200:
        return False
    if path.startswith(ALERTS_PATH) and "/cutouts/" in path:
        return response.content_type.startswith("image/")
    if path.startswith(ALERTS_PATH) or path == IMAGES_PATH:
        return COMPLETE_HEADER in response.headers
    if path.startswith(IMAGES_PATH) or path in STANDBY_PATHS:
        return response.content_type in _BATCH_CONTENT_TYPES
    return True  # The caller decodes a status, and the next request confirms an upload.


def is_gateway_error(path: str, response: aiohttp.ClientResponse, body_prefix: bytes) -> bool:
    """A gateway redirects nothing, always has its streams, and sends each error as an ErrorBody."""
    if response.status < 400 or (response.status in _ROUTING_STATUSES and path in STANDBY_PATHS):
        return False
    return response.content_type == "application/json" and body_prefix.startswith(b'{"error"')
