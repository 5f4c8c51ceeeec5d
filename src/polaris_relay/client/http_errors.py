"""Conversion of HTTP error replies to the exception types of model.errors."""

import msgspec

from polaris_relay.model.api import ErrorBody
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PolarisError,
    RetryableError,
)

MAX_ERROR_BODY_BYTES = 16 * 1024


_ERROR_TYPES_BY_STATUS: dict[int, type[PolarisError]] = {
    401: AuthenticationError,
    403: AuthenticationError,
    404: NotFoundError,
    408: RetryableError,
    409: ConflictError,
    429: RetryableError,
}


def get_error_type(status: int) -> type[PolarisError]:
    return _ERROR_TYPES_BY_STATUS.get(status, RetryableError if status >= 500 else InvalidInputError)


def create_http_error(server_name: str, status: int, body: bytes) -> PolarisError:
    try:
        message = msgspec.json.decode(body, type=ErrorBody).error
    except msgspec.DecodeError:
        message = f"HTTP status {status}"
    return get_error_type(status)(f"{server_name}: {message}")
