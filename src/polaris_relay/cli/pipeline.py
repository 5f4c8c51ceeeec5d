"""`polaris pipeline`."""

from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query, warn_of_unreachable_sites
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import format_cell, print_json, print_table
from polaris_relay.client.operator import AsyncOperatorClient, list_unreachable_sites, select_replies
from polaris_relay.config.cluster import SiteRole
from polaris_relay.config.file import load_config
from polaris_relay.model.api import PIPELINE_NOT_INSTALLED
from polaris_relay.model.errors import ConflictError

app = create_app("List and activate pipeline versions.")


@app.command("list")
def list_pipelines(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """List the versions that each processing site has installed, and the active one."""
    config = load_config(config_path)
    summit, sites = config.get_site(SiteRole.SOURCE), config.processing_sites
    results = run_operator_query(
        config, lambda client: client.query_sites(client.get_site_status, [summit, *sites])
    )
    statuses = select_replies(results)
    warn_of_unreachable_sites(list_unreachable_sites(results))
    active_id = statuses[summit].active_pipeline_id if summit in statuses else None
    installed_ids = {site: statuses[site].pipeline_ids for site in sites if site in statuses}
    nodes = [node for site in installed_ids for node in statuses[site].nodes]
    errors = {node.name: node.pipeline_errors for node in nodes if node.pipeline_errors}
    if as_json:
        listing = {"active_pipeline_id": active_id, "pipeline_ids_by_site": installed_ids}
        print_json(listing | {"errors_by_relay": errors})
        return

    def describe_installation(site: str, pipeline_id: str) -> str:
        if site not in installed_ids:
            return "unknown"
        causes = {node.pipeline_errors.get(pipeline_id) for node in statuses[site].nodes}
        if causes - {None, PIPELINE_NOT_INSTALLED}:
            return "broken"
        return "installed" if pipeline_id in installed_ids[site] else "absent"

    rows = (
        (
            pipeline_id,
            "unknown" if active_id is None else "yes" if pipeline_id == active_id else "no",
            *(describe_installation(site, pipeline_id) for site in sites),
        )
        for pipeline_id in sorted(set(filter(None, [active_id])).union(*installed_ids.values()))
    )
    print_table(["PIPELINE", "ACTIVE", *map(str.upper, sites)], rows)
    for relay, errors_by_id in errors.items():
        for pipeline_id, error in errors_by_id.items():
            typer.echo(format_cell(f"{relay} cannot run {pipeline_id}: {error}"))


@app.command("activate")
def activate_pipeline(
    pipeline_id: Annotated[str, typer.Argument(metavar="PIPELINE_ID")], config_path: ConfigOption
) -> None:
    """Pin new images to a version. Refused until both processing sites have it and can import it."""

    async def activate_if_usable(client: AsyncOperatorClient) -> None:
        results = await client.query_sites(client.get_site_status, client.config.processing_sites)
        for status in select_replies(results).values():
            for node in status.nodes:
                if error := node.pipeline_errors.get(pipeline_id):
                    raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: {node.name}: {error}")
        await client.activate_pipeline(pipeline_id)

    run_operator_query(load_config(config_path), activate_if_usable)
    typer.echo(f"New images use pipeline {pipeline_id}.")
