import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import ConfigError
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.scenario.definition import check_names, list_builtin_names, load_scenario
from polaris_relay.testbed.scenario.report import Metrics
from polaris_relay.testbed.scenario.runner import run_scenario
from polaris_relay.testbed.scenario.scaling import reduce_load, remove_bursts, scale_scenario, set_duration

FAULT_SCENARIO = """
cluster = { profile = "tiny", relays_per_site = 1, settings.pipeline_id = "testbed-site-1" }
camera = { exposure_count = 3, cadence_s = 2 }
load = { subscriber_count = 10, process_count = 1 }

[[faults]]
after = { image_index = 1, site = "summit", stage = "declared" }
duration_s = 4
links = ["base-main-primary", "base-main-backup", "base-archive"]

[[faults]]
at_s = 4
duration_s = 1
nodes = ["main-relay-0"]
"""


@pytest.mark.parametrize("name", list_builtin_names())
def test_builtin_scenario_is_valid(name):
    scenario = load_scenario(name)
    check_names(scenario, plan_cluster(ClusterOptions()).config)
    assert scenario.description and scenario.expect.keys() <= set(Metrics.__struct_fields__)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('faults = [{ links = ["sumit-base"] }]', r"faults\[0\].links.*did you mean 'summit-base'"),
        ("faults = [{ at_s = 1 }]", "either links or nodes"),
        ('subscribers = [{ site = "archive" }]', r"subscribers\[0\].site"),
        ("expect.latency_max.max = 1", "did you mean 'latency_max_s'"),
        ("arrays = [{ exposure_count = 1 }]", "each array needs its own name"),
        ("cluster.settings.deadline = 1", "cluster.settings.*deadline"),
    ],
)
async def test_mistake_is_named_before_anything_starts(tmp_path, line, message):
    path = tmp_path / "scenario.toml"
    path.write_text(f"camera.exposure_count = 1\n{line}\n")
    with pytest.raises(ConfigError, match=message):
        await run_scenario(load_scenario(str(path)), tmp_path / "run")
    assert not (tmp_path / "run").exists()


def test_promises_hold_through_an_ocean_cut_and_a_killed_relay(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(FAULT_SCENARIO)
    command = [
        sys.executable,
        "-m",
        "polaris_relay",
        "scenario",
        "run",
        path,
        "--json",
        "-d",
        tmp_path / "run",
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert not any(report["violations"].values()), report["violations"]
    assert result.returncode == 0
    assert len(report["fault_events"]) == 4
    assert [len(row["image"]["verified_sites"]) for row in report["images"]] == [4, 4, 4]


def count_readouts(scenario, start_s, stop_s):
    return sum(
        start_s <= table.compute_readout_s(index) < stop_s
        for table in scenario.cameras
        for index in range(table.exposure_count)
    )


@pytest.mark.parametrize("fraction", [1, 0.25])
def test_target_has_its_rates_and_faults_at_the_peak_of_its_burst(fraction):
    scenario = reduce_load(load_scenario("target"), fraction)
    assert sum(table.instrument_count for table in scenario.cameras) == 1 + 1248 * fraction
    assert count_readouts(scenario, 0, 825) == pytest.approx(20_000 * fraction, rel=0.01)
    assert count_readouts(scenario, 100, 800) / 700 == pytest.approx(22.4 * fraction, rel=0.01)
    assert count_readouts(scenario, 75, 95) / 20 == pytest.approx(100 * fraction, rel=0.01)
    assert count_readouts(remove_bursts(scenario), 75, 95) / 20 == pytest.approx(22.4 * fraction, rel=0.02)
    short = set_duration(scenario, 100)
    assert count_readouts(short, 0, 1000) == count_readouts(scenario, 0, 100)
    assert [fault.at_s for fault in short.faults] == [37.5, 48, 90, 91]


async def test_small_fraction_of_the_target_keeps_every_promise(tmp_path):
    scenario = scale_scenario(reduce_load(set_duration(load_scenario("target"), 100), 0.005), speedup=10)
    scenario = replace(scenario, cluster=replace(scenario.cluster, relays_per_site=1, ledgers_per_site=1))
    # A deadline of 20 s would time a loaded machine, so this one only differs from the cluster's.
    arrays = tuple(replace(table, deadline_s=table.deadline_s and 90) for table in scenario.arrays)
    report = await run_scenario(replace(scenario, arrays=arrays), tmp_path, samples_processes=True)
    assert not any(report.violations.values()), report.violations
    assert {row.name: row.image_count for row in report.cameras} == {"mosaic": 3, "fast": 5, "survey": 18}
    assert len({row.image.instrument for row in report.array_images}) == 7
    assert len({row.first_delivery.alert_count for row in report.array_images}) > 8
    assert len(report.fault_events) == 8
    assert {"base workers", "main ledgers", "cameras"} <= {group.name for group in report.timing.groups}
