"""`polaris init`: writes the configuration, credentials and bundles of a deployment."""

from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import create_app
from polaris_relay.cli.output import print_table
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.bundles import CONFIG_FILE_NAME, group_nodes_by_host, write_bundles
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.deployment.layout import DEFAULT_DATA_ROOT, LOOPBACK_HOST, HostLayout, create_config
from polaris_relay.deployment.membership import restore_generations, update_node_tables
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.errors import ConflictError, InvalidInputError

app = create_app()

_HOST_OPTION = typer.Option(
    "--host",
    metavar="SITE=HOST[,HOST...]",
    help="Hosts of summit, base, main or archive. Repeat for each site.",
)
_EDGE_OPTION = typer.Option(
    "--edge", metavar="SITE=HOST[,HOST...]", help="An edge site, with a gateway on each host. Repeatable."
)
_LINK_ADDRESS_OPTION = typer.Option(
    "--link-address", metavar="HOST/LINK=ADDRESS", help="A host's address on one link. Repeatable."
)
_PUBLIC_HOST_OPTION = typer.Option(
    "--public-host", metavar="HOST=ADDRESS", help="Where subscribers reach a host's gateways. Repeatable."
)
_DATA_ROOT_OPTION = typer.Option(
    help=f"Parent of the nodes' data directories.  [default: {DEFAULT_DATA_ROOT}]"
)


@app.command()
def initialize_deployment(
    directory: Annotated[Path, typer.Option(help="Output directory.")] = Path("polaris-deployment"),
    hosts: Annotated[list[str] | None, _HOST_OPTION] = None,
    edges: Annotated[list[str] | None, _EDGE_OPTION] = None,
    link_addresses: Annotated[list[str] | None, _LINK_ADDRESS_OPTION] = None,
    public_hosts: Annotated[list[str] | None, _PUBLIC_HOST_OPTION] = None,
    relays_per_site: Annotated[
        int | None, typer.Option(min=1, max=200, help="[default: as many on each host, and at least 4]")
    ] = None,
    gateways_per_site: Annotated[
        int | None, typer.Option(min=1, max=200, help="At base and main.  [default: 1]")
    ] = None,
    ledgers_per_site: Annotated[
        int | None, typer.Option(min=1, help="1 or 3.  [default: 3 at a site with three hosts, otherwise 1]")
    ] = None,
    data_root: Annotated[Path | None, _DATA_ROOT_OPTION] = None,
) -> None:
    """Write polaris.toml, certificates, and a bundle with systemd units for each host.

    Without --host, every node runs on this machine's loopback address. If polaris.toml exists it is kept:
    edit it and run `polaris init` again to issue certificates for new nodes and update the bundles.
    """
    config_path = directory / CONFIG_FILE_NAME
    if not config_path.exists():
        default_data_root = DEFAULT_DATA_ROOT if hosts else directory / "data"
        layout = HostLayout(
            hosts_by_site=_parse_hosts(hosts, "--host") or {site: [LOOPBACK_HOST] for site in STANDARD_SITES},
            hosts_by_edge_site=_parse_hosts(edges, "--edge"),
            relays_per_site=relays_per_site,
            gateways_per_site=gateways_per_site or 1,
            ledgers_per_site=ledgers_per_site,
            link_addresses=_parse_link_addresses(link_addresses),
            public_hosts=dict(_split_assignments(public_hosts, "--public-host HOST=ADDRESS")),
            data_root=str(Path(data_root or default_data_root).absolute()),
        )
        new_config = create_config(layout)
        directory.mkdir(parents=True, exist_ok=True)
        write_config(new_config, config_path)
    elif edges or any(
        (hosts, link_addresses, public_hosts, relays_per_site, gateways_per_site, ledgers_per_site, data_root)
    ):
        raise ConflictError(f"{config_path} exists; edit it and run `polaris init` with only --directory")
    configured = load_config(config_path)
    config = restore_generations(configured)
    if names := [name for name, node in config.nodes.items() if node != configured.nodes[name]]:
        update_node_tables(config, config_path)
        typer.echo(
            f"Warning: restored the generation of {', '.join(names)} from the credentials. "
            f"Check their addresses in {config_path}, because their hosts have been replaced.",
            err=True,
        )
    create_credentials(config)
    write_bundles(config, directory)
    _print_summary(config, directory)


def _split_assignments(assignments: list[str] | None, usage: str) -> list[tuple[str, str]]:
    pairs = []
    for assignment in assignments or []:
        key, _, value = map(str.strip, assignment.partition("="))
        if not key or not value:
            raise InvalidInputError(f"invalid value {assignment!r}; expected {usage}")
        pairs.append((key, value))
    return pairs


def _parse_hosts(assignments: list[str] | None, option: str) -> dict[str, list[str]]:
    hosts_by_site: dict[str, list[str]] = {}
    for site, hosts in _split_assignments(assignments, f"{option} SITE=HOST[,HOST...]"):
        hosts_by_site.setdefault(site, []).extend(hosts.replace(",", " ").split())
    return hosts_by_site


def _parse_link_addresses(assignments: list[str] | None) -> dict[tuple[str, str], str]:
    addresses = {}
    for key, address in _split_assignments(assignments, "--link-address HOST/LINK=ADDRESS"):
        host, _, link_name = key.partition("/")
        addresses[host, link_name] = address
    return addresses


def _print_summary(config: ClusterConfig, directory: Path) -> None:
    rows = [
        (CONFIG_FILE_NAME, "the configuration; after editing it, run this command again"),
        ("credentials/", "every key, including the authority's; keep it private and backed up"),
        *((f"hosts/{host}/", " ".join(names)) for host, names in group_nodes_by_host(config).items()),
        ("clients/ingest/", "for the camera, with a systemd unit for the watcher"),
        ("clients/admin/", "for operators and the dashboard"),
        ("clients/monitor/", "for Prometheus, with prometheus.yml and alerts.yml"),
    ]
    print_table([f"In {directory}/", "Contents"], rows)
    typer.echo("\nNext: copy hosts/HOST/ to /etc/polaris on each host and run `polaris doctor` there.")
