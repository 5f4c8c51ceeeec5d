"""A gateway's publicly trusted certificate. See journal/decisions/public-certificate.md.

Only the main process reads the files. It keeps the last valid pair, so a worker that starts while the files
are invalid serves the same certificate as the others.
"""

import asyncio
import logging
import re
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError
from OpenSSL import SSL

from polaris_relay.config.cluster import PublicCertificateConfig
from polaris_relay.gateway.tls_context import create_server_context
from polaris_relay.model.errors import ConfigError
from polaris_relay.model.times import format_time

_POLL_INTERVAL_S = 1.0
_WARNING_LIFETIME_FRACTION = 1 / 6
"""certbot renews with a third of the lifetime left, so by then the renewal has failed repeatedly."""
_PEM_BLOCK = re.compile(rb"-----BEGIN [A-Z ]+-----[^-]*-----END [A-Z ]+-----")
_TRUNCATED_BLOCK = re.compile(rb"^-", re.MULTILINE)
"""Outside the complete blocks, any other text is a comment (RFC 7468, section 2)."""

logger = logging.getLogger(__name__)


class PemPair(NamedTuple):
    chain: bytes
    key: bytes


class CertificateState(NamedTuple):
    pair: PemPair | None = None
    """The last valid one."""
    problem: str | None = None
    """It has no path, because /healthz needs no credential."""


def _load_key(pem: bytes, *, validates_rsa: bool) -> PrivateKeyTypes:
    """Validating an RSA key is slow, so only the main process does it, once for each new pair."""
    try:
        return serialization.load_pem_private_key(pem, None, unsafe_skip_rsa_key_validation=not validates_rsa)
    except (TypeError, UnsupportedAlgorithm, ValueError):
        raise ConfigError("key_file is incomplete, encrypted or not PEM") from None


def _create_context(pair: PemPair) -> SSL.Context:
    """Raises ConfigError if a file is incomplete, or the key is not that of the certificate."""
    try:
        leaf, *issuers = x509.load_pem_x509_certificates(pair.chain)
        public_key = leaf.public_key()
    except (UnsupportedAlgorithm, ValueError, x509.InvalidVersion):
        raise ConfigError("chain_file is incomplete or not PEM") from None
    if not issuers or _TRUNCATED_BLOCK.search(_PEM_BLOCK.sub(b"", pair.chain)):
        raise ConfigError(
            "chain_file is incomplete: expected the certificate and its issuers (fullchain.pem)"
        )
    key = _load_key(pair.key, validates_rsa=False)
    if key.public_key() != public_key:
        raise ConfigError("key_file is not the key of the certificate in chain_file")
    context = create_server_context()
    try:
        context.use_certificate(leaf)
        context.use_privatekey(key)  # type: ignore[arg-type]
        for issuer in issuers:
            context.add_extra_chain_cert(issuer)
    except (SSL.Error, TypeError) as error:
        raise ConfigError(f"OpenSSL refuses chain_file or key_file: {error}") from error
    return context


def _verify_chain(chain: bytes, name: str, now: datetime) -> None:
    """Check the name, the dates and the issuer's signature. Raises ConfigError."""
    leaf, *issuers = x509.load_pem_x509_certificates(chain)
    if now > leaf.not_valid_after_utc:
        raise ConfigError(f"chain_file expired on {format_time(leaf.not_valid_after_utc.timestamp())}")
    try:
        verifier = PolicyBuilder().store(Store(issuers)).time(now).build_server_verifier(x509.DNSName(name))
        verifier.verify(leaf, issuers)
    except (ValueError, VerificationError) as error:
        raise ConfigError(f"chain_file is not valid for {name}: {error}") from error


def _read_file(path: str, parameter: str) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise ConfigError(f"cannot read {parameter}: {error.strerror}") from error


def read_state(config: PublicCertificateConfig, previous: PemPair | None, now: datetime) -> CertificateState:
    """Return the state with the pair in the files if that is valid, and otherwise with `previous`."""
    try:
        pair = PemPair(_read_file(config.chain_file, "chain_file"), _read_file(config.key_file, "key_file"))
        _create_context(pair)
        _verify_chain(pair.chain, config.name, now)
        _load_key(pair.key, validates_rsa=pair != previous)
    except ConfigError as error:
        if previous is None:
            return CertificateState(None, f"{error}. It refuses connections to {config.name}")
        expiry = format_time(x509.load_pem_x509_certificate(previous.chain).not_valid_after_utc.timestamp())
        return CertificateState(previous, f"{error}. It serves the last valid one, whose expiry is {expiry}")
    leaf = x509.load_pem_x509_certificate(pair.chain)
    start, end = leaf.not_valid_before_utc, leaf.not_valid_after_utc
    if end - now < _WARNING_LIFETIME_FRACTION * (end - start):
        return CertificateState(pair, f"chain_file expires on {format_time(end.timestamp())}")
    return CertificateState(pair)


class CertificateWatcher:
    """The part in the main process."""

    def __init__(self, config: PublicCertificateConfig | None) -> None:
        self._config = config
        self.state = CertificateState() if config is None else read_state(config, None, datetime.now(UTC))

    async def watch_files(self) -> None:
        logged_state = None
        while self._config is not None:
            if self.state != logged_state:
                level = logging.WARNING if self.state.problem else logging.INFO
                logger.log(level, "public certificate: %s", self.state.problem or "loaded")
            logged_state = self.state
            await asyncio.sleep(_POLL_INTERVAL_S)
            self.state = await asyncio.to_thread(read_state, self._config, self.state.pair, datetime.now(UTC))


class CertificateSelector:
    """The part in a worker: a handshake with the public server name gets the current public context."""

    def __init__(
        self,
        config: PublicCertificateConfig | None,
        cluster_context: SSL.Context,
        fetch_state: Callable[[], Awaitable[CertificateState]],
    ) -> None:
        self.state = CertificateState()
        self._server_name = config and config.name.lower().encode()
        self._fetch_state = fetch_state
        self._context = create_server_context()
        """Without a certificate it fails the handshake, after which a subscriber tries again."""
        if self._server_name:
            cluster_context.set_tlsext_servername_callback(self._select_context)

    def _select_context(self, connection: SSL.Connection) -> None:
        if (connection.get_servername() or b"").lower() == self._server_name:
            connection.set_context(self._context)
            connection.set_verify(SSL.VERIFY_NONE)  # A browser would ask its user for a client certificate.

    async def update_state(self) -> None:
        if self._server_name:
            state = await self._fetch_state()
            if state.pair is not None and state.pair != self.state.pair:
                self._context = await asyncio.to_thread(_create_context, state.pair)
            self.state = state

    async def poll_state(self) -> None:
        while self._server_name:
            await asyncio.sleep(_POLL_INTERVAL_S)
            await self.update_state()
