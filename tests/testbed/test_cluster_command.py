"""`polaris cluster` with real nodes, observed through the process table and HTTPS."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import urllib.request
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.polling import block_until


class ProcessEntry(NamedTuple):
    parent_pid: int
    state: str


def list_processes():
    """Return every process that is not a zombie, by process ID."""
    rows = map(str.split, subprocess.check_output(["ps", "-Ao", "pid=,ppid=,stat="], text=True).splitlines())
    return {int(row[0]): ProcessEntry(int(row[1]), row[2][0]) for row in rows if row[2][0] != "Z"}


def list_descendants(parent_pid):
    descendants = {parent_pid}
    processes = list_processes()
    while (
        children := {pid for pid, entry in processes.items() if entry.parent_pid in descendants} - descendants
    ):
        descendants |= children
    return descendants


def get_states(pids):
    return {entry.state for pid, entry in list_processes().items() if pid in pids}


def get_command(directory, *arguments):
    return [sys.executable, "-m", "polaris_relay", "cluster", *arguments, "--directory", str(directory)]


def run_command(directory, *arguments, expected_status=0):
    result = subprocess.run(get_command(directory, *arguments), capture_output=True, text=True, timeout=120)
    assert result.returncode == expected_status, result.stderr
    assert "Traceback" not in result.stderr
    return result


def get_status(directory):
    return json.loads(run_command(directory, "status", "--json").stdout)


@contextlib.contextmanager
def run_cluster(directory, *options):
    command = get_command(directory, "up", "--profile", "tiny", "--relays-per-site", "1", *options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as supervisor:
        try:
            assert supervisor.stdout.readline().startswith("Cluster ready")
            yield supervisor
        finally:
            supervisor.terminate()


def check_gateway_accepts_token(description, site):
    request = urllib.request.Request(
        description["sites"][site]["gateway_urls"][0] + "/v1/batches/stream?start=latest",
        headers={"Authorization": f"Bearer {description['subscriber_token']}"},
    )
    context = ssl.create_default_context(cafile=description["ca_certificate"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(request, timeout=30) as response:
        assert response.headers.get_content_type() == "text/event-stream"


@pytest.fixture(scope="class")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(directory, "--network", "proxy"):
        yield directory


class TestRunningCluster:
    def test_description_lists_data_directories_and_working_gateways(self, directory):
        description = json.loads((directory / "cluster.json").read_text())
        assert list(description) == ["config", "ca_certificate", "subscriber_token", "sites"]
        assert [len(site["gateway_urls"]) for site in description["sites"].values()] == [0, 1, 1, 0]
        assert all(Path(path).is_dir() for path in description["sites"]["summit"]["data_directories"])
        check_gateway_accepts_token(description, "base")

    def test_pause_and_kill_reach_child_processes(self, directory):
        node_pid = get_status(directory)["nodes"]["main-relay-0"]["pid"]
        block_until(lambda: len(list_descendants(node_pid)) > 1)
        run_command(directory, "pause", "main")
        pids = list_descendants(node_pid)
        block_until(lambda: get_states(pids) == {"T"})
        run_command(directory, "resume", "main")
        block_until(lambda: "T" not in get_states(pids))
        run_command(directory, "kill", "main-relay-0")
        block_until(lambda: not get_states(pids))
        run_command(directory, "start", "main")

    def test_crashed_node_restarts_and_killed_node_stays_down_until_start(self, directory):
        run_command(directory, "kill", "archive-relay-0")
        crashed_pid = get_status(directory)["nodes"]["archive-ledger"]["pid"]
        os.kill(crashed_pid, signal.SIGKILL)
        block_until(
            lambda: get_status(directory)["nodes"]["archive-ledger"]["pid"] not in (None, crashed_pid)
        )
        assert get_status(directory)["nodes"]["archive-relay-0"]["pid"] is None
        run_command(directory, "start", "archive-relay-0")
        assert get_status(directory)["nodes"]["archive-relay-0"]["pid"] in list_processes()

    def test_link_command_changes_only_the_named_direction_and_values(self, directory):
        run_command(directory, "link", "base-archive", "--state", "blackhole", "--direction", "reverse")
        run_command(directory, "link", "base-archive", "--rate-mbps", "25")
        conditions = [
            link["conditions"] for link in get_status(directory)["links"] if link["name"] == "base-archive"
        ]
        assert [(item["state"], item["rate_mbps"], item["rtt_ms"]) for item in conditions] == [
            ("up", 25, 150),
            ("blackhole", 25, 150),
        ]

    @pytest.mark.parametrize(
        ("arguments", "expected_message"),
        [
            (["kill", "mian"], "unknown site or node 'mian'"),
            (["link", "summit-base", "--loss-percent", "200"], "loss_percent"),
            (["link", "summit-base", "--rate-mbps", "nan"], "rate_mbps"),
            (["up"], "already running"),
        ],
    )
    def test_mistake_gets_an_error_that_names_it(self, directory, arguments, expected_message):
        assert expected_message in run_command(directory, *arguments, expected_status=1).stderr


def test_ended_supervisor_leaves_no_process_and_its_directory_can_be_reused(tmp_path):
    with run_cluster(tmp_path) as supervisor:
        first_token = json.loads((tmp_path / "cluster.json").read_text())["subscriber_token"]
        authority = (tmp_path / "credentials" / "ca.pem").read_bytes()
        run_command(tmp_path, "pause", "base")
        pids = list_descendants(supervisor.pid)
        supervisor.kill()
    block_until(lambda: not get_states(pids))
    assert "no cluster is running" in run_command(tmp_path, "status", expected_status=1).stderr

    marker_path = tmp_path / "data" / "main-relay-0" / "marker"
    marker_path.touch()
    with run_cluster(tmp_path) as supervisor:
        description = json.loads((tmp_path / "cluster.json").read_text())
        check_gateway_accepts_token(description | {"subscriber_token": first_token}, "main")
        pids = list_descendants(supervisor.pid)
        supervisor.send_signal(signal.SIGINT)
        assert supervisor.wait() == 0
    block_until(lambda: not get_states(pids))
    assert marker_path.exists() and not (tmp_path / "cluster.json").exists()
    assert Path(description["ca_certificate"]).read_bytes() == authority
