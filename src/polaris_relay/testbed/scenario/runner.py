"""Sets up the frames, the cluster and the reference for a scenario, runs it, and removes them."""

import contextlib
import dataclasses
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig, Settings
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.errors import ConfigError, InvalidInputError, get_first_error
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.precompilation import compile_pipeline
from polaris_relay.testbed.scenario.camera import Camera
from polaris_relay.testbed.scenario.definition import Scenario, check_choice, check_names
from polaris_relay.testbed.scenario.frames import Frame, generate_frames
from polaris_relay.testbed.scenario.process_monitor import serve_sampler
from polaris_relay.testbed.scenario.report import Metrics, Report, create_report
from polaris_relay.testbed.scenario.run import ProgressCallback, ScenarioRun
from polaris_relay.testbed.scenario.script import FaultScript
from polaris_relay.testbed.subscriber_load import SubscriberLoad
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix
from polaris_relay.testbed.worker_process import start_worker

_REFERENCE_TIMEOUT_S = 600.0


async def run_scenario(
    scenario: Scenario,
    directory: Path | None = None,
    *,
    options: ClusterOptions | None = None,
    dashboard_port: int | None = None,
    samples_processes: bool = False,
    on_progress: ProgressCallback = lambda message: None,
) -> Report:
    """Run `scenario` in the empty `directory`, or in a temporary one that is removed afterwards.

    `options` supplies what a scenario does not define, such as the emulator. With `dashboard_port` (0 for any
    free port), the dashboard is served during the run. With `samples_processes`, the report has a `timing`.
    """
    options = _create_options(scenario, options or ClusterOptions())
    check_names(scenario, plan_cluster(options).config)
    for name in scenario.expect:
        check_choice("expect", name, list(Metrics.__struct_fields__))
    async with contextlib.AsyncExitStack() as stack:
        directory = stack.enter_context(_open_directory(directory))
        on_progress(f"Generating synthetic frames in {directory}")
        references, frames_by_camera = await generate_frames(scenario, directory / "camera")
        on_progress("Starting the cluster")
        await compile_pipeline()
        cluster = await stack.enter_async_context(LocalCluster(directory, options))
        config = cluster.config
        on_progress(f"{len(config.nodes)} nodes are ready on {cluster.network_name} links")
        if cluster.network_notice:
            on_progress(cluster.network_notice)
        script = FaultScript(cluster, scenario)
        if dashboard_port is not None:
            dashboard = serve_dashboard(config, port=dashboard_port, faults=script)
            on_progress(f"Dashboard: {await stack.enter_async_context(dashboard)}")
        operator = await stack.enter_async_context(AsyncOperatorClient(config))
        on_progress("Distributing the reference image")
        async with AsyncIngestClient(config, directory / "camera") as client:
            for index, paths in enumerate(references):
                await client.add_reference(paths, f"reference-{index}", timeout_s=_REFERENCE_TIMEOUT_S)
        frames: list[Frame] = []
        cameras = []
        for table, own_frames in zip(scenario.cameras, frames_by_camera, strict=True):
            prefix = "image" if table is scenario.camera else str(table.name)
            cameras.append(Camera(table, dict(enumerate(own_frames, len(frames))), prefix))
            frames += own_frames
            await cameras[-1].start_clients(cluster.config_path, stack)
        sampler = await stack.enter_async_context(start_worker(serve_sampler)) if samples_processes else None
        filters = create_standard_mix(scenario.load.subscriber_count, scenario.camera.seed)
        load = SubscriberLoad(get_gateway_access(config), filters, process_count=scenario.load.process_count)
        await stack.enter_async_context(load)
        try:
            record = await ScenarioRun(scenario, cluster, script, operator, frames, on_progress).record_run(
                cameras, load, sampler
            )
        except ExceptionGroup as group:
            raise get_first_error(group) from None
    return create_report(record, scenario.expect, cluster.network_name)


@contextlib.contextmanager
def _open_directory(directory: Path | None) -> Iterator[Path]:
    if directory is None:
        with tempfile.TemporaryDirectory(prefix="polaris-") as temporary_directory:
            yield Path(temporary_directory)
    elif directory.exists() and any(directory.iterdir()):
        raise InvalidInputError(f"directory {directory} is not empty; a scenario needs a new cluster")
    else:
        yield directory


def _create_options(scenario: Scenario, options: ClusterOptions) -> ClusterOptions:
    values = msgspec.structs.asdict(scenario.cluster)
    del values["settings"]
    return dataclasses.replace(options, edit_config=partial(apply_settings, scenario), **values)


def apply_settings(scenario: Scenario, config: ClusterConfig) -> ClusterConfig:
    """Return `config` with the scenario's settings and instruments."""
    instruments = {
        str(table.get_instrument_name(index)): InstrumentConfig(
            deadline_s=table.deadline_s, weight=table.weight or 1
        )
        for table in scenario.cameras
        for index in range(table.instrument_count)
        if table.deadline_s or table.weight
    }
    try:
        settings = msgspec.convert(
            msgspec.structs.asdict(config.settings) | scenario.cluster.settings, Settings
        )
    except msgspec.ValidationError as error:
        raise ConfigError(f"cluster.settings: {error}") from None
    return msgspec.structs.replace(config, settings=settings, instruments=config.instruments | instruments)
