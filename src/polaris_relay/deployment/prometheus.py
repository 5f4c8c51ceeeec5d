"""The Prometheus scrape configuration and alert rules of a cluster."""

import json
from importlib.resources import files

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.health.problems import PROBLEM_DEFINITIONS, ProblemKind

RULES_FILE_NAME = "alerts.yml"

_LINKS_WITHOUT_RELAYS = (
    '(polaris_neighbor_contact and on (site) min by (site) (polaris_problems{kind="relays_down"}) > 0)'
)
_CUT_LINKS = f"(polaris_neighbor_contact == 0 unless on (link) {_LINKS_WITHOUT_RELAYS})"
"""Every partition that dead relays do not explain separates two neighbors that both have relays."""

_DOWN_SITES = 'max by (site) (up{job="polaris", role!="gateway"}) == 0'

_SCRAPE_RULES = {
    ProblemKind.SITE_DOWN: (_DOWN_SITES, "site"),
    ProblemKind.LEDGER_MAJORITY_LOST: (
        'avg by (site) (up{job="polaris", role="ledger", site_role!="archive"}) <= 0.5 '
        f"unless on (site) {_DOWN_SITES}",
        "site",
    ),
    ProblemKind.NODE_DOWN: ('up{job="polaris"} == 0', "node"),
    ProblemKind.LINK_DOWN: (
        f"min by (link) (polaris_link_up) == 0 unless on (link) {_LINKS_WITHOUT_RELAYS}",
        "link",
    ),
    ProblemKind.SITE_PARTITIONED: (
        'max by (site) (polaris_problems{kind="site_partitioned"}) > 0 '
        f"unless on (site) (polaris_neighbor_contact unless on (site) {_CUT_LINKS})",
        "site",
    ),
}
"""The expression and the subject's label of each problem that Prometheus can attribute more precisely."""
_IMAGE_KINDS = (
    ProblemKind.FILES_LOST,
    ProblemKind.SUBTRACTION_FAILED,
    ProblemKind.PUBLICATION_STALLED,
    ProblemKind.FILES_WITHHELD,
    ProblemKind.IMAGES_PARTIAL,
    ProblemKind.DETECTORS_LOST,
)
"""Every site reports these problems of the same images, so each fires once for the cluster."""
_OUTDATED_STALLS = (
    '(polaris_problems{kind="site_partitioned", site_role!="source"} > 0 '
    'and on () polaris_problems{kind="publication_stalled", site_role="source"})'
)
"""The summit votes on every batch. While it answers, a site in a partition may only lack the newest ones."""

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
            f'        labels: {{site: "{node.site}", node: "{name}", role: "{node.role}", '
            f'site_role: "{config.all_sites[node.site].role}"}}\n'
        )
    return _HEADER + "".join(targets)


def read_alert_rules() -> str:
    trend_rules = files("polaris_relay.deployment").joinpath(RULES_FILE_NAME).read_text()
    # Prometheus cannot scrape a node with one of the first two, and a trend rule covers the third.
    covered_kinds = (
        ProblemKind.NODE_WAITING,
        ProblemKind.CERTIFICATE_INVALID,
        ProblemKind.CERTIFICATE_EXPIRING,
    )
    kinds = (kind for kind in ProblemKind if kind not in covered_kinds)
    return trend_rules + "".join(map(_format_problem_rule, kinds))


def get_alert_name(kind: ProblemKind) -> str:
    return "Polaris" + kind.title().replace("_", "")


def _format_problem_rule(kind: ProblemKind) -> str:
    definition = PROBLEM_DEFINITIONS[kind]
    default_rule = f'max by (site) (polaris_problems{{kind="{kind}"}}) > 0', "site"
    expression, label = _SCRAPE_RULES.get(kind, default_rule)
    subject = f"{{{{ $labels.{label} }}}}"
    if kind in _IMAGE_KINDS:
        exclusion = f" unless on (site) {_OUTDATED_STALLS}" if kind is ProblemKind.PUBLICATION_STALLED else ""
        expression, subject = f'max(polaris_problems{{kind="{kind}"}}{exclusion}) > 0', "Cluster"
    summary = f"{subject}: {kind.replace('_', ' ')}. `polaris status` gives the details."
    return (
        f"      - alert: {get_alert_name(kind)}\n"
        f"        expr: {json.dumps(expression)}\n"
        f"        for: {definition.alert_delay_s}s\n"
        f"        labels: {{severity: {definition.severity}}}\n"
        f"        annotations:\n"
        f"          summary: {json.dumps(summary)}\n"
        f"          description: {json.dumps(definition.action)}\n"
    )
