"""`polaris status`."""

import itertools
import time
from typing import Annotated

import msgspec
import typer

from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import format_bytes, format_cell, print_json, print_table
from polaris_relay.client.operations.object_details import ObjectDetails, fetch_object_details
from polaris_relay.client.operations.observer import fetch_health
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config
from polaris_relay.health.cluster import ClusterHealth, LinkHealth
from polaris_relay.health.problems import format_names
from polaris_relay.health.sites import Backlog, SiteHealth, describe_unprocessed
from polaris_relay.health.timeliness import AlertState, describe_detectors, describe_timeliness
from polaris_relay.model.api import NodeStatus, SiteStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

app = create_app()

_MAX_NAMED_FILES = 20


def _format_backlog(backlog: Backlog) -> str:
    prefix = "about " if backlog.is_estimate else ""
    size_prefix = "about " if backlog.is_size_estimate and not backlog.is_estimate else ""
    return f"{prefix}{backlog.image_count:,} ({size_prefix}{format_bytes(backlog.size_bytes)})"


def _format_held_images(status: SiteStatus) -> str:
    held_count = status.held_count - status.held_supplement_count
    return f"{held_count:,}/{status.image_count - status.supplement_count:,}"


def _count_live_nodes(nodes: list[NodeStatus]) -> str:
    return f"{sum(node.is_up for node in nodes)}/{len(nodes)}"


def _describe_site(name: str, site: SiteHealth) -> list[object]:
    status = site.status
    free_sizes = [node.free_bytes for node in site.nodes if node.free_bytes is not None]
    return [
        name,
        f"{site.state}, {site.limitation}" if site.limitation else site.state,
        _count_live_nodes(site.nodes),
        status and _format_held_images(status),
        status and f"{status.second_copy_count:,}",
        None if not status or status.object_store_count is None else f"{status.object_store_count:,}",
        status and f"{status.evicted_count:,}",
        site.backlog and _format_backlog(site.backlog),
        status and f"{status.batch_count:,}",
        status and describe_unprocessed(status),
        format_bytes(min(free_sizes)) if free_sizes else None,
    ]


def _describe_link(link: LinkHealth) -> list[object]:
    return [
        link.name,
        {True: "up", False: "down", None: "unknown"}[link.is_up],
        f"{link.rtt_s * 1e3:.0f} ms" if link.rtt_s else None,
        f"{link.capacity_bytes_per_s * 8 / 1e6:,.1f} Mb/s" if link.capacity_bytes_per_s else None,
        None if link.is_up is None else format_bytes(sum(link.sent_bytes.values())),
    ]


def _print_properties(properties: dict[str, object]) -> None:
    width = max(map(len, properties)) + 2
    for name, value in properties.items():
        if isinstance(value, bool):
            value = "yes" if value else "no"
        elif isinstance(value, list):
            value = format_names(value, _MAX_NAMED_FILES)
        if value not in (None, ""):
            typer.echo(f"{name:<{width}}{format_cell(value)}")
    typer.echo()


def _format_latency(health: ClusterHealth) -> str | None:
    if health.timeliness.silent_source:
        return "unknown"
    if (image := health.latency) is None:
        return None
    if image.state is AlertState.UNKNOWN:
        return f"unknown ({image.summary.object_key.object_id})"
    duration = f"{image.elapsed_s:.1f} s{'' if image.is_available else ' so far'}"
    state = "withdrawn" if image.is_withdrawn else image.state.replace("_", " ")
    return f"{duration} ({image.summary.object_key.object_id}: {state})"


def _print_health(health: ClusterHealth) -> None:
    publishing = health.publishing
    publishing_site = publishing.site or ("no site" if publishing.is_known else "unknown")
    on_time = describe_timeliness(health.timeliness)
    detector_problems = describe_detectors(health.timeliness)
    _print_properties(
        {
            "Health": health.state,
            "Publishing": f"{publishing_site} ({publishing.reason})",
            "Alert latency": _format_latency(health),
            "On time, last 24 h": on_time,
            "Detectors, last 24 h": detector_problems,
        }
    )
    print_table(
        [
            "SITE",
            "STATE",
            "NODES",
            "IMAGES HELD",
            "TWO HOSTS",
            "IN BUCKET",
            "EVICTED",
            "BACKLOG",
            "BATCHES",
            "UNPROCESSED",
            "MIN FREE",
        ],
        (_describe_site(name, site) for name, site in health.sites.items()),
    )
    typer.echo()
    if health.edge_sites:
        rows = ((name, site.state, _count_live_nodes(site.nodes)) for name, site in health.edge_sites.items())
        print_table(["EDGE SITE", "STATE", "GATEWAYS"], rows)
        typer.echo()
    print_table(["LINK", "STATE", "RTT", "MEASURED RATE", "SENT"], map(_describe_link, health.links))
    for action, problems in itertools.groupby(health.problems, lambda problem: problem.action):
        typer.echo()
        for problem in problems:
            typer.echo(f"{problem.severity.upper():<10}{format_cell(problem.message)}")
        typer.echo(f"{'':<10}{action}")


def _show_cluster(config: ClusterConfig, as_json: bool) -> None:
    health = run_operator_query(config, fetch_health)
    statuses = {name: site.status for name, site in health.sites.items() if site.status}
    errors = {name: site.error or "" for name, site in health.sites.items() if site.status is None}
    if not statuses:
        raise RetryableError("; ".join(errors.values()))
    if not as_json:
        _print_health(health)
        return
    sites = health.sites
    print_json(
        {
            "health": health.state,
            "problems": health.problems,
            "publishing": health.publishing,
            "timeliness": health.timeliness,
            "site_health": {
                name: {
                    "state": site.state,
                    "limitation": site.limitation,
                    "nodes": site.nodes,
                    "backlog": site.backlog,
                }
                for name, site in sites.items()
            },
            "edge_sites": health.edge_sites,
            "sites": statuses,
            "unreachable_sites": {
                name: error for name, error in errors.items() if not sites[name].state.is_visible
            },
        }
    )


def _print_object(details: ObjectDetails) -> None:
    state = details.alert_state
    alerts = f"withdrawn (was {state})" if "withdrawn_by" in details.properties else state
    _print_properties(details.properties | {"alerts": alerts, "batch": details.batch_description})
    copies = details.summary.copies | dict.fromkeys(details.summary.partial_copies, "partial")
    print_table(
        ["SITE", "COPY", "WAITING"],
        ((site, copies[site], details.waiting_reasons.get(site)) for site in copies),
    )
    if details.detector_problems:
        typer.echo()
        rows = map(msgspec.structs.astuple, details.detector_problems)
        print_table(["DETECTOR", "EXTENSION", "STATUS", "REASON"], rows)
    if details.stages:
        typer.echo()
        stages = (
            (
                f"{row.age_s:.3f} s",
                row.site,
                row.stage,
                None if row.duration_s is None else f"{row.duration_s:.3f} s",
            )
            for row in details.stages
        )
        print_table(["AFTER READOUT", "SITE", "STAGE", "DURATION"], stages)
    for site, message in details.unreachable_sites.items():
        typer.echo(f"No ledger of site {site} answers: {message}")


def _show_object(config: ClusterConfig, object_key: ObjectKey, as_json: bool) -> None:
    details = run_operator_query(config, lambda client: fetch_object_details(client, object_key, time.time()))
    if not as_json:
        _print_object(details)
        return
    names = ("alert_state", "waiting_reasons", "detector_problems", "events", "unreachable_sites")
    summary = {name: getattr(details.summary, name) for name in ("copies", "partial_copies", "batch")}
    print_json(details.properties | summary | {name: getattr(details, name) for name in names})


@app.command()
def show_status(
    config_path: ConfigOption,
    image_id: Annotated[str | None, typer.Argument(metavar="IMAGE_ID", show_default=False)] = None,
    is_reference: Annotated[
        bool, typer.Option("--reference", help="The argument is a reference ID.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show the cluster's health, sites, links and problems, or one image's copies, detectors and stages."""
    config = load_config(config_path)
    if image_id is None:
        _show_cluster(config, as_json)
    else:
        _show_object(
            config, ObjectKey(ObjectKind.REFERENCE if is_reference else ObjectKind.IMAGE, image_id), as_json
        )
