"""Exception types. The CLI prints any PolarisError as one line, without a traceback."""

from collections.abc import Iterable


class PolarisError(Exception):
    """Base class of every expected failure."""


class ConfigError(PolarisError):
    """The configuration is invalid. The message names the key."""


class InvalidInputError(PolarisError, ValueError):
    """A caller supplied an invalid value. Retrying cannot succeed (HTTP 400)."""


class AuthenticationError(PolarisError):
    """The token or certificate is absent, invalid or not permitted to make the request (HTTP 401, 403)."""


class EmbargoError(AuthenticationError):
    """The credential is valid, and lacks the program of pixels that are under embargo (HTTP 403)."""


class NotFoundError(PolarisError):
    """The named image, reference, batch or file is unknown (HTTP 404)."""


class ConflictError(PolarisError):
    """The request contradicts stored data, which stays unchanged (HTTP 409)."""


class RetryableError(PolarisError):
    """The request may succeed later without a change (HTTP 503)."""


class LimitExceededError(RetryableError):
    """A token is at one of its limits (HTTP 429)."""


class MissingSelectionError(RetryableError):
    """The gateway lacks the watch list or region whose digest the message names (HTTP 424)."""


class UploadRequiredError(RetryableError):
    """The summit lacks the files `file_names`, which their host must upload again."""

    def __init__(self, message: str, file_names: tuple[str, ...] = ()) -> None:
        super().__init__(message)
        self.file_names = file_names


class StorageFullError(RetryableError):
    """A write was refused for lack of disk space."""


class CorruptDataError(PolarisError):
    """Stored or received bytes do not match their digest, or cannot be decoded."""


class ProtocolError(PolarisError):
    """A peer violated the wire protocol. The connection that carried the bytes is closed."""


class InvariantError(Exception):
    """A safety invariant is violated. Nothing catches this: the node stops."""


NODE_ERRORS = (RetryableError, AuthenticationError, ProtocolError)
"""The failures that may be particular to one node, after which a client asks the next."""


def merge_node_errors(errors: Iterable[PolarisError]) -> PolarisError:
    """Return the error of a request that every node has failed. It is final only if each of `errors` is."""
    errors = sorted(errors, key=lambda error: not isinstance(error, RetryableError))
    return type(errors[0])("; ".join(dict.fromkeys(map(str, errors))))


def get_first_error(error: Exception) -> Exception:
    """Return the first leaf of an exception group, or `error` itself if it is not a group."""
    return get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
