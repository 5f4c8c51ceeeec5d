"""Rotates the key that signs subscriber tokens, in three steps that can each be repeated.

Invariant: if the nodes are restarted after each step, every node trusts the signing key at all times.
"""

from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.deployment import certificates
from polaris_relay.model.errors import ConflictError
from polaris_relay.runtime.durable import write_private_file
from polaris_relay.security import tokens
from polaris_relay.security.credentials import (
    RETIRED_TOKEN_KEYS_FILE,
    TOKEN_PRIVATE_KEY_FILE,
    TRUSTED_TOKEN_KEYS_FILE,
    get_credential_path,
)

_NEXT_KEY_FILE = "token-signing-next.private"


def add_key(config: ClusterConfig) -> None:
    """Trust a new key beside the earlier ones. It signs nothing yet."""
    certificates.read_authority(config)  # Raises ConfigError in a bundle.
    if not get_credential_path(config, _NEXT_KEY_FILE).exists():
        certificates.create_token_key(config, _NEXT_KEY_FILE)
    trusted = tokens.split_pem_blocks(
        get_credential_path(config, tokens.get_trusted_keys_name(config)).read_bytes()
    )
    _write_trusted_keys(config, [certificates.derive_public_key(config, _NEXT_KEY_FILE), *trusted])


def use_key(config: ClusterConfig, write_bundles: Callable[[], None] = lambda: None) -> None:
    """Sign with the added key from now on, and sign the revocations and the bundles' tokens again."""
    if (next_path := get_credential_path(config, _NEXT_KEY_FILE)).exists():
        add_key(config)
    else:
        raise ConflictError("no key has been added: run `polaris token add-key` first")
    write_private_file(get_credential_path(config, TOKEN_PRIVATE_KEY_FILE), next_path.read_bytes())
    tokens.mark_tokens_outdated(config)
    for token_id in tokens.read_revocations(config).keys() & {
        claims.token_id for claims in tokens.list_tokens(config)
    }:
        tokens.revoke_token(config, token_id)
    certificates.issue_bundled_tokens(config)
    write_bundles()
    next_path.unlink()  # Last, so that an interrupted call can be repeated.


def retire_keys(config: ClusterConfig) -> None:
    """Accept only tokens of the signing key. The revocations of the other keys stay valid."""
    certificates.read_authority(config)
    if get_credential_path(config, _NEXT_KEY_FILE).exists():
        raise ConflictError("the added key signs nothing yet: run `polaris token use-key` first")
    signing_key = certificates.derive_public_key(config, TOKEN_PRIVATE_KEY_FILE)
    files = (get_credential_path(config, name).read_bytes() for name in tokens.list_public_key_files(config))
    if retired_keys := set(tokens.split_pem_blocks(b"".join(files))) - {signing_key}:
        write_private_file(
            get_credential_path(config, RETIRED_TOKEN_KEYS_FILE), b"".join(sorted(retired_keys))
        )
    for key in retired_keys:
        tokens.revoke_key(config, key)
    _write_trusted_keys(config, [signing_key])


def _write_trusted_keys(config: ClusterConfig, keys: list[bytes]) -> None:
    write_private_file(get_credential_path(config, TRUSTED_TOKEN_KEYS_FILE), b"".join(dict.fromkeys(keys)))
