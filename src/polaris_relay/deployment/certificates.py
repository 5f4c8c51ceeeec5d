"""Creates and rotates the files of the credentials directory. security.credentials describes its layout.

ca.pem lists every trusted authority. ca.key is the key of the one that signs new certificates. An added
authority signs nothing until the first renewal, because the running nodes may not trust it before.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519

from polaris_relay.config.cluster import CA_NAME, CLIENT_NAMES, ClusterConfig
from polaris_relay.config.file import LOOPBACK_HOSTS, get_link_address
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.deployment.authority import (
    CertifiedKey,
    create_authority,
    create_certificate,
    get_certificate_generation,
    is_certificate_for,
)
from polaris_relay.model.errors import ConfigError, ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.identifiers import validate_identifier
from polaris_relay.runtime.durable import write_atomically, write_private_file
from polaris_relay.security.credentials import (
    OPERATOR_TOKEN_FILE,
    READER_PREFIX,
    SUBSCRIBER_TOKEN_FILE,
    TOKEN_PRIVATE_KEY_FILE,
    TOKEN_PUBLIC_KEY_FILE,
    CredentialRole,
    Identity,
    get_ca_path,
    get_certificate_path,
    get_credential_path,
    get_key_path,
)
from polaris_relay.security.generations import GenerationTable
from polaris_relay.security.tokens import (
    ALL_PROGRAMS,
    compute_holder_id,
    issue_token,
    read_holder_programs,
    read_revocations,
    revoke_token,
)

_PEM = serialization.Encoding.PEM
_MAX_COMMON_NAME_LENGTH = 64
"""RFC 5280, appendix A."""
_NEXT_AUTHORITY_KEY_FILE = "ca-next.private"


def create_credentials(config: ClusterConfig) -> None:
    """Create the authority, token-signing key, certificates and token that `config` lacks. Idempotent."""
    Path(config.settings.credentials_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
    if not get_ca_path(config).exists():
        authority = create_authority()
        _write_private_key(get_key_path(config, CA_NAME), authority.private_key)
        _write_certificates(get_ca_path(config), [authority.certificate])
    if not get_credential_path(config, TOKEN_PUBLIC_KEY_FILE).exists():
        write_private_file(
            get_credential_path(config, TOKEN_PUBLIC_KEY_FILE),
            create_token_key(config, TOKEN_PRIVATE_KEY_FILE),
        )
    validate_generations(config)
    for name in dict.fromkeys([*list_outdated_names(config), *_list_untrusted_nodes(config)]):
        _issue_certificate(config, _get_identity(config, name))
    if not get_credential_path(config, SUBSCRIBER_TOKEN_FILE).exists():
        issue_operator_token(config)
    if not get_credential_path(config, OPERATOR_TOKEN_FILE).exists():
        issue_operator_token(config, OPERATOR_TOKEN_FILE)


def read_issued_generations(config: ClusterConfig) -> dict[str, int]:
    """Return each node's highest generation in `config`, its certificate and the membership records."""
    table = GenerationTable(config)
    generations = {name: table.get_generation(name) for name in config.nodes}
    for name in generations.keys() & list_installed_names(config):
        with contextlib.suppress(ConfigError):  # A renewal must be able to replace a damaged certificate.
            generations[name] = max(
                generations[name], get_certificate_generation(read_certificates(config, name)[0])
            )
    return generations


def validate_generations(config: ClusterConfig) -> None:
    """Raise ConfigError if a certificate or bundle for `config` would lower a node's generation."""
    for name, generation in read_issued_generations(config).items():
        if generation > config.nodes[name].generation:
            raise ConfigError(
                f"nodes.{name}.generation: expected at least {generation}, which has been issued; "
                "run `polaris init` to restore it"
            )


def issue_operator_token(config: ClusterConfig, file_name: str = SUBSCRIBER_TOKEN_FILE) -> None:
    """Write a token of the dashboard and the CLI. Its limits admit load tests."""
    programs = [ALL_PROGRAMS] if file_name == OPERATOR_TOKEN_FILE else []
    token = issue_token(
        config, "operator", max_streams=100_000, requests_per_s=100_000, is_broker=True, programs=programs
    )
    write_private_file(get_credential_path(config, file_name), token.encode())


def list_holder_names(config: ClusterConfig) -> list[str]:
    return [*config.nodes, *CLIENT_NAMES, *list_reader_names(config)]


def list_reader_names(config: ClusterConfig) -> list[str]:
    """Return the holder name of each named reader who is not revoked."""
    paths = sorted(get_credential_path(config, READER_PREFIX).glob("*.pem"))
    names, revoked_ids = (READER_PREFIX + path.stem for path in paths), read_revocations(config)
    return [name for name in names if compute_holder_id(name) not in revoked_ids]


def add_reader(
    config: ClusterConfig,
    reader_name: str,
    write_bundles: Callable[[], None] = lambda: None,
    programs: Collection[str] = (),
) -> None:
    """The call can be repeated until `write_bundles` has returned."""
    validate_identifier(reader_name, "reader name")
    name = READER_PREFIX + reader_name
    if len(name) > _MAX_COMMON_NAME_LENGTH or reader_name == CredentialRole.READER:
        limit = _MAX_COMMON_NAME_LENGTH - len(READER_PREFIX)
        raise InvalidInputError(
            f"invalid reader name {reader_name!r}: expected up to {limit} characters, other than 'reader'"
        )
    pending_path = get_credential_path(config, f"{name}.pending")
    is_pending = pending_path.exists() and name in list_reader_names(config)
    if get_certificate_path(config, name).exists() and not is_pending:
        raise ConflictError(f"reader {reader_name!r} exists or has been revoked: choose another name")
    read_authority(config)
    get_credential_path(config, READER_PREFIX).mkdir(mode=0o700, exist_ok=True)
    write_private_file(pending_path, b"")
    issue_reader_token(config, name, programs)
    _issue_certificate(config, Identity(name, CredentialRole.READER))
    write_bundles()
    pending_path.unlink()


def issue_reader_token(config: ClusterConfig, name: str, programs: Collection[str]) -> None:
    token = issue_token(config, name, programs=programs, token_id=compute_holder_id(name))
    write_private_file(get_credential_path(config, f"{name}.token"), token.encode())


def revoke_reader(config: ClusterConfig, reader_name: str) -> str:
    """Return the signed revocation of a named reader, or of the shared certificate "reader"."""
    if reader_name == CredentialRole.READER:
        issue_token(config, name := reader_name, token_id=compute_holder_id(reader_name))
    elif not get_certificate_path(config, name := READER_PREFIX + reader_name).exists():
        raise NotFoundError(f"unknown reader {reader_name[:80]!r}: see `polaris certificates list`")
    return revoke_token(config, compute_holder_id(name))


def issue_bundled_tokens(config: ClusterConfig) -> None:
    issue_operator_token(config)
    issue_operator_token(config, OPERATOR_TOKEN_FILE)
    for name in list_reader_names(config):
        issue_reader_token(config, name, read_holder_programs(config, name))


def list_installed_names(config: ClusterConfig) -> list[str]:
    """Return the holders whose certificate is in the credentials directory. A bundle has only its own."""
    return [name for name in list_holder_names(config) if get_certificate_path(config, name).exists()]


def list_outdated_names(config: ClusterConfig) -> list[str]:
    """Return the holders whose certificate is absent, or lacks their key, role, generation or an address."""
    return [
        name
        for name in list_holder_names(config)
        if not get_certificate_path(config, name).exists() or not is_certificate_current(config, name)
    ]


def _list_untrusted_nodes(config: ClusterConfig) -> list[str]:
    """A node that was absent from the configuration has missed the renewals of that time."""
    issuers = {authority.subject for authority in read_certificates(config, CA_NAME)}
    names = (name for name in config.nodes if get_certificate_path(config, name).exists())
    return [name for name in names if read_certificates(config, name)[0].issuer not in issuers]


def is_certificate_current(config: ClusterConfig, name: str) -> bool:
    certificate = read_certificates(config, name)[0]
    try:
        private_key = serialization.load_pem_private_key(get_key_path(config, name).read_bytes(), None)
    except (FileNotFoundError, ValueError):
        return False
    return certificate.public_key() == private_key.public_key() and is_certificate_for(
        certificate, _get_identity(config, name), _list_hosts(config, name), _get_generation(config, name)
    )


def issue_certificates(config: ClusterConfig, names: Iterable[str]) -> None:
    """Give each holder in `names` a new key and a certificate from the newest authority."""
    identities = [_get_identity(config, name) for name in names]
    validate_generations(config)
    if (next_path := get_credential_path(config, _NEXT_AUTHORITY_KEY_FILE)).exists():
        write_private_file(get_key_path(config, CA_NAME), next_path.read_bytes())
        next_path.unlink()
    for identity in identities:
        _issue_certificate(config, identity)


def _issue_certificate(config: ClusterConfig, identity: Identity) -> None:
    programs = read_holder_programs(config, identity.name)
    hosts, generation = _list_hosts(config, identity.name), _get_generation(config, identity.name)
    issued = create_certificate(read_authority(config), identity, hosts, generation, programs)
    _write_private_key(get_key_path(config, identity.name), issued.private_key)
    _write_certificates(get_certificate_path(config, identity.name), [issued.certificate])


def add_authority(config: ClusterConfig) -> None:
    """Create the next signing authority. Earlier authorities stay trusted until `retire_authorities`."""
    read_authority(config)
    validate_generations(config)
    authority = create_authority()
    # ca.pem is written first, so ca.key matches one of its certificates at every instant of a rotation.
    _write_certificates(get_ca_path(config), [authority.certificate, *read_certificates(config, CA_NAME)])
    _write_private_key(get_credential_path(config, _NEXT_AUTHORITY_KEY_FILE), authority.private_key)


def retire_authorities(config: ClusterConfig) -> None:
    """Trust only the signing authority. Raises ConflictError while a certificate depends on another."""
    authority = read_authority(config).certificate
    if get_credential_path(config, _NEXT_AUTHORITY_KEY_FILE).exists():
        raise ConflictError("the added authority signs nothing yet: run `polaris certificates renew` first")
    names = [
        name
        for name in list_installed_names(config)
        if read_certificates(config, name)[0].issuer != authority.subject
    ]
    if names:
        raise ConflictError(
            f"an earlier authority signed the certificates of {', '.join(names)}; "
            "run `polaris certificates renew` and install the result first"
        )
    _write_certificates(get_ca_path(config), [authority])


def read_certificates(config: ClusterConfig, name: str) -> list[x509.Certificate]:
    path = get_certificate_path(config, name)
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except OSError as error:
        raise ConfigError(f"cannot read the certificate {path}: {error.strerror}") from error
    except ValueError as error:
        raise ConfigError(f"{path} is not a PEM certificate") from error


def _get_identity(config: ClusterConfig, name: str) -> Identity:
    if name not in list_holder_names(config):
        suggestion = suggest_choice(name, list_holder_names(config))
        raise InvalidInputError(f"unknown certificate holder {name!r}; {suggestion}")
    if name.startswith(READER_PREFIX):
        return Identity(name, CredentialRole.READER)
    return Identity(name, CredentialRole(config.nodes[name].role if name in config.nodes else name))


def _get_generation(config: ClusterConfig, name: str) -> int:
    return config.nodes[name].generation if name in config.nodes else 0


def _list_hosts(config: ClusterConfig, name: str) -> list[str]:
    if name not in config.nodes:
        return []
    node = config.nodes[name]
    link_hosts = [get_link_address(config, name, link_name)[0] for link_name in node.link_addresses]
    return list(dict.fromkeys([name, node.host, node.public_host or node.host, *link_hosts, *LOOPBACK_HOSTS]))


def read_authority(config: ClusterConfig) -> CertifiedKey:
    path = get_key_path(config, CA_NAME)
    try:
        private_key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError) as error:
        raise ConfigError(
            f"cannot load the authority's key {path}; use the polaris.toml at the top of the directory "
            "that `polaris init` wrote, not a host's copy"
        ) from error
    for certificate in read_certificates(config, CA_NAME):
        is_match = certificate.public_key() == private_key.public_key()
        if is_match and isinstance(private_key, ec.EllipticCurvePrivateKey):
            return CertifiedKey(certificate, private_key)
    raise ConfigError(f"{path} matches no certificate in {get_ca_path(config)}")


def create_token_key(config: ClusterConfig, file_name: str) -> bytes:
    """Write a new private key to `file_name`, and return its public key."""
    _write_private_key(get_credential_path(config, file_name), ed25519.Ed25519PrivateKey.generate())
    return derive_public_key(config, file_name)


def derive_public_key(config: ClusterConfig, file_name: str) -> bytes:
    private_key = serialization.load_pem_private_key(
        get_credential_path(config, file_name).read_bytes(), None
    )
    return private_key.public_key().public_bytes(_PEM, serialization.PublicFormat.SubjectPublicKeyInfo)


def _write_certificates(path: Path, certificates: list[x509.Certificate]) -> None:
    write_atomically(path, b"".join(certificate.public_bytes(_PEM) for certificate in certificates))
    path.chmod(0o644)


def _write_private_key(path: Path, key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey) -> None:
    pem = key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_private_file(path, pem)
