"""Writes one self-contained directory for each host and each kind of client.

A bundle holds the private keys of its own nodes or client only. No bundle holds the authority's key or the
token-signing key.
"""

from pathlib import Path

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import format_config
from polaris_relay.deployment.certificates import list_reader_names, validate_generations
from polaris_relay.deployment.prometheus import RULES_FILE_NAME, format_scrape_config, read_alert_rules
from polaris_relay.deployment.systemd import WATCHER_UNIT, WATCHER_UNIT_NAME, format_unit
from polaris_relay.runtime.durable import write_atomically, write_private_file
from polaris_relay.security.credentials import (
    OPERATOR_TOKEN_FILE,
    SUBSCRIBER_TOKEN_FILE,
    get_credential_path,
)
from polaris_relay.security.tokens import list_public_key_files, read_revocations

CONFIG_FILE_NAME = "polaris.toml"


def group_nodes_by_host(config: ClusterConfig) -> dict[str, list[str]]:
    nodes_by_host: dict[str, list[str]] = {}
    for name, node in config.nodes.items():
        nodes_by_host.setdefault(node.host, []).append(name)
    return nodes_by_host


def write_bundles(config: ClusterConfig, output_directory: Path) -> None:
    """Write hosts/HOST and clients/{admin,ingest,monitor,reader,readers/NAME} under `output_directory`."""
    validate_generations(config)
    _delete_outdated_files(config, output_directory)
    for host, node_names in group_nodes_by_host(config).items():
        _write_host_bundle(config, output_directory / "hosts" / host, node_names)
    token_files = [SUBSCRIBER_TOKEN_FILE]
    if get_credential_path(config, OPERATOR_TOKEN_FILE).exists():
        token_files.append(OPERATOR_TOKEN_FILE)
    _write_bundle(config, output_directory / "clients/admin", ["admin"], *token_files)
    _write_ingest_bundle(config, output_directory / "clients/ingest")
    _write_bundle(config, output_directory / "clients/reader", ["reader"])
    for name in list_reader_names(config):
        _write_reader_bundle(config, output_directory / "clients" / name, name)
    _write_monitor_bundle(config, output_directory / "clients/monitor")


def _delete_outdated_files(config: ClusterConfig, output_directory: Path) -> None:
    """Delete the files of nodes that have moved or been removed. Only generated copies match the patterns."""
    nodes_by_host = group_nodes_by_host(config)
    for pattern in ("credentials/*.key", "credentials/*.pem", "systemd/polaris-*.service"):
        for path in output_directory.glob(f"hosts/*/{pattern}"):
            names = nodes_by_host.get(path.parents[1].name, [])
            is_current = any(path.match(pattern.replace("*", name)) for name in names) or (
                names and path.name in ("ca.pem", *list_public_key_files(config))
            )
            if not is_current and not path.parent.samefile(config.settings.credentials_directory):
                path.unlink()


def _write_host_bundle(config: ClusterConfig, directory: Path, node_names: list[str]) -> None:
    _write_bundle(config, directory, node_names)
    # A node then refuses a revoked reader from its start, also with an empty disk or after a key rotation.
    for token_id, revocation in read_revocations(config).items():
        (directory / "credentials/tokens").mkdir(exist_ok=True)
        write_private_file(directory / f"credentials/tokens/{token_id}.revoked", revocation.encode())
    (directory / "systemd").mkdir(exist_ok=True)
    for name in node_names:
        (directory / "systemd" / f"polaris-{name}.service").write_text(format_unit(config, name))


def _write_ingest_bundle(config: ClusterConfig, directory: Path) -> None:
    _write_bundle(config, directory, ["ingest"])
    (directory / "systemd").mkdir(exist_ok=True)
    (directory / "systemd" / WATCHER_UNIT_NAME).write_text(WATCHER_UNIT)


def _write_reader_bundle(config: ClusterConfig, directory: Path, name: str) -> None:
    _write_bundle(config, directory, [])
    for suffix, file_name in (("pem", "reader.pem"), ("key", "reader.key"), ("token", SUBSCRIBER_TOKEN_FILE)):
        content = get_credential_path(config, f"{name}.{suffix}").read_bytes()
        write_private_file(directory / "credentials" / file_name, content)


def _write_monitor_bundle(config: ClusterConfig, directory: Path) -> None:
    _write_bundle(config, directory, ["monitor"])
    (directory / "prometheus.yml").write_text(format_scrape_config(config))
    (directory / RULES_FILE_NAME).write_text(read_alert_rules())


def _write_bundle(config: ClusterConfig, directory: Path, holder_names: list[str], *other_files: str) -> None:
    credentials_directory = directory / "credentials"
    credentials_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    holder_files = [f"{name}.{suffix}" for name in holder_names for suffix in ("pem", "key")]
    for file_name in (
        "ca.pem",
        *list_public_key_files(config),
        *holder_files,
        *other_files,
    ):
        write_private_file(
            credentials_directory / file_name, get_credential_path(config, file_name).read_bytes()
        )
    settings = replace(config.settings, credentials_directory=credentials_directory.name)
    write_atomically(directory / CONFIG_FILE_NAME, format_config(replace(config, settings=settings)).encode())
