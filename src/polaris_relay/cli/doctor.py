"""`polaris doctor`: checks a host and its configuration."""

import asyncio
from collections import Counter
from typing import Annotated

import typer

from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.config.file import get_node, load_config
from polaris_relay.deployment.doctor.results import Severity
from polaris_relay.deployment.doctor.runner import list_local_nodes, run_checks

app = create_app()

_NODES_ARGUMENT = typer.Argument(help="The nodes of this host. Defaults to those with one of its addresses.")


@app.command()
def check_host(
    config_path: ConfigOption,
    nodes: Annotated[list[str] | None, _NODES_ARGUMENT] = None,
    as_json: JsonOption = False,
) -> None:
    """Check BBR, the open-file limit, disks, certificates, pipelines, ports, links and clocks.

    With the admin certificate, it also reports the problems of the running cluster.
    Run it as the user of the nodes. The exit status is 1 if a check reports an error.
    """
    config = load_config(config_path)
    for name in nodes or []:
        get_node(config, name)
    local_nodes = nodes or list_local_nodes(config)
    results = asyncio.run(run_checks(config, local_nodes))
    counts = Counter(result.severity for result in results)
    if as_json:
        print_json(results)
    else:
        rows = [(result.severity, result.check, result.subject, result.detail) for result in results]
        print_table(["Result", "Check", "Subject", "Detail"], rows)
        typer.echo(
            f"\nNodes on this host: {len(local_nodes)}. "
            f"Errors: {counts[Severity.ERROR]}. Warnings: {counts[Severity.WARNING]}."
        )
    if counts[Severity.ERROR]:
        raise typer.Exit(1)
