"""`polaris status`."""

from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import format_bytes, format_cell, print_json, print_table
from polaris_relay.client.listing import merge_summaries
from polaris_relay.client.operator import list_unreachable_sites, select_replies
from polaris_relay.model.api import LinkStatus, ObjectStatus, ObjectSummary, SiteStatus
from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.config_file import load_config
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.times import format_time

app = create_app()


def _describe_site(config: ClusterConfig, site: str, status: SiteStatus | None) -> list[object]:
    if status is None:
        return [site, "unreachable", *[None] * 7]
    is_recovering = not status.is_recovered and config.sites[site].role is not SiteRole.ARCHIVE
    up_count = sum(node.is_up for node in status.nodes)
    free_sizes = [node.free_bytes for node in status.nodes if node.free_bytes is not None]
    return [
        site,
        "recovering" if is_recovering else "up" if up_count == len(status.nodes) else "degraded",
        f"{up_count}/{len(status.nodes)}",
        f"{status.held_count:,}/{status.image_count:,}",
        f"{status.evicted_count:,}",
        f"{status.backlog_count:,} ({format_bytes(status.backlog_bytes)})",
        f"{status.batch_count:,}",
        f"{status.unprocessed_count:,}",
        format_bytes(min(free_sizes)) if free_sizes else None,
    ]


def _describe_link(name: str, ends: list[LinkStatus]) -> list[object]:
    live_ends = [end for end in ends if end.is_up]
    rtt_s = max((end.rtt_s or 0.0 for end in live_ends), default=0.0)
    capacity_bytes_per_s = max((end.capacity_bytes_per_s or 0.0 for end in live_ends), default=0.0)
    return [
        name,
        "unknown" if not ends else "up" if live_ends == ends else "down",
        f"{rtt_s * 1e3:.0f} ms" if rtt_s else None,
        f"{capacity_bytes_per_s * 8 / 1e6:,.1f} Mb/s" if capacity_bytes_per_s else None,
        format_bytes(sum(sum(end.sent_bytes.values()) for end in ends)) if ends else None,
    ]


def _print_unreachable_sites(errors_by_site: dict[str, str]) -> None:
    for site, message in errors_by_site.items():
        typer.echo(f"Cannot see site {site}: {message}")


def _show_cluster(config: ClusterConfig, as_json: bool) -> None:
    results = run_operator_query(config, lambda client: client.query_sites(client.get_site_status))
    statuses, unreachable_sites = select_replies(results), list_unreachable_sites(results)
    if as_json:
        print_json({"sites": statuses, "unreachable_sites": unreachable_sites})
        return
    print_table(
        ["SITE", "STATE", "NODES", "IMAGES HELD", "EVICTED", "BACKLOG", "BATCHES", "UNPROCESSED", "MIN FREE"],
        (_describe_site(config, site, statuses.get(site)) for site in config.sites),
    )
    typer.echo()
    link_ends = [link for status in statuses.values() for link in status.links]
    link_names = [name for name, link in config.links.items() if link.role == "relay"]
    print_table(
        ["LINK", "STATE", "RTT", "MEASURED RATE", "SENT"],
        (_describe_link(name, [end for end in link_ends if end.name == name]) for name in link_names),
    )
    publishing_site = max(statuses.values(), key=lambda status: status.batch_count).publishing_site
    typer.echo(f"\nNewest batch processed at: {publishing_site or 'no batch yet'}")
    for site, status in statuses.items():
        if down_nodes := [node.name for node in status.nodes if not node.is_up]:
            typer.echo(f"Down at {site}: {', '.join(down_nodes)}")
        if status.unreachable_sites:
            typer.echo(f"Site {site} has no contact with: {', '.join(status.unreachable_sites)}")
    _print_unreachable_sites(unreachable_sites)


def _collect_properties(summary: ObjectSummary, statuses: dict[str, ObjectStatus]) -> dict[str, object]:
    manifests = [manifest for status in statuses.values() for manifest in status.manifests]
    file_names = {entry.file.name for manifest in manifests for entry in manifest.entries}
    first_manifest = next((manifest for manifest in manifests if not manifest.is_supplement), None)
    return {
        f"{summary.object_key.kind}_id": summary.object_key.object_id,
        "readout_time": format_time(summary.exposure.readout_time),
        "field": summary.exposure.field,
        "band": summary.exposure.band,
        "file_count": len(file_names),
        "total_bytes": summary.total_bytes,
        "missing_files": sorted(
            {name for manifest in manifests for name in manifest.missing_files} - file_names
        ),
        "pinned_reference_id": first_manifest and first_manifest.reference_id,
        "pipeline_id": first_manifest and first_manifest.pipeline_id,
        "saved": summary.saved,
    }


def _describe_batch(summary: ObjectSummary) -> str:
    if (batch := summary.batch) is None:
        return "not published yet"
    return (
        f"{batch.alert_count:,} alerts, published by {batch.processing_site} "
        f"{batch.availability_time - summary.exposure.readout_time:.2f} s after readout, "
        f"digest {batch.digest[:16]}"
    )


def _print_timeline(statuses: dict[str, ObjectStatus]) -> None:
    events = [(site, event) for site, status in statuses.items() for event in status.events]
    previous_ages_s: dict[str, float] = {}
    rows = []
    for site, event in sorted(events, key=lambda pair: pair[1].age_s):
        duration = f"{event.age_s - previous_ages_s[site]:.3f} s" if site in previous_ages_s else None
        rows.append((f"{event.age_s:.3f} s", site, event.stage, duration))
        previous_ages_s[site] = event.age_s
    if rows:
        typer.echo()
        print_table(["AFTER READOUT", "SITE", "STAGE", "DURATION"], rows)


def _show_object(config: ClusterConfig, object_key: ObjectKey, as_json: bool) -> None:
    results = run_operator_query(
        config, lambda client: client.query_sites(lambda site: client.get_object_status(site, object_key))
    )
    statuses, unreachable_sites = select_replies(results), list_unreachable_sites(results)
    summaries = {site: status.summary for site, status in statuses.items()}
    summary = merge_summaries(summaries, list(config.sites), unreachable_sites)
    properties = _collect_properties(summary, statuses)
    waiting_reasons = {
        site: statuses[site].waiting_reason if site in statuses else "the manifest has not arrived"
        for site in config.sites
        if site not in unreachable_sites
    }
    if as_json:
        properties |= {"copies": summary.copies, "batch": summary.batch, "waiting_reasons": waiting_reasons}
        events = {site: status.events for site, status in statuses.items()}
        print_json(properties | {"events": events, "unreachable_sites": unreachable_sites})
        return
    properties["saved"] = "yes" if summary.saved else "no"
    properties["batch"] = _describe_batch(summary) if object_key.kind is ObjectKind.IMAGE else None
    for name, value in properties.items():
        if value not in (None, []):
            typer.echo(f"{name:<21}{format_cell(value)}")
    typer.echo()
    rows = ((site, state, waiting_reasons.get(site)) for site, state in summary.copies.items())
    print_table(["SITE", "COPY", "WAITING"], rows)
    _print_timeline(statuses)
    _print_unreachable_sites(unreachable_sites)


@app.command()
def show_status(
    config_path: ConfigOption,
    image_id: Annotated[str | None, typer.Argument(metavar="IMAGE_ID", show_default=False)] = None,
    is_reference: Annotated[
        bool, typer.Option("--reference", help="The argument is a reference ID.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show the sites and links, or one image's chain of custody. Sites that do not answer are named."""
    config = load_config(config_path)
    if image_id is None:
        _show_cluster(config, as_json)
    else:
        _show_object(
            config, ObjectKey(ObjectKind.REFERENCE if is_reference else ObjectKind.IMAGE, image_id), as_json
        )
