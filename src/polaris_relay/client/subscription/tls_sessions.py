"""Lowers the cost of a subscriber's TLS handshakes: a fast key exchange, and session resumption.

See journal/decisions/reconnection-storms.md.
"""

import contextlib
import os
import ssl
import struct
from collections.abc import Iterator
from contextvars import ContextVar
from functools import cached_property
from pathlib import Path

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.security.client_hello import SUPPORTED_GROUPS, find_extension

_X25519, _SECP256R1 = 29, 23
_FIRST_POST_QUANTUM_GROUP = 512
"""These are code points of the IANA registry "TLS Supported Groups"."""


class TlsPeer:
    """What a subscriber remembers of its TLS connections to one gateway."""

    def __init__(self) -> None:
        self.accepts_fast_group = True
        self.connection: ssl.SSLObject | None = None
        """The latest one that completed its handshake. It holds the session ticket, even once closed."""

    @contextlib.contextmanager
    def resume_sessions(self) -> Iterator[None]:
        """Offer this peer's session on the connections that the current task opens."""
        reset_token = _current_peer.set(self)
        try:
            yield
        finally:
            _current_peer.reset(reset_token)


_current_peer: ContextVar[TlsPeer] = ContextVar("current_peer")


class _ResumingSslObject(ssl.SSLObject):
    """Neither asyncio nor aiohttp has a parameter for a session, so it is set before the handshake."""

    _peer: TlsPeer | None = None

    def do_handshake(self) -> None:
        if self._peer is None:
            self._peer = _current_peer.get(TlsPeer())
            previous = self._peer.connection
            if previous is not None and previous.context is self.context and (session := previous.session):
                self.session = session
        super().do_handshake()
        self._peer.connection, self._peer = self, None


def list_offered_groups(context: ssl.SSLContext) -> tuple[int, ...]:
    """Return the key exchange groups of `context`, preferred first. Only a ClientHello reveals them."""
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="gateway").do_handshake()
    groups = (find_extension(output.read(), SUPPORTED_GROUPS) or b"")[2:]
    return struct.unpack(f"!{len(groups) // 2}H", groups)


def should_offer_x25519(groups: tuple[int, ...]) -> bool:
    """Return whether the host allows X25519, prefers a slower group, and has no post-quantum one."""
    return (
        _X25519 in groups
        and groups[0] not in (_X25519, _SECP256R1)
        and max(groups) < _FIRST_POST_QUANTUM_GROUP
    )


def is_handshake_refused(error: OSError) -> bool:
    """A server that accepts none of the offered groups sends an alert, or only closes the connection."""
    return isinstance(error, ConnectionResetError) or "HANDSHAKE_FAILURE" in str(error)


class TlsContexts:
    """The client contexts for one CA certificate. Any number of subscribers can share them."""

    def __init__(self, ca_certificate: str | Path | None) -> None:
        self._ca_certificate = ca_certificate
        self._successor: TlsContexts | None = None
        self._file_version = self._get_file_version()
        self.fast_context = self._create_context()
        self.is_restricted = should_offer_x25519(list_offered_groups(self.fast_context))
        """Whether `fast_context` offers only X25519. Python can restrict the groups but not reorder them."""
        if self.is_restricted:
            try:
                self.fast_context.set_ecdh_curve("X25519")
            except (ssl.SSLError, ValueError):  # Python 3.11.2 cannot select this group.
                self.is_restricted = False

    def get_current(self) -> "TlsContexts":
        """Return the contexts for the file as it is now, or the latest valid ones while it is unreadable."""
        latest = self._successor or self
        with contextlib.suppress(InvalidInputError):
            if self._get_file_version() != latest._file_version:
                self._successor = TlsContexts(self._ca_certificate)
        return self._successor or self

    def _get_file_version(self) -> tuple[int, int, int] | None:
        with contextlib.suppress(OSError):
            if self._ca_certificate is not None:
                status = os.stat(self._ca_certificate)
                return status.st_ino, status.st_ctime_ns, status.st_size
        return None

    @cached_property
    def default_context(self) -> ssl.SSLContext:
        """For a gateway whose host does not allow X25519."""
        return self._create_context()

    def _create_context(self) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(cafile=self._ca_certificate)
        except OSError as error:
            raise InvalidInputError(
                f"cannot load CA certificate {self._ca_certificate}: {error.strerror}"
            ) from error
        context.sslobject_class = _ResumingSslObject
        return context
