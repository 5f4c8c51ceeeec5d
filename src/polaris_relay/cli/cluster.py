"""`polaris cluster`: run a local cluster and inject faults into it."""

import asyncio
from pathlib import Path
from typing import Annotated, Literal

import typer

from polaris_relay.cli.options import JsonOption, create_app
from polaris_relay.cli.output import format_bytes, print_json, print_table
from polaris_relay.cli.signals import run_until_signal
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.cluster_control import (
    LinkCommand,
    LocalClusterStatus,
    NodeCommand,
    StatusCommand,
    send_command,
)
from polaris_relay.testbed.network.conditions import Direction, LinkChange, LinkState
from polaris_relay.testbed.network.emulator import NetworkName
from polaris_relay.testbed.precompilation import compile_pipeline

app = create_app("Run a local cluster and inject faults into it.")

DirectoryOption = Annotated[
    Path, typer.Option("--directory", "-d", help="The cluster's configuration, credentials, data and logs.")
]
TargetArgument = Annotated[
    str, typer.Argument(metavar="SITE_OR_NODE", help="For example main or main-relay-0.")
]


@app.command("up")
def run_cluster(
    directory: DirectoryOption,
    profile: Annotated[
        Literal["standin", "full", "tiny"], typer.Option(help="Link rates and timeouts.")
    ] = "standin",
    topology: Annotated[
        Path | None, typer.Option(metavar="FILE", help="TOML file with further sites, links and settings.")
    ] = None,
    network: Annotated[
        NetworkName | None, typer.Option(help="Link emulator. Default: netns if the machine allows it.")
    ] = None,
    relays_per_site: Annotated[
        int | None, typer.Option(min=1, max=16, help="[default: 2; up to 4 with --profile full]")
    ] = None,
    gateways_per_site: Annotated[int, typer.Option(min=0, max=8, help="Gateways at base and at main.")] = 1,
    ledgers_per_site: Annotated[int, typer.Option(help="1 or 3.")] = 1,
) -> None:
    """Run an idle cluster in the foreground until SIGINT or SIGTERM."""
    options = ClusterOptions(
        profile=profile,
        topology=topology,
        network=network,
        relays_per_site=relays_per_site,
        gateways_per_site=gateways_per_site,
        ledgers_per_site=ledgers_per_site,
    )
    run_until_signal(_serve_cluster(directory, options))


async def _serve_cluster(directory: Path, options: ClusterOptions) -> None:
    # The fault commands start faster without this module's HTTP and certificate libraries.
    from polaris_relay.testbed.cluster import LocalCluster

    typer.echo("Starting the cluster. The first start also compiles the pipeline.", err=True)
    await compile_pipeline()
    async with LocalCluster(directory, options) as cluster:
        if cluster.network_notice:
            typer.echo(cluster.network_notice, err=True)
        typer.echo(
            f"Cluster ready: {len(cluster.config.nodes)} nodes, profile {options.profile}, "
            f"network {cluster.network_name}. Press Ctrl-C to stop it.\n"
            f"  Configuration  {cluster.config_path}\n"
            f"  Description    {cluster.description_path}\n"
            f"  Gateways       {' '.join(cluster.list_gateway_urls())}"
        )
        await asyncio.Event().wait()


@app.command("kill")
def kill_nodes(target: TargetArgument, directory: DirectoryOption) -> None:
    """Send SIGKILL to a node or site. It stays down until `start`."""
    _print_nodes(send_command(directory, NodeCommand("kill", target)), target)


@app.command("pause")
def pause_nodes(target: TargetArgument, directory: DirectoryOption) -> None:
    """Send SIGSTOP to a node or site."""
    _print_nodes(send_command(directory, NodeCommand("pause", target)), target)


@app.command("resume")
def resume_nodes(target: TargetArgument, directory: DirectoryOption) -> None:
    """Send SIGCONT to a paused node or site."""
    _print_nodes(send_command(directory, NodeCommand("resume", target)), target)


@app.command("start")
def start_nodes(target: TargetArgument, directory: DirectoryOption) -> None:
    """Start a killed node or site, and wait until it answers."""
    _print_nodes(send_command(directory, NodeCommand("start", target)), target)


@app.command("link")
def change_link(
    name: Annotated[str, typer.Argument(help="For example base-main-primary.")],
    directory: DirectoryOption,
    state: Annotated[
        LinkState | None, typer.Option(help="down fails new connections at once; blackhole is silent.")
    ] = None,
    direction: Annotated[
        Direction | None, typer.Option(help="forward is from the link's first site. Default: both.")
    ] = None,
    rate_mbps: Annotated[float | None, typer.Option(help="Capacity in Mb/s.")] = None,
    rtt_ms: Annotated[float | None, typer.Option(help="Round-trip time.")] = None,
    loss_percent: Annotated[float | None, typer.Option(help="Packet loss in each direction.")] = None,
    queue_ms: Annotated[float | None, typer.Option(help="Queue depth as transmission time.")] = None,
    reorder_percent: Annotated[float | None, typer.Option(help="Packets delayed by a further 10 ms.")] = None,
    mtu: Annotated[int | None, typer.Option(help="Largest IP packet in bytes.")] = None,
) -> None:
    """Change a link. Omitted options keep their values."""
    change = LinkChange(state, direction, rate_mbps, rtt_ms, loss_percent, queue_ms, reorder_percent, mtu)
    change.check_ranges()
    status = send_command(directory, LinkCommand(name, change))
    if status.network_notice and any((loss_percent, queue_ms, reorder_percent, mtu)):
        typer.echo(status.network_notice, err=True)
    _print_links(status, name)


@app.command("status")
def show_status(directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Show the node processes and the emulated links."""
    status = send_command(directory, StatusCommand())
    if as_json:
        print_json(status)
        return
    _print_nodes(status, None)
    typer.echo()
    _print_links(status, None)


def _print_nodes(status: LocalClusterStatus, target: str | None) -> None:
    print_table(
        ["NODE", "STATE", "PID", "RESTARTS"],
        (
            [name, node.state, node.pid, node.restart_count]
            for name, node in status.nodes.items()
            if target in (None, name, node.site)
        ),
    )


def _print_links(status: LocalClusterStatus, link_name: str | None) -> None:
    print_table(
        ["LINK", "DIRECTION", "STATE", "RATE", "RTT", "LOSS", "QUEUE", "REORDER", "MTU", "DELIVERED"],
        (
            [
                link.name,
                link.direction,
                link.conditions.state,
                f"{link.conditions.rate_mbps:g} Mb/s",
                f"{link.conditions.rtt_ms:g} ms",
                f"{link.conditions.loss_percent:g}%",
                f"{link.conditions.queue_ms:g} ms",
                f"{link.conditions.reorder_percent:g}%",
                link.conditions.mtu,
                format_bytes(link.counters.delivered_bytes),
            ]
            for link in status.links
            if link_name in (None, link.name)
        ),
    )
