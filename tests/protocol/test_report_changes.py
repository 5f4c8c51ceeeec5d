"""K705: a relay's report has the size of its changes, and reaches the ledger exactly or not at all."""

import random

import pytest
from msgspec.structs import replace

from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import ShareClaims, ShareRule
from polaris_relay.protocol.custody_messages import RelayReport, ReportChanges, ShareReply
from polaris_relay.protocol.report_changes import ReportDecoder, ReportEncoder
from polaris_relay.protocol.wire import decode_message, encode_message

RELAYS = tuple(f"summit-relay-{index}" for index in range(8))
RULES = [ShareRule(layout=RELAYS, absent=(), owners=(relay,)) for relay in RELAYS]


def create_report(epoch_count, incarnation=b"first"):
    manifests = SequenceSet({2**62 + epoch: RangeSet((0, 900)) for epoch in range(epoch_count)})
    epochs = list(manifests.epochs)
    by_rule = {rule: manifests.select_epochs(epochs[index::8]) for index, rule in enumerate(RULES[:6])}
    options = {"free_bytes": 1, "capacity_bytes": 2, "pipeline_ids": []}
    return RelayReport(
        incarnation=incarnation, version=1, manifests=manifests, claims=ShareClaims(by_rule), **options
    )


def change_report(report, rng):
    """Add or remove one manifest in one of the sets, and sometimes drop a rule."""
    sequence = SequenceNumber(2**62 + rng.randrange(48), rng.randrange(895, 905))
    change, claims = SequenceSet.from_numbers([sequence]), report.claims
    by_rule, rule = dict(claims.by_rule), rng.choice(RULES)
    by_rule[rule] = by_rule.pop(rule, SequenceSet()) ^ change
    claims = rng.choice(
        [
            replace(claims, by_rule=by_rule),
            replace(claims, by_rule=dict(list(by_rule.items())[rng.random() < 0.1 :])),
            replace(claims, empty=claims.empty ^ change),
            replace(claims, evicted=claims.evicted ^ change),
            replace(claims, itemized={sequence: RangeSet((0, 1))} if rng.random() < 0.5 else {}),
        ]
    )
    return replace(report, version=report.version + 1, manifests=report.manifests ^ change, claims=claims)


def transmit(message):
    return decode_message(encode_message(message))


@pytest.mark.parametrize("epoch_count", [170, 10_000])
def test_size_does_not_follow_the_epochs(epoch_count):
    encoder, report, sizes = ReportEncoder(), create_report(epoch_count), []
    decoder = ReportDecoder(lambda _, message: encoder.handle_acknowledgement("ledger", transmit(message)))
    for index in range(50):
        manifests = report.manifests.with_number(SequenceNumber(2**62 + index % 48, 900 + index // 48))
        report = replace(report, version=report.version + 1, manifests=manifests)
        data = encode_message(encoder.encode_message("ledger", report, index / 20))
        assert decoder.decode_message("relay", decode_message(data)) == report
        sizes.append(len(data))
    assert max(sizes[1:]) < 600 < 4000 < sizes[0]


@pytest.mark.parametrize("seed", range(5))
def test_report_is_exact_despite_losses_reordering_and_restarts(seed):
    rng, encoder, report = random.Random(seed), ReportEncoder(), create_report(100)
    to_ledger, to_relay, decoded_count = [], [], 0
    decoder = ReportDecoder(send := lambda _, message: to_relay.append(transmit(message)))
    for index in range(1500):
        if rng.random() < 0.01:
            decoder = ReportDecoder(send)
        if rng.random() < 0.01:
            encoder, report = ReportEncoder(), create_report(rng.randrange(50, 100), rng.randbytes(8))
        report = change_report(report, rng)
        message = ShareReply(index, [1], [], report) if index % 3 else report
        to_ledger.append((message, transmit(encoder.encode_message("ledger", message, index / 10))))
        while len(to_ledger) > rng.randrange(4):
            expected, sent = to_ledger.pop(rng.randrange(len(to_ledger)))
            if rng.random() < 0.9 and (decoded := decoder.decode_message("relay", sent)):
                assert decoded == expected
                rules = [list(getattr(item, "report", item).claims.by_rule) for item in (decoded, expected)]
                assert rules[0] == rules[1]
                decoded_count += isinstance(sent, ReportChanges)
        while len(to_relay) > rng.randrange(2):
            acknowledgement = to_relay.pop(rng.randrange(len(to_relay)))
            if rng.random() < 0.9:
                encoder.handle_acknowledgement("ledger", acknowledgement)
    assert decoded_count > 800


def test_ledger_that_stops_acknowledging_gets_whole_reports():
    """It has been replaced by one of release 0.7.0, which drops the differences."""
    encoder, report, rng = ReportEncoder(), create_report(100), random.Random(0)
    decoder = ReportDecoder(lambda _, message: encoder.handle_acknowledgement("ledger", message))
    decoder.decode_message("relay", encoder.encode_message("ledger", report, 0.0))
    types = [
        type(encoder.encode_message("ledger", report := change_report(report, rng), index / 2))
        for index in range(1, 20)
    ]
    assert types == [ReportChanges] * 8 + [RelayReport] * 11
