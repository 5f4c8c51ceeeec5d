"""TLS contexts and peer identities.

The credentials directory holds ca.pem (every trusted authority), NAME.pem and NAME.key for each node and
each of CLIENT_NAMES, and the Ed25519 pair that signs subscriber tokens. A certificate's common name is the
holder's name, and its organizational unit is the holder's role. The certificate of a node that has replaced
another also has a generation qualifier: see `security.generations`.
"""

import contextlib
import enum
import functools
import ssl
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from polaris_relay.config.cluster import CA_NAME, ClusterConfig
from polaris_relay.model.errors import ConfigError, ProtocolError
from polaris_relay.security.access import UNRESTRICTED, Principal

TOKEN_PRIVATE_KEY_FILE = "token-signing.key"
TOKEN_PUBLIC_KEY_FILE = "token-signing.pub"
"""The first key of the cluster. It names the cluster's ingest journals, so a rotation leaves it in place."""
TRUSTED_TOKEN_KEYS_FILE = "token-keys.pem"
"""Exists after a rotation has begun, and then lists every key that tokens may be signed with."""
RETIRED_TOKEN_KEYS_FILE = "token-keys.retired"
"""The public keys that a rotation has retired. Their revocations stay valid."""
READER_PREFIX = "readers/"
"""Precedes the name of a reader who has a certificate of their own."""
SUBSCRIBER_TOKEN_FILE = "subscriber.token"
OPERATOR_TOKEN_FILE = "operator.token"
"""Exists if the cluster has programs, and grants all of them. Only the admin bundle has it."""
PROGRAM_URI_PREFIX = "urn:polaris:program:"
"""A reader's certificate has one alternative name with this prefix for each of the reader's programs."""


class CredentialRole(enum.StrEnum):
    """The first three values compare equal (==) to those of NodeRole."""

    RELAY = "relay"
    LEDGER = "ledger"
    GATEWAY = "gateway"
    ADMIN = "admin"
    INGEST = "ingest"
    MONITOR = "monitor"
    READER = "reader"


class Identity(NamedTuple):
    name: str
    role: CredentialRole


def get_credential_path(config: ClusterConfig, file_name: str) -> Path:
    return Path(config.settings.credentials_directory) / file_name


def get_certificate_path(config: ClusterConfig, name: str) -> Path:
    return get_credential_path(config, f"{name}.pem")


def get_key_path(config: ClusterConfig, name: str) -> Path:
    return get_credential_path(config, f"{name}.key")


def choose_client_name(config: ClusterConfig, *names: str) -> str:
    """Return the first of `names` whose key is installed, or else the first, which errors then name."""
    return next((name for name in names if get_key_path(config, name).exists()), names[0])


def get_ca_path(config: ClusterConfig) -> Path:
    return get_certificate_path(config, CA_NAME)


def read_expiry_time(path: Path) -> float | None:
    """Return the Unix time at which the first certificate in `path` expires, or None if it is unreadable."""
    from cryptography import x509  # A successful request does not need this slow import.

    try:
        return x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp()
    except (OSError, ValueError):
        return None


def read_chain_expiry_time(config: ClusterConfig, name: str) -> float | None:
    """Like `read_expiry_time`, for the certificate of `name` or its authority, whichever expires first."""
    from cryptography import x509

    try:
        certificate = x509.load_pem_x509_certificate(get_certificate_path(config, name).read_bytes())
        authorities = x509.load_pem_x509_certificates(get_ca_path(config).read_bytes())
    except (OSError, ValueError):
        return None
    chain = [certificate, *(item for item in authorities if item.subject == certificate.issuer)]
    return min(item.not_valid_after_utc.timestamp() for item in chain)


def create_server_context(
    config: ClusterConfig, name: str, *, require_client_certificate: bool = True
) -> ssl.SSLContext:
    """Return a TLS 1.3 server context. A client certificate is verified even when it is not required."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, config, name)
    context.verify_mode = ssl.CERT_REQUIRED if require_client_certificate else ssl.CERT_OPTIONAL
    context.num_tickets = 0  # OpenSSL does not verify the client certificate of a resumed session.
    return context


def create_client_context(config: ClusterConfig, name: str) -> ssl.SSLContext:
    """Return a TLS 1.3 client context that trusts only the cluster's authorities.

    A node's certificate is valid for its name as well as its addresses, so `server_hostname=NODE_NAME`
    authenticates one particular node.
    """
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, config, name)


class ReloadingClientContext:
    """The client context of a long-lived process, which follows renewals and a new authority."""

    def __init__(self, config: ClusterConfig, name: str) -> None:
        self._config, self._name = config, name
        self._paths = get_ca_path(config), get_certificate_path(config, name), get_key_path(config, name)
        self._file_versions = self._get_file_versions()
        self.context = create_client_context(config, name)

    def reload_files(self) -> bool:
        """Return whether `context` has changed. It is kept while a bundle is only partly installed."""
        if (file_versions := self._get_file_versions()) == self._file_versions:
            return False
        self._file_versions = file_versions
        try:
            self.context = create_client_context(self._config, self._name)
        except ConfigError:
            return False
        return True

    def _get_file_versions(self) -> list[tuple[int, int, int]]:
        with contextlib.suppress(OSError):
            return [(item.st_ino, item.st_ctime_ns, item.st_size) for item in map(Path.stat, self._paths)]
        return []


def _create_context(protocol: int, config: ClusterConfig, name: str) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        context.load_verify_locations(get_ca_path(config))
        context.load_cert_chain(get_certificate_path(config, name), get_key_path(config, name))
    except OSError as error:
        raise ConfigError(
            f"cluster.credentials_directory: cannot load ca.pem, {name}.pem and {name}.key from "
            f"{config.settings.credentials_directory}: {error.strerror}"
        ) from error
    return context


def get_peer_identity(peer: ssl.SSLObject | ssl.SSLSocket | Mapping[str, Any] | None) -> Identity:
    """Return the verified identity of `peer`: a TLS connection, or the result of its `getpeercert()`.

    Raises ProtocolError unless the peer presented an unexpired certificate with a name and a known role.
    """
    subject = _get_peer_subject(peer)
    try:
        return Identity(subject["commonName"], CredentialRole(subject["organizationalUnitName"]))
    except (KeyError, ValueError) as error:
        raise ProtocolError(f"the peer's certificate lacks a name or a role: subject={subject}") from error


def get_peer_principal(certificate: Mapping[str, Any] | None) -> Principal:
    """`certificate` is the result of `getpeercert()`. Programs restrict every role that is not listed."""
    role = get_peer_identity(certificate).role
    if role in (CredentialRole.ADMIN, CredentialRole.RELAY, CredentialRole.LEDGER, CredentialRole.GATEWAY):
        return UNRESTRICTED
    uris = (value for kind, value in (certificate or {}).get("subjectAltName", ()) if kind == "URI")
    return Principal(
        frozenset(uri.removeprefix(PROGRAM_URI_PREFIX) for uri in uris if uri.startswith(PROGRAM_URI_PREFIX))
    )


def get_peer_generation(peer: ssl.SSLSocket | Mapping[str, Any] | None) -> int:
    return int(_get_peer_subject(peer).get("generationQualifier", 0))


@functools.lru_cache(1024)
def _parse_certificate_time(text: str) -> float:
    """Every HTTP request checks its certificate three times, and strptime is slow."""
    return ssl.cert_time_to_seconds(text)


def get_peer_expiry_time(certificate: Mapping[str, Any]) -> float:
    """`certificate` is the result of `getpeercert()`."""
    return _parse_certificate_time(certificate["notAfter"])


def _get_peer_subject(peer: ssl.SSLObject | ssl.SSLSocket | Mapping[str, Any] | None) -> dict[str, str]:
    certificate: Any = peer.getpeercert() if isinstance(peer, ssl.SSLObject | ssl.SSLSocket) else peer
    if not certificate:
        raise ProtocolError("the peer presented no certificate")
    if time.time() > get_peer_expiry_time(certificate):  # A session can outlive it.
        raise ProtocolError(f"the peer's certificate has expired: notAfter={certificate['notAfter']}")
    return dict(attribute for attributes in certificate["subject"] for attribute in attributes)
