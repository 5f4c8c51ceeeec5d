"""Checks of this host's kernel settings, limits, disks and credentials."""

import os
import resource
import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from cryptography.exceptions import InvalidSignature

from polaris_relay.config.cluster import CA_NAME, ClusterConfig, SiteRole
from polaris_relay.deployment.certificates import is_certificate_current, read_certificates
from polaris_relay.deployment.doctor.results import CheckResult, Severity
from polaris_relay.health.certificate_problems import EXPIRY_WARNING_DAYS
from polaris_relay.model.errors import ConfigError
from polaris_relay.security.credentials import create_client_context
from polaris_relay.security.generations import GenerationTable
from polaris_relay.security.tokens import read_revocation_keys
from polaris_relay.storage.files.disk_space import measure_file_system
from polaris_relay.storage.space import get_reserved_bytes
from polaris_relay.transport.sockets import is_bbr_available

MIN_OPEN_FILES = 65_536


def check_bbr() -> CheckResult:
    create_result = partial(CheckResult, "bbr", "host")
    if not is_bbr_available():
        return create_result(
            Severity.WARNING,
            "unavailable, so a lossy link carries a small fraction of its capacity; run `modprobe tcp_bbr` "
            "and add bbr to sysctl net.ipv4.tcp_allowed_congestion_control",
        )
    return create_result(Severity.OK, "available")


def check_open_file_limit() -> CheckResult:
    create_result = partial(CheckResult, "open files", "host")
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY and hard_limit < MIN_OPEN_FILES:
        return create_result(
            Severity.WARNING,
            f"hard limit {hard_limit}, and each subscriber needs a descriptor; raise it to {MIN_OPEN_FILES}, "
            "or start nodes from their systemd units",
        )
    return create_result(Severity.OK, f"hard limit is at least {MIN_OPEN_FILES}")


def check_disk(config: ClusterConfig, node_name: str) -> CheckResult:
    create_result = partial(CheckResult, "disk", node_name)
    node = config.nodes[node_name]
    directory = Path(node.data_directory)
    existing_path = next(path for path in (directory, *directory.parents) if os.path.exists(path))
    if not existing_path.is_dir() or not os.access(existing_path, os.W_OK | os.X_OK):
        return create_result(Severity.ERROR, f"{existing_path} is not a directory that this user can write")
    usage = shutil.disk_usage(existing_path)
    detail = f"{usage.free / 1e9:.1f} of {usage.total / 1e9:.1f} GB free"
    if usage.free < get_reserved_bytes(usage.total):
        return create_result(Severity.WARNING, f"{detail}, below the reserve for fresh images; add space")
    inode_fraction = measure_file_system(existing_path).free_inode_fraction
    if inode_fraction * usage.total < get_reserved_bytes(usage.total):
        detail += f", but only {inode_fraction:.1%} of the inodes; use a file system with more inodes"
        return create_result(Severity.WARNING, detail)
    if node.capacity_gb and node.capacity_gb * 1e9 > usage.total:
        return create_result(Severity.WARNING, f"{detail}; capacity_gb={node.capacity_gb:g} exceeds the disk")
    return create_result(Severity.OK, detail)


def check_membership(config: ClusterConfig, node_name: str) -> CheckResult:
    create_result = partial(CheckResult, "membership", node_name)
    generations = GenerationTable(config)
    try:
        generations.validate_own_generation(node_name)
    except ConfigError as error:
        return create_result(Severity.ERROR, str(error))
    directory = generations.records.directory
    if not os.access(directory if directory.exists() else directory.parent, os.W_OK | os.X_OK):
        voting_sites = config.get_site(SiteRole.SOURCE), *config.processing_sites
        if any(node_name in config.list_ledgers(site) for site in voting_sites):
            detail = (
                f"this user cannot write {directory}, and the ledger cannot vote without its records there"
            )
            return create_result(Severity.ERROR, detail)
        return create_result(
            Severity.WARNING, f"this user cannot write {directory}, where the node records replaced hosts"
        )
    return create_result(Severity.OK, f"generation {config.nodes[node_name].generation}")


def check_ledger_hosts(config: ClusterConfig) -> Iterator[CheckResult]:
    """Yield a warning for each site whose three ledgers do not survive the loss of any one host."""
    for site in config.sites:
        ledgers = config.list_ledgers(site)
        if len({config.nodes[name].host for name in ledgers}) < len(ledgers):
            detail = "two ledgers share a host, whose loss stops the site; give each a host of its own"
            yield CheckResult("ledgers", site, Severity.WARNING, detail)


def check_certificate(config: ClusterConfig, name: str) -> CheckResult:
    create_result = partial(CheckResult, "certificate", name)
    try:
        certificate = read_certificates(config, name)[0]
        if name != CA_NAME:
            _validate_holder(config, name)
    except ConfigError as error:
        return create_result(Severity.ERROR, str(error))
    now, expiry = datetime.now(UTC), certificate.not_valid_after_utc
    correction = f"run `polaris certificates {'add-ca' if name == CA_NAME else 'renew'}`"
    if now < certificate.not_valid_before_utc:
        return create_result(Severity.ERROR, f"not yet valid on {now:%F}; set this host's clock")
    if now > expiry:
        return create_result(Severity.ERROR, f"expired on {expiry:%F}; {correction}")
    if (expiry - now).days < EXPIRY_WARNING_DAYS:
        return create_result(Severity.WARNING, f"expires on {expiry:%F}; {correction}")
    return create_result(Severity.OK, f"valid until {expiry:%F}")


def _validate_holder(config: ClusterConfig, name: str) -> None:
    create_client_context(config, name)
    authorities = {authority.subject: authority for authority in read_certificates(config, CA_NAME)}
    certificate = read_certificates(config, name)[0]
    if certificate.issuer not in authorities:
        raise ConfigError("its issuer is not in ca.pem; install the whole bundle again")
    try:
        certificate.verify_directly_issued_by(authorities[certificate.issuer])
    except (InvalidSignature, ValueError) as error:
        raise ConfigError("its signature is invalid; install the whole bundle again") from error
    if not is_certificate_current(config, name):
        raise ConfigError(
            "it lacks a configured role, generation or address; run `polaris init` and install the bundle"
        )


def check_token_keys(config: ClusterConfig) -> CheckResult:
    try:
        read_revocation_keys(config)
    except ConfigError as error:
        return CheckResult("token keys", "host", Severity.ERROR, f"{error}; install the whole bundle again")
    return CheckResult("token keys", "host", Severity.OK, "readable")


def check_key_permissions(config: ClusterConfig) -> Iterator[CheckResult]:
    """Yield an error for each key or token that users other than its owner may access."""
    for path in sorted(Path(config.settings.credentials_directory).rglob("*")):
        if path.suffix in (".key", ".token", ".private") and path.stat().st_mode & 0o077:
            yield CheckResult(
                "permissions", path.name, Severity.ERROR, f"not private; run `chmod 600 {path}`"
            )
