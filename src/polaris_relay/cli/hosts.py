"""`polaris hosts`: replaces hosts, and grows a site from one ledger to three."""

from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, create_app
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config
from polaris_relay.deployment.bundles import group_nodes_by_host, write_bundles
from polaris_relay.deployment.certificates import create_credentials, read_authority
from polaris_relay.deployment.membership import (
    grow_site,
    replace_hosts,
    restore_generations,
    update_node_tables,
)

app = create_app(
    "Replace hosts and add ledgers. Each command updates polaris.toml, certificates and bundles."
)


@app.command("replace")
def replace_dead_hosts(
    config_path: ConfigOption,
    hosts: Annotated[
        list[str],
        typer.Argument(metavar="HOST[=NEW_ADDRESS]...", help="A `host` of the configuration."),
    ],
) -> None:
    """Hand the names of a host's nodes to an empty host. The cluster then refuses the old host for good."""
    new_hosts = {host: address or host for host, _, address in (text.partition("=") for text in hosts)}
    config = replace_hosts(restore_generations(load_config(config_path)), new_hosts)
    _write_deployment(config, config_path)
    for host in new_hosts.values():
        names = " ".join(group_nodes_by_host(config)[host])
        typer.echo(f"Install {config_path.parent / 'hosts' / host}/ on the new host, and start {names}.")
    typer.echo("The replacement is pending: the cluster refuses the old host once the new one has started.")
    if any(host != new_host for host, new_host in new_hosts.items()):
        typer.echo(
            "An address has changed. Then install every other bundle, and restart one host at a time, "
            "starting at the same site."
        )
    else:
        typer.echo("No other node needs a restart.")


@app.command("grow")
def grow_to_three_ledgers(
    config_path: ConfigOption,
    site: Annotated[str, typer.Argument(help="A site with one ledger.")],
    hosts: Annotated[
        list[str] | None,
        typer.Argument(help="Two hosts for the new ledgers.  [default: the site's other hosts]"),
    ] = None,
) -> None:
    """Add two ledgers to a site that has one."""
    config = grow_site(restore_generations(load_config(config_path)), site, hosts or [])
    _write_deployment(config, config_path)
    first, *added = config.list_ledgers(site)
    starts = " and ".join(f"{name} on {config.nodes[name].host}" for name in added)
    typer.echo(
        f"1. Install the bundles in {config_path.parent / 'hosts'}/, and start {starts}.\n"
        f"2. Restart every node except {first}, one at a time.\n"
        f"3. Restart {first}. The new ledgers wait for that."
    )


def _write_deployment(config: ClusterConfig, config_path: Path) -> None:
    read_authority(config)  # Raises ConfigError for a bundle's copy of the file, before anything is written.
    create_credentials(config)
    write_bundles(config, config_path.parent)
    update_node_tables(config, config_path)  # Last, so that an interrupted command can be repeated.
