"""The kinds of problem that a cluster can have. Each kind is also a metric label and an alert rule."""

import enum
from collections.abc import Sequence
from typing import NamedTuple

import msgspec


class Severity(enum.StrEnum):
    WARNING = "warning"
    """Redundancy is reduced, or a part of an image has no alerts."""
    CRITICAL = "critical"
    """Alerts or saved images are at risk."""


class ProblemKind(enum.StrEnum):
    """In the order of display, which puts a cause before its effects."""

    BATCHES_DIFFER = "batches_differ"
    ALERTS_NOT_DELIVERED = "alerts_not_delivered"
    WATCHER_DOWN = "watcher_down"
    WATCHER_FAILING = "watcher_failing"
    PIPELINE_BROKEN = "pipeline_broken"
    STORAGE_FAILING = "storage_failing"
    DISK_NOT_MOUNTED = "disk_not_mounted"
    FILES_LOST = "files_lost"
    SUBTRACTION_FAILED = "subtraction_failed"
    CERTIFICATE_INVALID = "certificate_invalid"
    RELAYS_DOWN = "relays_down"
    LEDGER_MAJORITY_LOST = "ledger_majority_lost"
    PUBLICATION_STALLED = "publication_stalled"
    SITE_DOWN = "site_down"
    SITE_PARTITIONED = "site_partitioned"
    LEDGER_NOT_RECOVERED = "ledger_not_recovered"
    NODE_DOWN = "node_down"
    NODE_WAITING = "node_waiting"
    EDGE_CUT_OFF = "edge_cut_off"
    FILES_UNAVAILABLE = "files_unavailable"
    DISK_REFILLING = "disk_refilling"
    LINK_DOWN = "link_down"
    OBJECT_STORE_FAILING = "object_store_failing"
    DISK_FULL = "disk_full"
    SECOND_COPIES_MISSING = "second_copies_missing"
    WATCHER_WAITING = "watcher_waiting"
    FILES_WITHHELD = "files_withheld"
    IMAGES_PARTIAL = "images_partial"
    DETECTORS_LOST = "detectors_lost"
    CERTIFICATE_EXPIRING = "certificate_expiring"
    PUBLIC_CERTIFICATE_FAILING = "public_certificate_failing"


class ProblemDefinition(NamedTuple):
    severity: Severity
    action: str
    """What the operator should do."""
    alert_delay_s: int = 60
    """How long the problem must last before its alert rule fires."""


_NODE_ACTION = "Read the node's log, and start it. If its host is gone, run `polaris hosts replace HOST`."
_CERTIFICATE_ACTION = "Run `polaris certificates renew`, install the host's bundle, and restart its nodes."

PROBLEM_DEFINITIONS = {
    ProblemKind.CERTIFICATE_INVALID: ProblemDefinition(Severity.CRITICAL, _CERTIFICATE_ACTION),
    ProblemKind.CERTIFICATE_EXPIRING: ProblemDefinition(Severity.WARNING, _CERTIFICATE_ACTION),
    ProblemKind.PUBLIC_CERTIFICATE_FAILING: ProblemDefinition(
        Severity.WARNING, "Renew the certificate or repair its files. The gateway reloads them by itself."
    ),
    ProblemKind.BATCHES_DIFFER: ProblemDefinition(
        Severity.CRITICAL,
        "`polaris verify` names the images. Tell the subscribers, who may have received either version.",
        0,
    ),
    ProblemKind.ALERTS_NOT_DELIVERED: ProblemDefinition(
        Severity.CRITICAL, "Start a gateway. Subscribers then receive every batch that they missed.", 30
    ),
    ProblemKind.WATCHER_DOWN: ProblemDefinition(
        Severity.CRITICAL,
        "Start the watcher, or repair the camera's network or bundle. If the watcher is retired, run "
        "`polaris ingest --forget-watcher HOST:DIRECTORY`.",
        30,
    ),
    ProblemKind.WATCHER_FAILING: ProblemDefinition(
        Severity.CRITICAL, "Remove the cause on the camera's host. The watcher retries by itself.", 0
    ),
    ProblemKind.WATCHER_WAITING: ProblemDefinition(
        Severity.WARNING, "Make the camera finish and close the file, or write it under a temporary name."
    ),
    ProblemKind.FILES_WITHHELD: ProblemDefinition(
        Severity.WARNING,
        "Correct the camera's keys or the watcher's rule. `polaris reprocess --withheld release` publishes "
        "the files, and `--withheld dismiss` leaves them archived.",
    ),
    ProblemKind.DISK_NOT_MOUNTED: ProblemDefinition(
        Severity.CRITICAL, "Stop the relay, empty its data directory, mount the disk and start the relay.", 0
    ),
    ProblemKind.RELAYS_DOWN: ProblemDefinition(Severity.CRITICAL, _NODE_ACTION),
    ProblemKind.LEDGER_MAJORITY_LOST: ProblemDefinition(Severity.CRITICAL, _NODE_ACTION),
    ProblemKind.NODE_WAITING: ProblemDefinition(
        Severity.WARNING, "Install the current bundle on the site's other hosts, and restart their nodes."
    ),
    ProblemKind.FILES_UNAVAILABLE: ProblemDefinition(
        Severity.WARNING, "Start or replace the relay. Until then, take no other site's disk out of service."
    ),
    ProblemKind.DISK_REFILLING: ProblemDefinition(
        Severity.WARNING,
        "If the disk was not replaced, check that it is mounted. After the refill, run `polaris verify`.",
    ),
    ProblemKind.PIPELINE_BROKEN: ProblemDefinition(
        Severity.CRITICAL, "Repair the installation on the relay's host. `polaris doctor` tests it there.", 0
    ),
    ProblemKind.STORAGE_FAILING: ProblemDefinition(
        Severity.CRITICAL, "Repair or replace the node's disk, then run `polaris verify`."
    ),
    ProblemKind.FILES_LOST: ProblemDefinition(
        Severity.CRITICAL, "Ingest the original files again under the same ID.", 0
    ),
    ProblemKind.SUBTRACTION_FAILED: ProblemDefinition(
        Severity.CRITICAL, "Add the missing reference or remove the cause, then run `polaris reprocess`.", 0
    ),
    ProblemKind.PUBLICATION_STALLED: ProblemDefinition(
        Severity.CRITICAL, "`polaris status IMAGE_ID` says what each image waits for."
    ),
    ProblemKind.SITE_DOWN: ProblemDefinition(
        Severity.CRITICAL, "Start the site's nodes, or repair its network. It catches up by itself."
    ),
    ProblemKind.SITE_PARTITIONED: ProblemDefinition(
        Severity.CRITICAL, "Repair the network. Transfers resume by themselves."
    ),
    ProblemKind.LEDGER_NOT_RECOVERED: ProblemDefinition(
        Severity.WARNING, "Restore contact among the sites, and replace no disk elsewhere until it ends.", 300
    ),
    ProblemKind.NODE_DOWN: ProblemDefinition(Severity.WARNING, _NODE_ACTION),
    ProblemKind.EDGE_CUT_OFF: ProblemDefinition(
        Severity.WARNING,
        "Repair the site's links, or start a gateway that it follows. It catches up by itself.",
    ),
    ProblemKind.LINK_DOWN: ProblemDefinition(
        Severity.WARNING, "Repair the link. Transfers resume by themselves."
    ),
    ProblemKind.OBJECT_STORE_FAILING: ProblemDefinition(
        Severity.WARNING,
        "Check the bucket, the network and the nodes' credentials. Uploads resume by themselves.",
    ),
    ProblemKind.DISK_FULL: ProblemDefinition(Severity.WARNING, "Add space or a relay."),
    ProblemKind.SECOND_COPIES_MISSING: ProblemDefinition(
        Severity.WARNING, "Add space. Until then, one dead host at every site at once can lose files."
    ),
    ProblemKind.IMAGES_PARTIAL: ProblemDefinition(
        Severity.WARNING, "`polaris status IMAGE_ID` names the missing files. Ingest them under the same ID."
    ),
    ProblemKind.DETECTORS_LOST: ProblemDefinition(
        Severity.WARNING, "`polaris status IMAGE_ID` gives the reason for each detector.", 0
    ),
}


class HealthProblem(msgspec.Struct, frozen=True):
    kind: ProblemKind
    subject: str
    """The node, link, site or object concerned. `kind` and `subject` identify the problem."""
    message: str
    severity: Severity
    action: str
    reporting_site: str | None = None
    """The site whose ledger has reported the problem. None if the operator's client has seen it itself."""
    image_ids: Sequence[str] = ()
    """The images that `message` names."""


def create_problem(
    kind: ProblemKind, subject: str, message: str, action: str | None = None, image_ids: Sequence[str] = ()
) -> HealthProblem:
    definition = PROBLEM_DEFINITIONS[kind]
    return HealthProblem(
        kind, subject, message, definition.severity, action or definition.action, None, image_ids
    )


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_names(names: Sequence[str], max_count: int = 5, total_count: int = 0) -> str:
    """`names` may be only the first of `total_count`."""
    omitted_count = max(len(names), total_count) - min(len(names), max_count)
    remainder = f" and {omitted_count:,} more" if omitted_count else ""
    return ", ".join(names[:max_count]) + remainder
