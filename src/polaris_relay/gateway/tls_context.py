"""The TLS settings of the subscribers' port, which uses pyOpenSSL. See journal/decisions/stream-groups.md."""

from typing import Any

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL, crypto

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ConfigError
from polaris_relay.security.credentials import get_ca_path, get_certificate_path, get_key_path

_SSL_MODE_ENABLE_PARTIAL_WRITE = 1
_ATTRIBUTE_NAMES = {
    x509.NameOID.COMMON_NAME: "commonName",
    x509.NameOID.ORGANIZATIONAL_UNIT_NAME: "organizationalUnitName",
    x509.NameOID.GENERATION_QUALIFIER: "generationQualifier",
}
_library = Binding().lib


def create_server_context() -> SSL.Context:
    """Return a TLS 1.3 context with session tickets, and without a certificate."""
    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_session_id(b"polaris-gateway")
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS)
    context.clear_mode(_SSL_MODE_ENABLE_PARTIAL_WRITE)  # With it, a call writes only one record.
    return context


def create_subscriber_context(config: ClusterConfig, node_name: str) -> SSL.Context:
    """Return a context with the node's certificate. A client certificate is optional, and is verified."""
    context = create_server_context()
    context.set_verify(SSL.VERIFY_PEER)
    store = context.get_cert_store()
    assert store is not None
    store.set_flags(crypto.X509StoreFlags.X509_STRICT)
    try:
        context.load_verify_locations(get_ca_path(config))
        context.use_certificate_chain_file(get_certificate_path(config, node_name))
        context.use_privatekey_file(get_key_path(config, node_name))
        context.check_privatekey()
    except SSL.Error as error:
        raise ConfigError(
            f"cluster.credentials_directory: cannot load ca.pem, {node_name}.pem and {node_name}.key from "
            f"{config.settings.credentials_directory}: {error}"
        ) from error
    return context


def describe_peer(connection: SSL.Connection) -> dict[str, Any] | None:
    """Return the entries of `ssl.SSLSocket.getpeercert` that `security.credentials` reads."""
    if (certificate := connection.get_peer_certificate(as_cryptography=True)) is None:
        return None
    attributes = [item for item in certificate.subject if item.oid in _ATTRIBUTE_NAMES]
    return {
        "subject": [[(_ATTRIBUTE_NAMES[item.oid], item.value) for item in attributes]],
        "notAfter": certificate.not_valid_after_utc.strftime("%b %d %H:%M:%S %Y GMT"),
    }


def is_session_reused(connection: SSL.Connection) -> bool:
    """pyOpenSSL has no method for this."""
    return bool(_library.SSL_session_reused(connection._ssl))


def clear_errors() -> None:
    """pyOpenSSL leaves the error of a failed system call in the queue that all connections share."""
    _library.ERR_clear_error()
