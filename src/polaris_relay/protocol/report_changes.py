"""Sends a relay's large report as its difference from an earlier one. See journal/decisions/cursor.md.

Invariants:
- A ledger's core gets exactly the report that the relay's core has created, or nothing.
- A difference refers only to a *base* that the ledger has acknowledged, so a lost message affects no other.
- Without acknowledgements a base expires. A ledger of release 0.7.0 therefore gets whole reports.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims
from polaris_relay.protocol.custody_messages import (
    BaseAcknowledgement,
    RelayReport,
    ReportChanges,
    ShareReply,
)
from polaris_relay.protocol.network import Message

MIN_EPOCH_COUNT = 32
"""A report with fewer is short."""
_BASE_INTERVAL_S = 0.4
"""Below the interval of the periodic reports."""
_MAX_BASES = 8


def _get_report(message: Message) -> RelayReport | None:
    if isinstance(message, ShareReply):
        return message.report
    return message if isinstance(message, RelayReport) else None


def _replace_report(message: Message, report: RelayReport) -> RelayReport | ShareReply:
    return replace(message, report=report) if isinstance(message, ShareReply) else report


@dataclass
class _Recipient:
    bases: FIFOCache[int, RelayReport] = field(default_factory=lambda: FIFOCache(_MAX_BASES))
    acknowledged_version: int = 0
    base_time: float = -math.inf


class ReportEncoder:
    def __init__(self) -> None:
        self._recipients: defaultdict[str, _Recipient] = defaultdict(_Recipient)

    def encode_message(self, ledger: str, message: Message, now: float) -> Message:
        """Return what to send in place of `message`, which may be of any type."""
        if (report := _get_report(message)) is None or len(report.manifests.epochs) < MIN_EPOCH_COUNT:
            return message
        recipient = self._recipients[ledger]
        base = recipient.bases.get(recipient.acknowledged_version)
        if now >= recipient.base_time + _BASE_INTERVAL_S:
            recipient.bases[report.version], recipient.base_time = report, now
            report = replace(report, is_base=True)
        if base is None:
            return _replace_report(message, report)
        claims, base_rules = report.claims, base.claims.by_rule
        indexes = {rule: index for index, rule in enumerate(base_rules)}
        return ReportChanges(
            _replace_report(message, replace(report, manifests=EMPTY_SEQUENCES, claims=NO_CLAIMS)),
            base.version,
            report.manifests.list_changes(base.manifests),
            [
                (indexes.get(rule, rule), sequences.list_changes(base_rules.get(rule, EMPTY_SEQUENCES)))
                for rule, sequences in claims.by_rule.items()
            ],
            None if claims.itemized == base.claims.itemized else claims.itemized,
            claims.empty.list_changes(base.claims.empty),
            claims.evicted.list_changes(base.claims.evicted),
        )

    def handle_acknowledgement(self, ledger: str, acknowledgement: BaseAcknowledgement) -> None:
        recipient = self._recipients[ledger]
        base = recipient.bases.get(acknowledgement.version)
        if acknowledgement.version == 0 or (base and base.incarnation == acknowledgement.incarnation):
            recipient.acknowledged_version = acknowledgement.version


class ReportDecoder:
    def __init__(self, send: Callable[[str, Message], None]) -> None:
        self._send = send
        self._bases: defaultdict[str, FIFOCache[tuple[bytes, int], RelayReport]] = defaultdict(
            lambda: FIFOCache(2 * _MAX_BASES)
        )

    def decode_message(self, relay: str, message: Message) -> Message | None:
        """Return the message that the relay's core has sent, or None if its base is unknown."""
        if isinstance(changes := message, ReportChanges):
            partial = changes.message.report if isinstance(changes.message, ShareReply) else changes.message
            base = self._bases[relay].get((partial.incarnation, changes.base_version))
            if base is None or (expanded := _apply_changes(base, partial, changes)) is None:
                self._send(relay, BaseAcknowledgement(partial.incarnation, 0))
                return None
            message = _replace_report(changes.message, expanded)
        if (report := _get_report(message)) is None or not report.is_base:
            return message
        report = self._bases[relay][report.incarnation, report.version] = replace(report, is_base=False)
        self._send(relay, BaseAcknowledgement(report.incarnation, report.version))
        return _replace_report(message, report)


def _apply_changes(base: RelayReport, partial: RelayReport, changes: ReportChanges) -> RelayReport | None:
    """Return None if `changes` names a rule that `base` lacks."""
    claims, base_rules, by_rule = base.claims, list(base.claims.by_rule), {}
    for key, epochs in changes.by_rule:
        if isinstance(key, int) and not 0 <= key < len(base_rules):
            return None
        rule = base_rules[key] if isinstance(key, int) else key
        by_rule[rule] = claims.by_rule.get(rule, EMPTY_SEQUENCES).apply_changes(epochs)
    claims = ShareClaims(
        by_rule,
        claims.itemized if changes.itemized is None else changes.itemized,
        claims.empty.apply_changes(changes.empty),
        claims.evicted.apply_changes(changes.evicted),
    )
    return replace(partial, manifests=base.manifests.apply_changes(changes.manifests), claims=claims)
