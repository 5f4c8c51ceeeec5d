"""Checks that this host can run its pipelines, and that the running cluster has no problem."""

from pathlib import Path

from polaris_relay.client.operations.observer import HealthObserver
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.deployment.doctor.results import CheckResult, Severity
from polaris_relay.health import problems
from polaris_relay.health.cluster import evaluate_health
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.pipeline.pool import WorkerPool

_SEVERITIES = {problems.Severity.CRITICAL: Severity.ERROR, problems.Severity.WARNING: Severity.WARNING}


async def check_pipelines(config: ClusterConfig, local_nodes: list[str]) -> list[CheckResult]:
    """Import each installed pipeline as a worker would, if a relay of this host processes images."""
    relays = (name for site in config.processing_sites for name in config.list_nodes(site, NodeRole.RELAY))
    if set(local_nodes).isdisjoint(relays):
        return []
    pool = WorkerPool(0, config.pipelines)
    try:
        errors = await pool.check_pipelines()
    finally:
        await pool.close()
    installed_ids = pool.pipeline_ids
    for name, instrument in config.instruments.items():
        if instrument.pipeline_id and instrument.pipeline_id not in installed_ids:
            errors[instrument.pipeline_id] = f"instruments.{name}.pipeline_id names no installed pipeline"
    return [
        CheckResult(
            "pipeline",
            pipeline_id,
            Severity.ERROR,
            f"{errors[pipeline_id]}; repair the installation or the configuration",
        )
        if pipeline_id in errors
        else CheckResult("pipeline", pipeline_id, Severity.OK, "a worker imports it")
        for pipeline_id in sorted({*installed_ids, *errors})
    ]


def _is_new_host(config: ClusterConfig, local_nodes: list[str]) -> bool:
    paths = (path for name in local_nodes for path in Path(config.nodes[name].data_directory).glob("*"))
    return bool(local_nodes) and all(path.name == "lost+found" for path in paths)


async def check_cluster(config: ClusterConfig, local_nodes: list[str]) -> list[CheckResult]:
    """Return the problems that `polaris status` shows, or nothing before the first start of any node."""
    async with AsyncOperatorClient(config) as client:
        observation = await HealthObserver(client).observe_nodes()
    if observation.node_errors.keys() == config.nodes.keys() and _is_new_host(config, local_nodes):
        return []
    results = [
        CheckResult(
            problem.kind,
            problem.subject,
            _SEVERITIES[problem.severity],
            f"{problem.message}. {problem.action}",
        )
        for problem in evaluate_health(config, observation).problems
    ]
    return results or [CheckResult("health", "cluster", Severity.OK, "no problem")]
