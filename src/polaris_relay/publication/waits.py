"""Tells an operator what keeps a quorum from voting, and how to end the wait."""

from collections.abc import Mapping

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.partner import Partner
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.peers import get_proposing_site, list_quorum_sites
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.vote_log import VoteLog, format_vote_wait


def describe_partner(config: ClusterConfig, partner: Partner | None) -> str:
    return f"its partner is {get_proposing_site(config, partner)}"


def explain_commit_wait(
    config: ClusterConfig,
    replicas: ReplicaMonitor,
    catch_ups: Mapping[str, CatchUp],
    vote_log: VoteLog | None,
    manifest: BatchManifest,
) -> str | None:
    """Return why the quorum of `manifest` cannot vote, and what keeps the other site from replacing it."""
    partner = manifest.partner or Partner.STANDBY
    if reason := explain_quorum_wait(config, replicas, catch_ups, partner):
        partner = partner.other
    if explain_quorum_wait(config, replicas, catch_ups, partner):
        return reason
    incarnations, absent_site = manifest.incarnations or (), get_proposing_site(config, partner.other)
    log_reason = vote_log.explain_wait(partner, manifest.object_id, incarnations) if vote_log else None
    if log_reason is None and replicas.is_summit_awaiting(absent_site, incarnations):
        cause = "the image has no token from after the summit's restart"
        log_reason = format_vote_wait("the summit", absent_site, cause, is_attestable=True)
    if reason and log_reason:
        return f"{reason}; to commit with {get_proposing_site(config, partner)} instead, {log_reason}"
    return reason or log_reason


def explain_quorum_wait(
    config: ClusterConfig, replicas: ReplicaMonitor, catch_ups: Mapping[str, CatchUp], partner: Partner
) -> str | None:
    """Return why the quorum of `partner` cannot vote, or None if this ledger knows no reason."""
    sites = list_quorum_sites(config, partner)
    if reasons := list(filter(None, (_explain_site_wait(config, replicas, site) for site in sites))):
        return "; and ".join(reasons)
    for site in sites:
        if not replicas.has_voting_majority(site):
            names = ", ".join(replicas.list_abstaining_ledgers(site))
            return f"it waits until {names} can write credentials/membership/: make that directory writable"
    for site in sites if replicas.site in sites else ():
        if site in catch_ups and not catch_ups[site].is_caught_up:
            action = "joins" if catch_ups[site].is_joining else "catches up with"
            return f"it may wait until {replicas.node_name} {action} {site}, which needs no command"
    return None


def _explain_site_wait(config: ClusterConfig, replicas: ReplicaMonitor, site: str) -> str | None:
    ledgers, live = config.list_ledgers(site), replicas.list_live_ledgers(site)
    if replicas.has_majority(site):
        return None
    absent = [ledger for ledger in ledgers if ledger not in live]
    hosts = " ".join(dict.fromkeys(config.nodes[ledger].host for ledger in absent))
    remedy = (
        f"start {', '.join(absent)} with `polaris node NAME`, even on an empty disk, "
        f"or run `polaris hosts replace {hosts}`"
    )
    if replicas.peers.estimate_transfer_s(ledgers[0], 0) is None:
        return f"it waits for a route to {site}: repair its links or relays; if the site is down, {remedy}"
    return f"it waits for a majority of the ledgers of {site}: {remedy}"
