"""Subscriber tokens and their revocations: JWTs signed with the cluster's Ed25519 key.

A gateway needs only the public key to verify either, so both work during a partition. The audience claim
separates the two and carries the format version. The issuing host records each in `tokens/` of the
credentials directory; a token itself is never stored.
"""

import re
import secrets
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated

import jwt
import msgspec
from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig, PositiveInt
from polaris_relay.model.errors import (
    AuthenticationError,
    ConfigError,
    InvalidInputError,
)
from polaris_relay.runtime.durable import write_atomically
from polaris_relay.security.access import UNRESTRICTED, Principal
from polaris_relay.security.credentials import (
    RETIRED_TOKEN_KEYS_FILE,
    TOKEN_PRIVATE_KEY_FILE,
    TOKEN_PUBLIC_KEY_FILE,
    TRUSTED_TOKEN_KEYS_FILE,
    get_credential_path,
)

DEFAULT_LIFETIME_S = 365 * 86_400
DEFAULT_MAX_STREAMS = 20
DEFAULT_REQUESTS_PER_S = 50
TOKEN_AUDIENCE = "polaris-subscriber-v1"
REVOCATION_AUDIENCE = "polaris-revocation-v1"
ALL_PROGRAMS = "*"
"""In the operator's token. It is no valid program name, so `token issue` cannot grant it."""
_ALGORITHM = "EdDSA"
_TOKEN_ID_PATTERN = "^[0-9a-f]{16}$"


class TokenClaims(
    msgspec.Struct,
    frozen=True,
    omit_defaults=True,
    rename={"token_id": "jti", "subject": "sub", "expiry_time": "exp"},
):
    token_id: Annotated[str, msgspec.Meta(pattern=_TOKEN_ID_PATTERN)]
    subject: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    expiry_time: int
    max_streams: PositiveInt
    """Open streams at one gateway."""
    requests_per_s: PositiveInt
    """Sustained request rate at one gateway."""
    is_broker: bool
    """Whether the token may open the full-packet stream."""
    programs: frozenset[str] = frozenset()

    @property
    def principal(self) -> Principal:
        return UNRESTRICTED if ALL_PROGRAMS in self.programs else Principal(self.programs)


def _read_keys(config: ClusterConfig, name: str) -> list[jwt.Key]:
    path = get_credential_path(config, name)
    try:
        return [jwt.Key.load(pem, _ALGORITHM) for pem in split_pem_blocks(path.read_bytes()) or [b""]]
    except (OSError, ValueError, jwt.InvalidKeyError) as error:
        raise ConfigError(f"cannot read the token key {path}: {error}") from error


def split_pem_blocks(content: bytes) -> list[bytes]:
    return [block + b"\n" for block in re.findall(rb"(?s)-----BEGIN .*?-----END [A-Z ]+-----", content)]


def get_trusted_keys_name(config: ClusterConfig) -> str:
    has_rotated = get_credential_path(config, TRUSTED_TOKEN_KEYS_FILE).exists()
    return TRUSTED_TOKEN_KEYS_FILE if has_rotated else TOKEN_PUBLIC_KEY_FILE


def compute_key_id(public_key_pem: bytes) -> str:
    """Return the token ID whose revocation retires the key."""
    return blake3(public_key_pem).hexdigest(8)


def list_trusted_key_ids(config: ClusterConfig) -> list[str]:
    """Return the ID of each key of `read_public_keys`."""
    return _list_key_ids(config, get_trusted_keys_name(config))


def _list_key_ids(config: ClusterConfig, name: str) -> list[str]:
    return list(map(compute_key_id, split_pem_blocks(get_credential_path(config, name).read_bytes())))


def read_public_keys(config: ClusterConfig) -> list[jwt.Key]:
    return _read_keys(config, get_trusted_keys_name(config))


def list_public_key_files(config: ClusterConfig) -> list[str]:
    """Return the names of the files that have the trusted keys and the retired ones."""
    names = TRUSTED_TOKEN_KEYS_FILE, TOKEN_PUBLIC_KEY_FILE, RETIRED_TOKEN_KEYS_FILE
    return [
        name for name in names if name == TOKEN_PUBLIC_KEY_FILE or get_credential_path(config, name).exists()
    ]


def read_revocation_keys(config: ClusterConfig) -> list[jwt.Key]:
    """Return every key that may have signed a revocation which another node has."""
    return [key for name in list_public_key_files(config) for key in _read_keys(config, name)]


def read_predecessor_keys(config: ClusterConfig) -> dict[str, list[jwt.Key]]:
    """Return, by the ID of each trusted key, that key and every older one."""
    keys, key_ids = read_public_keys(config), list_trusted_key_ids(config)  # The newest is first.
    retired_keys = [
        key
        for name in list_public_key_files(config)
        for key, key_id in zip(_read_keys(config, name), _list_key_ids(config, name), strict=True)
        if key_id not in key_ids
    ]
    return {key_id: keys[index:] + retired_keys for index, key_id in enumerate(key_ids)}


def parse_token_id(signed_claims: str) -> str:
    """Return the token ID in `signed_claims`, without a check of the signature."""
    try:
        payload = jwt.decode(signed_claims, options={"verify_signature": False})
        return msgspec.convert(payload, TokenClaims).token_id
    except (jwt.InvalidTokenError, msgspec.ValidationError, UnicodeError) as error:
        raise AuthenticationError(f"invalid token: {error}") from error


def compute_holder_id(holder_name: str) -> str:
    """Return the token ID whose revocation also revokes every certificate of `holder_name`."""
    return blake3(holder_name.encode()).hexdigest(8)


def _get_registry_directory(config: ClusterConfig) -> Path:
    return get_credential_path(config, "tokens")


def _sign_claims(config: ClusterConfig, claims: TokenClaims, audience: str) -> str:
    payload = msgspec.to_builtins(claims) | {"aud": audience}
    return jwt.encode(payload, _read_keys(config, TOKEN_PRIVATE_KEY_FILE)[0], _ALGORITHM)


def verify_claims(signed_claims: str, public_keys: Sequence[jwt.Key], audience: str) -> TokenClaims:
    """Check the signature and `audience`. The caller checks `expiry_time`, also on open streams."""
    for key in public_keys:
        try:
            payload = jwt.decode(signed_claims, key, [_ALGORITHM], {"verify_exp": False}, audience=audience)
            return msgspec.convert(payload, TokenClaims)
        except jwt.InvalidSignatureError:
            continue
        except (jwt.InvalidTokenError, msgspec.ValidationError, UnicodeError) as error:
            raise AuthenticationError(f"invalid token: it is not a whole token of type {audience}") from error
    raise AuthenticationError(
        "invalid token: it is not the whole token, or its key is another cluster's or a retired one"
    )


def issue_token(
    config: ClusterConfig,
    subject: str,
    *,
    lifetime_s: float = DEFAULT_LIFETIME_S,
    max_streams: int = DEFAULT_MAX_STREAMS,
    requests_per_s: int = DEFAULT_REQUESTS_PER_S,
    is_broker: bool = False,
    programs: Iterable[str] = (),
    token_id: str | None = None,
) -> str:
    """Record a new token's claims and return the token."""
    expiry_time = int(time.time() + lifetime_s)
    limits = max_streams, requests_per_s, is_broker
    claims = TokenClaims(token_id or secrets.token_hex(8), subject, expiry_time, *limits, frozenset(programs))
    record = msgspec.json.encode(claims)
    try:
        token = _sign_claims(config, msgspec.json.decode(record, type=TokenClaims), TOKEN_AUDIENCE)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid token claims: {error}") from error
    directory = _get_registry_directory(config)
    directory.mkdir(mode=0o700, exist_ok=True)
    write_atomically(directory / f"{claims.token_id}.json", record)
    (directory / f"{claims.token_id}.outdated").unlink(missing_ok=True)
    return token


def list_tokens(config: ClusterConfig) -> list[TokenClaims]:
    paths = sorted(_get_registry_directory(config).glob("*.json"))
    return [msgspec.json.decode(path.read_bytes(), type=TokenClaims) for path in paths]


def read_holder_programs(config: ClusterConfig, holder_name: str) -> frozenset[str]:
    """The record of a named reader's token keeps the reader's programs for each renewal."""
    path = _get_registry_directory(config) / f"{compute_holder_id(holder_name)}.json"
    return msgspec.json.decode(path.read_bytes(), type=TokenClaims).programs if path.exists() else frozenset()


def mark_tokens_outdated(config: ClusterConfig) -> None:
    """Record that an earlier key than the signing one has signed every token so far."""
    for claims in list_tokens(config):
        write_atomically(_get_registry_directory(config) / f"{claims.token_id}.outdated", b"")


def list_outdated_ids(config: ClusterConfig) -> set[str]:
    return {path.stem for path in _get_registry_directory(config).glob("*.outdated")}


def revoke_token(config: ClusterConfig, token_id: str) -> str:
    """Record and return the signed revocation of `token_id`. The caller sends it to the nodes."""
    if not re.fullmatch(_TOKEN_ID_PATTERN, token_id):
        raise InvalidInputError(f"invalid token ID {token_id[:40]!r}: expected 16 hexadecimal digits")
    if not (_get_registry_directory(config) / f"{token_id}.json").exists():  # As after a restore.
        issue_token(config, "(no record)", lifetime_s=0, token_id=token_id)
    return _record_revocation(config, token_id)


def revoke_key(config: ClusterConfig, public_key_pem: bytes) -> None:
    """Record the retirement of a key as a revocation, which also reaches nodes with an outdated bundle."""
    _record_revocation(config, compute_key_id(public_key_pem))


def _record_revocation(config: ClusterConfig, token_id: str) -> str:
    """A revocation states only `token_id`, so its size does not depend on the token."""
    revocation = _sign_claims(config, TokenClaims(token_id, "revoked", 0, 1, 1, False), REVOCATION_AUDIENCE)
    write_atomically(_get_registry_directory(config) / f"{token_id}.revoked", revocation.encode())
    return revocation


def read_revocations(config: ClusterConfig) -> dict[str, str]:
    """Return the recorded revocations by token ID."""
    return {path.stem: path.read_text() for path in _get_registry_directory(config).glob("*.revoked")}


def read_confirmations(config: ClusterConfig, token_id: str) -> set[str]:
    """Return the names of the nodes that have confirmed the revocation of `token_id`."""
    path = _get_registry_directory(config) / f"{token_id}.confirmed"
    return set(path.read_text().split()) if path.exists() else set()


def record_confirmations(config: ClusterConfig, token_id: str, node_names: Iterable[str]) -> None:
    content = "\n".join(sorted(read_confirmations(config, token_id).union(node_names)))
    write_atomically(_get_registry_directory(config) / f"{token_id}.confirmed", content.encode())
