"""The Prometheus scrape configuration and alert rules of a cluster."""

from importlib.resources import files

from polaris_relay.model.config import ClusterConfig

RULES_FILE_NAME = "alerts.yml"

_HEADER = f"""\
# Written by `polaris init`. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [{RULES_FILE_NAME}]
scrape_configs:
  - job_name: polaris
    scheme: https
    tls_config:
      ca_file: credentials/ca.pem
      cert_file: credentials/monitor.pem
      key_file: credentials/monitor.key
    static_configs:
"""


def format_scrape_config(config: ClusterConfig) -> str:
    targets = []
    for name, node in config.nodes.items():
        host = f"[{node.host}]" if ":" in node.host else node.host
        targets.append(
            f'      - targets: ["{host}:{node.http_port}"]\n'
            f'        labels: {{site: "{node.site}", node: "{name}", role: "{node.role}"}}\n'
        )
    return _HEADER + "".join(targets)


def read_alert_rules() -> str:
    return files("polaris_relay.deployment").joinpath(RULES_FILE_NAME).read_text()
