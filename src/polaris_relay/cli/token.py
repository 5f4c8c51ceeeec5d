"""`polaris token`: issue, list and revoke subscriber tokens. Run it where the signing key is."""

import asyncio
import time
from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, JsonOption, create_app, warn_of_unknown_programs
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.client.operations.revocations import (
    deliver_revocations,
    list_accepting_nodes,
    list_pending_nodes,
)
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config
from polaris_relay.deployment import token_keys
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.programs import parse_program_names
from polaris_relay.model.times import format_time
from polaris_relay.security import tokens

app = create_app("Issue, list and revoke subscriber tokens, and rotate the key that signs them.")

ProgramsOption = Annotated[
    list[str] | None,
    typer.Option("--programs", metavar="NAME[,NAME]", help="Grant the pixels and alerts of these programs."),
]


def parse_programs(config: ClusterConfig, values: list[str] | None) -> frozenset[str]:
    names = parse_program_names(",".join(values)) if values else frozenset()
    warn_of_unknown_programs(config, names)
    return names


@app.command("issue")
def issue_token(
    subject: Annotated[str, typer.Argument(help="Who the token is for.")],
    config_path: ConfigOption,
    days: Annotated[int, typer.Option(min=1, max=36_500, help="Lifetime.")] = tokens.DEFAULT_LIFETIME_S
    // 86_400,
    max_streams: Annotated[
        int, typer.Option(min=1, help="Open streams at one gateway.")
    ] = tokens.DEFAULT_MAX_STREAMS,
    requests_per_s: Annotated[
        int, typer.Option(min=1, help="Request rate at one gateway.")
    ] = tokens.DEFAULT_REQUESTS_PER_S,
    is_broker: Annotated[bool, typer.Option("--broker", help="Allow the full-packet stream.")] = False,
    programs: ProgramsOption = None,
) -> None:
    """Print a new token. It is valid at every gateway at once, and cannot be shown again."""
    token = tokens.issue_token(
        config := load_config(config_path),
        subject,
        lifetime_s=days * 86_400,
        max_streams=max_streams,
        requests_per_s=requests_per_s,
        is_broker=is_broker,
        programs=parse_programs(config, programs),
    )
    typer.echo(token)


@app.command("list")
def list_tokens(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """List the tokens of this credentials directory, after sending each pending revocation again."""
    config = load_config(config_path)
    revoked_ids = tokens.read_revocations(config).keys()
    if pending_nodes := list_pending_nodes(config):
        asyncio.run(deliver_revocations(config, pending_nodes))
        pending_nodes = list_pending_nodes(config)
    outdated_ids = tokens.list_outdated_ids(config)
    columns = ["token_id", "subject", "state", "expiry_time", "max_streams", "requests_per_s", "is_broker"]
    columns.append("programs")
    rows = []
    for claims in sorted(tokens.list_tokens(config), key=lambda claims: claims.subject):
        state = "valid" if claims.expiry_time > time.time() else "expired"
        if state == "valid" and claims.token_id in outdated_ids:
            state = "old key"
        if claims.token_id in revoked_ids:
            state = "revocation pending" if claims.token_id in pending_nodes else "revoked"
        programs = sorted(claims.programs) if as_json else ",".join(sorted(claims.programs))
        limits = claims.max_streams, claims.requests_per_s, claims.is_broker, programs
        rows.append((claims.token_id, claims.subject, state, format_time(claims.expiry_time), *limits))
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        print_table([column.upper() for column in columns], rows)


@app.command("revoke")
def revoke_token(
    token_id: Annotated[str, typer.Argument(help="From `polaris token list`, or the claim `jti`.")],
    config_path: ConfigOption,
) -> None:
    """End a token's streams and refuse it from now on. Unreachable nodes learn this from their peers."""
    config = load_config(config_path)
    recorded_ids = {claims.token_id for claims in tokens.list_tokens(config)}
    publish_revocation(config, tokens.revoke_token(config, token_id))
    if token_id not in recorded_ids:
        typer.echo(
            f"Warning: this directory had no record of {token_id}. Check that it is the right ID.", err=True
        )


@app.command("add-key")
def add_key(config_path: ConfigOption) -> None:
    """Start rotating the signing key: trust a new one too. Continue with use-key and retire-key."""
    token_keys.add_key(config := load_config(config_path))
    update_bundles(config, config_path, "Added a key. It signs nothing until `use-key`.")


@app.command("use-key")
def use_key(config_path: ConfigOption) -> None:
    """Sign with the added key. Then issue a new token to each subscriber that `list` shows as "old key"."""
    config = load_config(config_path)
    token_keys.use_key(config, lambda: write_bundles(config, config_path.parent))
    typer.echo("New tokens have the new key. Replace the subscribers' tokens and the clients' bundles.")


@app.command("retire-key")
def retire_keys(config_path: ConfigOption) -> None:
    """Finish rotating the signing key: refuse every token that an earlier key has signed."""
    token_keys.retire_keys(config := load_config(config_path))
    update_bundles(config, config_path, "Only the signing key is trusted.")


def update_bundles(config: ClusterConfig, config_path: Path, message: str) -> None:
    write_bundles(config, config_path.parent)
    typer.echo(
        f"{message}\nNext: install the bundles in {config_path.parent}/ and restart one node at a time."
    )


def publish_revocation(config: ClusterConfig, revocation: str) -> None:
    token_id = tokens.parse_token_id(revocation)
    errors = asyncio.run(deliver_revocations(config, {token_id: list(config.nodes)}))
    (claims,) = (claims for claims in tokens.list_tokens(config) if claims.token_id == token_id)
    names = list_accepting_nodes(config, claims)
    print_table(
        ["NODE", "RESULT"],
        [(name, f"pending: {errors[name]}" if name in errors else "revoked") for name in names],
    )
    if len(errors) == len(config.nodes):
        raise RetryableError("no node has accepted the revocation; run this again")
    if errors.keys() & names:
        typer.echo("The pending nodes get the revocation from the others, once they have a route.")
