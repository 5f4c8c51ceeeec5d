import json
import subprocess
import sys

import pytest

from polaris_relay.model.errors import ConfigError
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.scenario.definition import check_names, list_builtin_names, load_scenario
from polaris_relay.testbed.scenario.report import Metrics
from polaris_relay.testbed.scenario.runner import run_scenario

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
