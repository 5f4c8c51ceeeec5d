"""The HTTP status of each exception type. Servers map errors to statuses, and clients map them back."""

import msgspec

from polaris_relay.model.api import ErrorBody
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    EmbargoError,
    InvalidInputError,
    LimitExceededError,
    MissingSelectionError,
    NotFoundError,
    PolarisError,
    RetryableError,
)

MAX_ERROR_BODY_BYTES = 16 * 1024

_ERROR_TYPES_BY_STATUS: dict[int, type[PolarisError]] = {
    400: InvalidInputError,
    401: AuthenticationError,
    403: AuthenticationError,
    404: NotFoundError,
    409: ConflictError,
    424: MissingSelectionError,
    429: LimitExceededError,
    503: RetryableError,
    408: RetryableError,
}
"""A server sends the first status whose type matches."""


def get_error_status(error: PolarisError, default_status: int) -> int:
    if isinstance(error, EmbargoError):
        return 403
    matches = (
        status for status, error_type in _ERROR_TYPES_BY_STATUS.items() if isinstance(error, error_type)
    )
    return next(matches, default_status)


def get_error_type(status: int) -> type[PolarisError]:
    return _ERROR_TYPES_BY_STATUS.get(status, RetryableError if status >= 500 else InvalidInputError)


def create_http_error(server_name: str, status: int, body: bytes) -> PolarisError:
    try:
        message = msgspec.json.decode(body, type=ErrorBody).error
    except msgspec.DecodeError:
        message = f"HTTP status {status}"
    return get_error_type(status)(f"{server_name}: {message}")
