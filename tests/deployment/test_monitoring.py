import asyncio
import contextlib
import re
import shutil
import ssl
import subprocess
from pathlib import Path

import aiohttp
import pytest

from polaris_relay.deployment.prometheus import read_alert_rules
from polaris_relay.security.credentials import create_client_context, get_ca_path
from tests.deployment.loopback import run_deployment
from tests.deployment.servers import fetch_text, serve_monitoring

requires_prometheus = pytest.mark.skipif(
    not (shutil.which("promtool") and shutil.which("prometheus")), reason="Prometheus is not installed"
)


async def test_gateway_serves_health_to_anyone_and_metrics_only_to_the_cluster(config):
    anonymous = ssl.create_default_context(cafile=get_ca_path(config))
    async with serve_monitoring(config, "main-gateway-0", is_ready=False) as url:
        statuses = [
            (await fetch_text(url + path, anonymous))[0] for path in ("/healthz", "/readyz", "/metrics")
        ]
        _, metrics = await fetch_text(f"{url}/metrics", create_client_context(config, "monitor"))
    assert statuses == [200, 503, 403]
    assert {"polaris_disk_free_bytes 5.0", "polaris_stored_bytes_total 7.0"} <= set(metrics.splitlines())


async def test_relay_and_ledger_export_the_state_of_each_channel(config, config_path):
    context = create_client_context(config, "monitor")
    expected_lines = {
        "summit-relay-0": 'polaris_channel_open_streams{link="summit-base",peer="base-relay-0"}',
        "base-ledger": 'polaris_channel_bulk_pacing_bytes_per_second{link="",peer="base-relay-0"} +Inf',
    }
    async with run_deployment(config_path), asyncio.timeout(60):
        for name, line in expected_lines.items():
            while line not in (await fetch_text(f"{config.nodes[name].url}/metrics", context))[1]:
                await asyncio.sleep(0.2)


def run_promtool(*arguments, text=None):
    result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@requires_prometheus
def test_each_alert_rule_fires_only_on_its_condition(tmp_path):
    (tmp_path / "alerts.yml").write_text(read_alert_rules())
    run_promtool("test", "rules", shutil.copy(Path(__file__).with_name("alert_rule_cases.yml"), tmp_path))


@contextlib.asynccontextmanager
async def run_prometheus(config_path, address):
    """Run a server that scrapes every second, and yield a function that evaluates a query."""
    config_path.write_text(config_path.read_text().replace("15s", "1s"))
    options = [f"--config.file={config_path}", f"--storage.tsdb.path={config_path.parent / 'tsdb'}"]
    process = await asyncio.create_subprocess_exec("prometheus", *options, f"--web.listen-address={address}")

    async def query_series(expression):
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.request(
                "GET", f"http://{address}/api/v1/query", params={"query": expression}
            ) as reply:
                return [series["metric"] for series in (await reply.json())["data"]["result"]]
        return []

    try:
        yield query_series
    finally:
        process.terminate()
        await process.wait()


@requires_prometheus
async def test_prometheus_scrapes_every_node_and_finds_every_metric_that_a_rule_uses(config, config_path):
    scrape_config_path = config_path.parent / "clients/monitor/prometheus.yml"
    address = f"{config.nodes['main-ledger'].host}:19090"
    async with run_deployment(config_path), run_prometheus(scrape_config_path, address) as query_series:
        run_promtool("check", "config", scrape_config_path)
        for node in config.nodes.values():
            _, metrics = await fetch_text(f"{node.url}/metrics", create_client_context(config, "monitor"))
            run_promtool("check", "metrics", text=metrics)
        async with asyncio.timeout(60):
            while {labels["node"] for labels in await query_series("up == 1")} != set(config.nodes):
                await asyncio.sleep(0.2)
        expiry_series = await query_series("polaris_certificate_expiry_timestamp_seconds > time()")
        assert {labels["node"] for labels in expiry_series} == set(config.nodes)
        scraped_names = {labels["__name__"] for labels in await query_series('{job="polaris"}')}
    assert set(re.findall(r"\b(?:polaris|process)_\w+", read_alert_rules())) - scraped_names == set()
